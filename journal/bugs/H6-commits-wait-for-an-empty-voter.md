# H6. Commits waited for an empty voter if an added voter led

## How it showed

n4 had replaced n3. After a power cut n1 and n4 held the whole log, and n2 was empty and on a slow link. If n4 was
elected, nothing committed until n2 had caught up. If n1 was, commits resumed at once.

## Cause

A laggard counts early by promising a floor to its leader, and by asking its peers whether its barrier has committed. It
took a floor only from a node whose address it knew, and asked only those. Its command line named the founders, and the
entry that added n4 was far ahead in the log that it lacked.

## Fix

A voter that has a connection open to this node, and has shown this history on it, is known by the address that it gave
there. That is kept nowhere and ranks last, so it changes neither who votes nor whether a node believes that it is alone.
`FloorExchange` uses it. So do the laggard's status, which named no leader, and changes of members that it passes on.

## Test

`LaggardTest.alsoIfVotersThatWereAddedLaterLead`, with one founder replaced and with both of the others.

## Review

By reading only. Such an address is used to ask and to pass requests on, never to count a voter. A barrier is asked for by
the boot id of this process, so only a node that has seen it commit can answer. A floor is now taken from any voter of this
history that is calling, where it had to be one in the address book. A wrong one could cost votes, but no entry.
