# A stalled round gave its old timestamp to later appends

**How it showed.** The independent check's schedule E5x3, seed 63105, on starved cores: 2 of about 1,200 follow-ups of 1,000 ms were
seen 6 and 19 ms before that time had passed since they were sent (P196). The cluster was still at entry format 5.

**Cause.** A batch's timestamp is fixed when the first append with a deadline or a follow-up is judged. If the serial step then lost its
core, appends that were sent meanwhile joined the same round, with a timestamp up to 236 ms before they were sent. At format 5 a delay
begins at that timestamp. Format 6 reads its own clock after the round. But at every format, an append that was sent after its `notAfter`
could commit in that way. Both keep to the contract's words, which speak of timestamps, and neither is what a user expects.
`e82adefd` has the same fault.

**Fix.** Such an append begins a new round if it reached the leader over two batch intervals, 2 ms, after the timestamp was fixed.

| Option | Verdict |
|---|---|
| No allowance: the round ends at any later arrival | Exact. But with follow-ups on every hold, no batch would gather. |
| Gather first, then read the clock and judge | Exact. But judging no longer overlaps the gathering, which adds to each such append's wait. |
| **Allow the time for which a batch gathers** | Taken. A round that does not stall is as before. A timestamp can still be 2 ms older than the arrival. |

None was timed.

**Test.** `DeadlinesAndFormatTest.anAppendThatIsSentAfterItsDeadlineDoesNotGetTheTimestampOfAStalledRound` stalls the round. Without the
fix, the late append committed.
