# S12. A small node answered Unknown for ever to a group of closed keys

## How it showed

By reading. A group of 0.4 MB can repeat 10,000 closed keys, and each answer brings a reason of over 1 KB from the log.
A node with 60 MiB of heap has no room for that, and said Unknown to every resend. New members at the start of the group
were committed all the same. The leader also held all those reasons, uncharged, from its look-ups until the answer.

## Cause

The reasons were charged only once the group had been judged, when it can no longer be Refused.

## Fix

The leader reserves room for each reason as it looks the key up, and the gateway's charge for the answer uses that
reserve. If there is no room, the group is Refused before it reaches the log: as overloaded, or, if it could never fit,
with the advice to split it or to raise the heap. Its parts are then answered in full.

A node that forwards a group, and could never hold its longest possible answer, first looks the keys up in its own index
(`ClosedKeyCheck`). A key that is closed after the look-up can still make one answer Unknown, but the resend finds it.

Such a node still cannot give the whole answer in one piece. Over gRPC that is one message of up to 11 MB, beside the
reasons that it is made from. Shortening the tags would make it fit, but would give a reason that is not the log's.

## Test

`ClosedKeysTest`, through a leader and through a follower, and
`LongAnswersTest.anAnswerForWhichTheNodeHasReservedRoomIsNotChargedAgain`. Each fails without its part of the fix.

A real node with 60 MiB of heap was given 10,000 keys that were closed with tags of 1 KiB. Over HTTP it refused the group
of all of them with that advice, and answered a group of 5,000 in full.

## Cost

A small follower or replica looks up every key of a group of thousands before it forwards it.

## Review

Eight connections at once sent groups of 2,000 to 10,000 closed keys to a replica with 60 MiB, and through it from a
larger child. It survived. Groups of up to 7,000 were answered in full when their turn came, and 10,000 were refused
with the advice. A forwarding node reserves nothing for an answer that could fit, so one that is busy can still say
Unknown.

By reading, the new refusals come before an append is let go, and after that the same failure gives Unknown. A small
parent that is rebuilding its index cannot look keys up, and until it is done refuses to relay groups of over about
6,000 members.
