# The head of an UmaDB read was no safe `after`

**What happened.** A read without a limit got the end of the log as its `head`, wherever it began. A buyer who read backwards from
position 1, or forwards from position 4, saw no sale at position 2, guarded an append with that head, and sold the seat again.
UmaDB changed the same behaviour in 0.7.12. Its 0.8 clients also send `after` (field 7), which we skipped, so they got the log
from its beginning.

**Cause.** The layer was written against 0.7.8. Only appends were checked for unknown fields.

**Fix.** `UmaRead` gives a head only as far as the read has seen every match, by the same cases as UmaDB 0.8.7. It honours
`after`. Every request, and each message within one, is refused if it has a field that we do not know. `GetServerInfo` says
that `after` is understood.

**Considered.** A backwards read with a limit of 1 could safely name its one event. We give no head, as UmaDB does, so that a
program behaves alike on both.

**Tests.** `UmaDbTest`: `aBuyerWhoseReadMissedASaleCannotSellTheSeatAgain`, `aReadsHeadIsAsFarAsItHasSeenEveryMatch` and
`aRequestThatIsNotUnderstoodWhollyIsRefused`. The earlier test of `start` expected the unsafe heads, and now expects none.
