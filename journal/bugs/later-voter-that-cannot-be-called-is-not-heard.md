# Old disks did not hear a later voter that could call them but could not be called

## How it showed

The review of [rule 12](old-disks-revive-earlier-voters.md) found it by reading. In the simulation and on real sockets, a later
voter behind a firewall asked the old disks for their status again and again. They never learnt of its log, and in the
simulation elected a leader without it. A disk from when its node voted alone went on leading in the same way, as long as the
later voters had no leader.

## Cause

Each question carries the caller's status. `LaterVoterWatch` and `SoleVoter` read only the answers to their own questions.

## Fix

`RecentCallers` keeps each caller's status for a second, if it is of this history. Both rules read it where that peer does not
answer. Nobody knows how long a call was on its way, so it can only raise a doubt: a node of `--voters` must still answer.

## Test

`EarlierVotersScenariosTest.alsoFromOneThatCannotBeCalledBack` and
`anOperatorsWordOutweighsSuchACallerOnlyOnceItHasFallenSilent`, `EarlierVotersTest.evenIfItCannotBeCalledBack`, and
`OutgrownDiskTest.alsoIfTheyCanCallItButCannotBeCalled`. All failed without the fix.

## Cost

Voters that an operator has vouched for wait until a later voter has not called for a second. No message has changed.
