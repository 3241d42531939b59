# W8. A changed term, membership or barrier was never found, and spread

[The entry chain](../entry-chain.md) has since replaced the fixes below, with their tests, and closed what they left open.

## How it showed

On one follower the term of an old entry was changed, with a right checksum. `kestrel verify` passed. That voter then
led while another was given an empty disk, and the wrong term was on both.

## Cause

The hash chain covers only the batches, and voters compared only their newest entry. The offset index did disagree with
the changed record, but it is rebuilt from the segment whenever the two differ.

## Fix

While it reads a segment, the scrubber builds the outline of its committed entries, as a copy of segments does.
`OutlineVerifier` asks the voters for the digest of the same entries, with the call that copies already use.

If a majority agrees on another digest, a finished segment is fetched from that majority and replaced as in L13. In the
last segment, the log is set aside from the first difference and fetched again. With no majority, as between two voters,
nothing is changed: the nodes report it, and `verify` fails.

That came too late for a node that led before its scrubber had reached the entry, or that applied a changed membership at
its start. So the log now knows by itself. `log/digests` has a row for each entry, written just after the entry's sync:
a digest of its term, kind and payload, one of the chain, and a checksum. Every scan, the one at start included, takes a
header that its row contradicts for a damaged one. So does every read, through the offsets that scans make. The entry is
then a hole like any other: Raft neither applies nor sends it, and a peer's copy replaces both it and its row.

A row that is missing or fails its checksum says nothing, and the scrubber writes it again. The offset index could not
serve: it has no checksum by which to tell who is wrong, and the last segment has none. Asking the voters at every start
could not either, since beside an emptied voter there is no majority.

If a changed membership was applied for lack of a digest, the scrubber now compares although the node takes itself for
removed. It then sets the log aside from that entry, so that Raft and the checkpoints forget it too.

An entry that changes while it has no row has [a file of its own](W8-changed-entry-without-a-digest.md).

## Test

`ChangedRecordTest` changes every entry of a log in turn. `ChangedEntryTest` has both late cases on whole nodes. In
those that test the comparison with the voters, nothing on the node's own disk shows the change.

## Cost

One small call to each voter for each segment that a node scrubs, read replicas included. No message has changed.

A new file of 12 bytes an entry, which earlier releases ignore. Each append opens it and writes to it, without a sync.
A start, a truncation and a repair sync it. A read of an entry that is no batch reads its row.

## Review

By reading, a healthy node is not condemned while the majority is healthy: only committed entries are compared, a
membership's bytes are sorted, and no call crosses histories.

Before there were digests, both late cases were shown on real processes. A changed term reached a second voter of three,
and a voter whose changed membership left it out took itself for removed. Both scripts now pass, the first without its
demand that the wrong term still be there once the node is ready.

The digests themselves could [condemn sound entries](stale-digests-condemn-sound-entries.md). By reading, a truncation,
a power cut, compression and a copy of segments leave none that is stale.

By reading, the changed tests are as strict. `ChangedEntryTest` and `CopiedSegmentsTest` delete the digests so that they
still reach the comparison with the voters, and two voters may still set no segment aside. The demand that the first
script lost was only a precondition, and `disk-changed-term-without-a-digest-spreads` keeps it.
