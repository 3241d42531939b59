# A true vouch stopped views, and Axon's reset went wrong (WRONG13, WRONG7)

The first was known by reading. Independent checks of the connectors found the others.

| How it showed | Cause | Fix |
|---|---|---|
| A view that had the last sale before a power cut had to be rebuilt, though the vouch kept that sale. | No disk proved the sale committed, and a checkpoint had no proof of its own. | The checkpoint stores the term that a running client would bring. |
| After such a vouch and a reset, Axon sent that sale's ticket again. | The same. | So does the token. |
| A reset failed if the restored backup was older than a vouch. | The token's history is a sibling of the cluster's, which has never heard of it. | The token stores where its history forked from each ancestor. |
| A segment that had handled lost sales went on after a restore with no error. | While another segment has no token, Axon opens the stream from the first token, so the engine never saw the others. | The token checks itself when it is compared with one of another history, unless a replay has asked first. |

A view stores the position beside the term. An instance of `d09e3105` moves only the first, and an old term with a newer
position could prove a deposed leader's entries.

The last fix rests on the order of two calls in Axon's `ReplayToken`. If that changes, the tests of resets fail. Nothing
else tells a reset from a segment that carries on. The new token remembers the question, since of a merged old one only
half is asked about. So a segment that was not reset goes unchecked beside one that was.

**Tests.** `ViewHistoryTest.soDoesOneWhoseLastSaleNoDiskProvesCommitted`, whose other cases again do not wait for the
survivors. `EngineTest`: `aTokenCrossesAVouchThatKept…`, `aResetWorksIfTheRestoredBackupIsOlder…` and
`aProcessorCarriesOnAfterItsParentWasDeclaredDead…`. The first form of the views' test passed without the fix: it killed
the follower only after the view had the sale, by when the follower knew of the commit. The scene still rests on a
race, and a run that misses it passes.

**Cost.** Two columns, and two fields in a token. An application on `d09e3105` cannot read such a token.

**A segment that was not reset** is now checked beside one that was. The flag on the shared token is gone: the token looks at its stack for a `ReplayToken`, which is all that differs
between the two questions. `aProcessorCarriesOnAfterItsParentWasDeclaredDead…` failed before. It costs a walk of the stack for each event that is compared across histories.

**A merged segment fell back to its lost token** at the end of a replay, as an independent check of the connectors found. Axon moves each half on by `upperBound`, which compared bare numbers.
It goes by `covers` now. `aResetAfterARestoreReplaysOnly…` failed before.

**An `EventSource`** sends back only its last id. A term in each event's id would break programs that split it. So each
delivery ends with an id that has the term and no event, which a browser keeps and shows to no handler. That costs about
50 bytes a delivery. `NewHistoryTest.afterATrueVouchAReaderThatHadTheLastCommitCarriesOn` was seen to fail without it.

An independent check found that `d09e3105` refuses such an id, which closed a reader during a rolling upgrade. It is sent
only once the cluster writes entry format 5 (`HttpReadTest`).

**A plain subscription** takes a stored term in all three clients, and keeps the latest as it runs. That test and each
client's tests of histories cover it. A checkpoint that was stored without one still has no proof.

**With the fix taken out.** `soDoesOneWhoseLastSale…` and `aTokenCrossesAVouch…` fail when a term proves nothing.

For a plain subscription, three things were taken out of each client in turn:

| Taken out | What failed, in Java's `ForkTest`, `test_histories.py` and `history.test.ts` |
|---|---|
| The stored term is used | "unless it has stored the term that proves them", in all three. Java's is new. |
| Another term proves nothing | The same |
| A running subscription keeps the latest | Nothing in those two files, and Java had no such test. "A subscription with no event to compare keeps the term of its progress" is new, and failed in all three. |

## Open: a checkpoint with no term

`NewHistoryTest.soDoesOneThatStoredNoTerm` is expected to fail. Take two runs. In one, the base's last sale had committed, and the reader has it. In the other, a later leader gave that position to another
sale, the reader has that one, and the vouch is false. The running disks, the history's id and the checkpoint are the same in both, so the reader is treated alike, and in the second it must stop.

| Left to try, by argument | Why not |
|---|---|
| Take the operator's word | That is [the bug](false-vouch-misses-a-reader.md) which this refusal ended: a view kept a row that no event had made. |
| Compare the event or its time | Such a checkpoint has neither. |
| Ask the missing voter once it returns | Its disk could settle it. But a vouch is for a machine that is gone, and the reader has stopped by then. |

Views, Axon and an `EventSource` store the term with their next event. So this is left to checkpoints of `d09e3105` that have not moved since, and to programs that store only a number and a history.
