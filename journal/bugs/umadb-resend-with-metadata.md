# An UmaDB resend with metadata was stored twice, or told that its own sale had failed

## How it showed

A tester of the clients called one function of PyPI's `umadb` 0.7.8 twice, with the same UUID, data and four metadata
entries. With no condition, 20 of 20 were stored twice. With "the seat is free", 20 of 20 got an integrity error over
their own event.

## Cause

The key that tells a resend was a digest of the request's bytes. That client sends the metadata in another order for
each `Event` that it makes, and its caller cannot choose the order.

## Fix

The digest is taken with each event's metadata sorted by name. Keys in existing logs were made from the bytes as sent.
So if sorting changes a request, the node first looks that key up, and uses it if it has committed or is closed.

Tags and a query's items stay as they were sent. They are lists, whose order the caller chooses, and sorting them would
have brought the costs below to most appends.

## Test

`UmaDbTest.aResendIsRecognisedWhateverTheOrderOfItsMetadata` fails without the fix.
`aResendIsRecognisedByTheKeyThatAnEarlierBuildMadeFromUnsortedMetadata` guards the old keys.

## Cost

An append with UUIDs and unsorted metadata takes a fresh look-up first, which was not timed.

What `a69ddc4f` stored is still known only by a repeat in the same order. While one of its nodes serves beside newer
ones, the two make different keys for unsorted metadata. A repeat that goes from a new node to an old one, or overtakes
a copy that an old one has sent, is then a new request, even if its bytes are the same. No node can give one append two
keys, and closing the old key would make the old node call a sale declined.
`aResendWithUnsortedMetadataThroughAnEarlierBuildIsStoredOnce` shows this, and is expected to fail.

No change to this build can make such resends safe while `a69ddc4f` serves: that node looks up only the key of the bytes
that it is sent, and the client sends them in any order. Keeping the old key until the last node has moved would only trade
the cases, since the new nodes would then have the old bug. The fix stays, because that bug was for good and this one ends
with the upgrade.
