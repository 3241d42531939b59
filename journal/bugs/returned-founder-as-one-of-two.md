# Beside a returned founder, the old disk of the only other voter sold a seat twice

## How it showed

A tester of [the fix that lets one founder return](removed-founder-is-refused.md) found it, twice in two runs. Of four founders, n4 was removed and
added again while n2 was down. Then n2 and n3 were removed, and n3 was emptied. The disk of n1 went back while n4 was paused, and the two retired
nodes were started. They elected n1, which sold a seat again. One old disk of two is beyond the tolerance, but the earlier refusal had prevented this.

## Cause

Old disks await no founder, so only another voter can stop them. That fix checked the others only where three or more voters remained. With two,
there is nobody to check.

## Fix

The leader refuses any change that would leave a returned founder with just one other voter, whether the cluster shrinks or grows to that.

## Test

In `EarlierVotersScenariosTest`, `aReturnedFounderIsNotLeftWithOneOther` and `norDoesItJoinASoleVoter` fail without the fix. The tester's script now
ends at its last removal, which is refused.

## Cost

To shrink such a cluster below three, remove that founder first. A dead voter of three is replaced beside it, and not just removed.
