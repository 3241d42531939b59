# An ordered append with an `after` beyond the head got Unknown in place of Invalid

**Found by** a trial of [the order of appends](appends-on-one-tag-commit-out-of-order.md), in 3 of 48 such appends.

**How it showed.** With no fault, several such appends on one tag got Invalid, and some behind them Unknown.

**Cause.** The leader never judges an Invalid append, so the client sends its successor again at once, naming another predecessor. Two copies of that successor are then out.
`BEYOND_HEAD` holds only for the copy that got it, since the log may grow before the other is checked. So the first such answer ended the call as Unknown, just before the second came.

**Fix.** The call leaves its place as before, is sent no more, and waits for its other copies. It is Invalid if each is refused or beyond the head too, and Unknown otherwise. It does not wait if one is known to be lost.

| Option, weighed by argument | Why not |
|---|---|
| Take the first Invalid as final | The other copy may commit. |
| Send it again until one copy is out alone | Each further copy may meet a longer log, and pass over events. |
| Do not resend successors | Each Invalid would hold up its tags for 250 ms. |

**Tests.** `AppendOrderTest.eachOfSeveralWithAnAfterBeyondTheHeadIsInvalid`, on a real node, and two cases of `BeyondHeadTest` failed without the fix.

**Cost.** If the other copy's node falls silent during that wait, the Unknown comes at the deadline.

**The other kinds.** An independent check of the fix got Unknown for about a fifth of 1,000 appends with a reader's token. The cause was the same, and the fix had covered only `BEYOND_HEAD`. It now covers all four kinds
of Invalid that hold for one copy only, and the wait ends as soon as a copy's stream does. `soItIsForEveryOtherObjectionToOneCopy` and `itStopsWaitingOnceACopyIsLost` failed before.
