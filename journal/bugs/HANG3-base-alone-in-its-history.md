# HANG3. A base that crashed in a vouch never returned

Found by an independent check of voting: `vote-base-that-crashes-in-a-vouch-never-returns`.

## How it showed

The base died just after it had entered its history. A second vouch began another without it, and it was refused for good.

## Cause

The two histories are siblings, and a voter could enter only a descendant of its own.

## Fix

Once a sibling has committed, a voter with no entry or floor of its own history is judged as a voter of the last history
that both share (`HistoryView.besideASibling`). No node can know that its history never committed, but it can know that it
holds nothing of it. From there the usual rules decide whether it follows, cuts with a copy, or stops.

Two smaller ones, found by reading: a voter that cut its end to follow stayed marked as having lost data, though it had
lost nothing of the new history; and `member vouch` waited 150 s for a node that had died. It gives up after 20 s.

A current disk that lagged beside old or refilling ones took the archive's verdict, and kept it when the right disks were
back. It drops the verdict once a majority holds the archive's end and its own log only lags, which is the state in which
it would never have taken one. `RightDiskTest` had that as an expected failure. The first version also freed a wrong disk
that had given way, whose floor then barred a vouch, as `BehindTheArchiveTest` showed. So a disk that is marked, or has a
floor beyond the archive, keeps its verdict.

## Test

`PledgeTest.aBaseThatDiesAloneInItsHistoryJoinsTheOneThatASecondVouchBegan`, `VouchWatchTest`, and the standing that
`VouchTest.aLeaderThatDiedWithAnEventThatNeverCommittedSetsItAsideAndFollows` asserts. `ForkSimulation` takes the step too.

## What is left

A crash between the first and the last file of that step leaves the node without its old lineage, and it is refused.
