# A seal of an earlier release let an outgrown disk lead alone

## How it showed

An independent check of upgrades found it (`upgrade-earlier-seal-of-a-sole-voter-sells-twice`). A sole voter of `2f8ca06c`
moved to a second machine, grew to three and was upgraded. Started again on its first machine, cut off, it led alone and
sold a seat again at the same position of the same history.

## Cause

Rule 11 let any trusted process stand on a log that is not adopted, and a seal makes a process trusted. A seal expires
only by another voter's log, and a log with one voter asks nobody.

## Fix

`Candidacy` gives no vote for a seal on such a log. The first idea was to do that only for logs of one or two voters.
But five voters tolerate two old disks, and two stale seals elect a log of three in the same way. So the size is not
looked at. `kestrel up` adopts its sealed folders by itself, since its nodes never move to another machine.

The first version also took the vote from a node that had just consented to a vouch, or was refilling an empty disk, since
those are sealed before they are adopted. `OutgrownDiskTest` caught it. A seal still counts for a node that has a floor
from a leader or a vouch, and no checkpoint beyond it.

It costs one `member adopt` for each voter in a full-stop upgrade from `2f8ca06c`. A rolling upgrade needs none.

## Test

`LogOwnerTest.noSealAdoptsAFolderOfAnEarlierReleaseButAnOperatorDoesForGood` and `RejoinRulesTest`. Both asserted the
faulty rule before. `UpAfterAnUpgradeTest.withItsSealsItNeedsNoCommand` guards `up`.
