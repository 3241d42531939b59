# Voters that were behind their archive condemned the right disk, and outranked it

## How it showed

A tester of the operator's tools rolled three disks back, from 26 events to one. The cluster stopped with its verdict.
When a right disk was put back, the two wrong ones made it set its log aside. `--accept-loss` then began a history with
one event, even beside a right disk that was unharmed. Five of the lost events were in no archive. And if all the right
disks came back with no reboot, each counted as an old disk, and the cluster stayed stopped.

## Cause

The wrong disks elect a leader, and commit barriers of a later term, before they are judged. The verdict only kept them
from being confirmed. Those barriers still made a majority against the right log, made the wrong logs the most complete,
and went into the seals, which bound the right disks to them. The last voter often got no verdict at all, since the
others had withdrawn and left it no leader to ask.

## Fix

A voter with the verdict:

- **drops its seal** before it shows the verdict, and ignores the floor on its disk, unless a seal proved that disk old;
- **reports no chain,** so it neither backs nor condemns a log, and it does not stand;
- **gives way** to any one voter that holds the archive's end. It sets aside what differs from that log, if that holds
  no batch. It is then a laggard, for elections and for `--accept-loss`;
- **says that it has a verdict** when it shows its proof. A voter with no leader that lacks the entry takes it over.

Judging each voter before it votes was rejected. An archive that is away must not stop a start, so the barriers can be
there anyway, as in the tester's run, and all of the above would still be needed.

Batches are not given up on one voter's word. If the wrong disks took appends while the archive was away, both sides
hold acknowledged events under the same positions, and the operator must choose. The guide says how.

Until the verdict has fallen, a majority of wrong disks is the cluster. A right disk that returns before then has
[its own account](L9-right-disk-is-condemned-before-the-verdict.md).

## Test

In `BehindTheArchiveTest`: `theClusterGoesOnOnceTheRightDisksAreBack`, `anAcceptedLossGoesOnFromTheOnlyRightDisk`,
`twoRightDisksOfThreeAreEnoughAndGoBackOneAtATime` and `neitherSideGivesUpItsSalesByItself`. The tester's scripts pass,
with one right disk, with two, with one emptied, and with a sole voter.

## Cost

- A start after a verdict counts as a reboot, also if the verdict's file is deleted.
- A right disk that lags behind the archive, and has no leader, takes the verdict of a wrong one. It counts as having
  lost data until it has caught up. So two right disks of three, of which one lags, need the third or an accepted loss.
- The call `ARCHIVE_END` has one more byte. No release had it.
