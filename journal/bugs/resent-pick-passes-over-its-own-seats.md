# A resent pick passed over its own seats

**How it showed.** `PicksTest.theLargestPoolServesTheLargestPick` once got the second row of an empty hall. Its pick of 7,900
seats was slow, so the client sent it again. No seat was sold twice.

**Cause.** A pick's seats are set aside from its choice until its verdict, and its key enters the window only with the verdict. A
resend in between found neither its key nor those seats, and chose the next best. Whichever attempt reached the serial step first
committed. The contract lets a pick pass over a rival's seats, but its own copy is no rival.

**Fix.** `PickCopies` has the keys whose attempt is under way. A resend waits there until that choice is released, and is then a
duplicate, or chooses anew.

| Option | Verdict |
|---|---|
| The resend waits in the line of those who want the same | Fewer lines of code. But a pick with a costly condition, sent twice, would hold up everybody who wants as many seats. |
| The resend shares the first copy's choice | Both attempts are checked, for twice the work, and the key's two requests may differ. |
| **The resend waits for its key** | Taken |

**Test.** In `PickSimulationTest`, half of the errands that are alone are now sent twice at once. Without the fix, seed 4 fails with
"is the first run". A first try, with eight copies on a scripted node, passed without the fix, and was dropped.
