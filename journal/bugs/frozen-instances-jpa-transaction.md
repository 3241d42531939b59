# A frozen instance's JPA transaction overwrote newer values, or blocked its successor

**Found by** two independent checks of Spring views, which froze an instance as JPA wrote.

**How it showed.** Frozen before its update arrived, it woke and wrote an old value over a newer one. Frozen just after, it
kept the row's lock, and the other instance applied nothing in 40 s.

**Cause.** The view's transaction was checked before JPA's flush, and JPA's had no label by which a successor could end it.

**Fix.** JPA flushes, then the view's transaction is checked, and then JPA commits. So it holds its locks before anyone can
take over. `ViewTransaction.runsBeside` gives it the view's label and lock timeout. The label also names the view's session,
since its own instance would otherwise end it as lost. An idle timeout was rejected: it would end a slow, sound handler too.

**Cost.** Three more round trips for each JPA transaction. A lock wait of 2 s in JPA now retries the batch.

**Test.** `SpringHandlersTest.jpaCommitsNothingIfTheViewsTransactionEndsAsItFlushes` and
`jpasTransactionHasTheLabelByWhichASuccessorEndsIt` show it.
They were written with the fix and not run without it. With a real freeze the takeover took 5 s.
