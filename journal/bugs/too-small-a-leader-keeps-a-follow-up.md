# A leader that was too small for a follow-up kept its office (CRASH1)

**Found** by reading, when such follow-ups stopped killing leaders.

**How it showed.** The follow-up stayed pending, with a warning, beside a voter that could have fired it.

**Fix.** The leader hands over to each other voter in turn (`LargerLeaderSearch`). Calling itself unfit would have been
shorter, but two small voters could then hand over to each other, and an unfit voter also delays elections.

**Test.** `LargestFollowUpsTest.aLeaderThatIsTooSmallForOneFindsTheVoterThatIsNot` timed out before.

**Cost.** Voters do not know each other's heaps. If none is large enough, each hands over again after a pause that doubles
from five seconds to ten minutes.
