# Old disks did not wait for founders that were removed and added again

## How it showed

A tester of [rule 12](old-disks-revive-earlier-voters.md) found it, on real processes. Five founders shrank to three, and
grew back under the same two ids while n3 was down. Every `--voters` was up to date. Two of the five disks went back to the
time of three, elected a leader with n3, and sold a seat again.

## Cause

Rule 12 awaits only the nodes of `--voters` that are no founders. A command line that names a founder again looks like one
that was never changed, so the old disks hold and hear just what three voters do after a power cut. Either both must wait,
or the first case must not arise.

## Fix

This is the first fix. It has since been [narrowed to a second founder](removed-founder-is-refused.md), and its tests with it.

The leader refuses to add a founder that is no voter, and says to use a new id, which is awaited. It checks when the
addition begins, and again when the newcomer has caught up.

A cluster that has only ever had three nodes is excepted. A log that lacks one of them has at most two voters, and needs the
vote of each. Both stored the addition, and only one disk may be old. If it grows later, those newcomers are awaited.

| Option that lost | Why |
|---|---|
| Await founders too | Every cluster that has replaced one and kept its `--voters`, as `kestrel up` and `torture` do, would need an operator after a power cut. |
| Await a founder unless the log shows it retired | The old disks' logs show just that. |
| Let it return at another address, and await that | The same address would still have to be refused, and a founder that has merely moved would look the same. |
| Refuse only where five would vote | The model loses an entry with ABC, ABCD, ABD, ABCD, ACD. |

A founder that an earlier release added again, also as the leader during an upgrade, is still not awaited by disks from before that.
`EarlierVotersScenariosTest.oldDisksWaitForFoundersThatAnEarlierReleaseAddedAgain` shows it, and is expected to fail.

## Test

`EarlierVotersScenariosTest.fiveFoundersThatShrankToThreeDoNotGrowBackUnderTheSameIds` elects a leader without a committed
entry if the addition is accepted. `norDoesOneOfThreeReturnIfAFourthNodeIsAddedWhileItCatchesUp` has the second check, and
`MembershipTest.butNotAFounderOfAClusterThatHasHadMoreThanThreeNodes` the refusal on JRaft. All failed without the fix. The
tester's script now stops at the refusal, and passes with new ids. [The model](../paths/rejoin-seal/README.md#later-voters)
loses an entry without the refusal, and none with the exception.

The simulation's random faults still add founders again, since its statuses name no founders unless a test asks for that.

## Cost

A removed founder of a larger cluster returns under a new id, on an empty folder, and the others' `--voters` must name that
id. An addition that was called off counts as a node. Replacing a disk or a machine without a removal is as before.
