# A rule's check missed the effect of follow-ups that fired during it

**Found by** [an independent check](../check-of-follow-ups.md) of declined follow-ups.

**How it showed.** A balance had room for one of two pending releases. The first fired during the check, which then did not name the second.

**Cause.** Every pass took its balances from the view at which the check began, and its follow-ups from the rows as they are now. One that had fired in between was in
neither. On a busy cluster that is every one that falls due during the first pass.

**Fix.** Each pass takes a new view. Within a pass the scan runs ahead of those that fall due, unless its caller rests between two pages.

**Test.** `DeclinedFollowUpsTest.oneThatFiresDuringACheckCountsAgainstTheRest`.
