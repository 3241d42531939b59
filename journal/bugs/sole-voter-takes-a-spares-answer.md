# A sole voter's old disk took a spare's answer for that of a later voter

## How it showed

A tester of the last fixes found it, on real processes. An addition of n4 failed, and only n1
[kept its address](failed-addition-leaves-its-address.md). The cluster shrank to n1, and grew again, with n4 on another machine. n1's
`--voters` was up to date. Its disk went back to when it voted alone, the real n4 was paused, and the empty spare at the first address
answered for it. n1 led alone, and sold a seat again.

## Cause

Only rule 12 ignored an answer from an address that `--voters` contradicts. A sole voter is exempt from that rule, and waits by rule 10.

## Fix

`SoleVoter` ignores such an answer too. That only keeps it from standing.

No other rule awaits a node that is no voter. A voter's address has committed, and no leader gives it another.

One gap is left, by reading. If `--voters` is out of date too, nothing contradicts the first address. The spare's answer or call then
ends the wait for a later voter that called before it had read its log, until that one calls with its log. Only their boot ids tell the
two apart, and a voter that restarts has a new one as well. That is a case of [old command lines](old-disks-revive-earlier-voters.md#what-is-left).

## Test

`SparesTest.norToADiskFromWhenItsNodeVotedAlone`, which fails without the fix. So does the tester's script, which passes with it.

## Cost

After a reboot, a sole voter waits for a node that is no voter, even if it runs, if `--voters` spells its address otherwise than
`member add` did. Take it out of `--voters`, or vouch.
