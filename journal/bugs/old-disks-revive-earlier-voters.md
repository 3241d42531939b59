# Old disks elected a leader among the voters of long ago

## How it showed

A tester of the core found it, on real processes, in two ways. Each sold a seat twice in the same history, with no more old
disks than are tolerated.

- Three voters grew to five while n3 was down. Then n1 and n2 went back to before that, and elected a leader with n3.
- n3 was replaced by n4 while n2 was down, and was emptied. Then n1 went back, and elected a leader with n2 and n3.

The later voters, which alone held the sale, then said that they had been removed. The guide says to empty such a node.

## Cause

Votes are discounted by a minority of the voters in the *candidate's* log. Once the voters have changed, more of those can
have forgotten: five tolerate two old disks, and a retired node's disk counts for nothing. Only a node that voted alone
asked its command line, or listened for others (L2).

## Fix

Rule 12, in `LaterVoterWatch`. A node that is not trusted listens for a second. It backs no candidate whose voters lack a
node of its `--voters` that is no founder, until that one has answered. Nor does it back one that is behind a peer whose
log has further voters, even after that peer falls silent. An operator's word ends all of that, but not while such a peer
answers. A majority that is sealed or confirmed is never held up. A status carries this in a new last field, which
`a69ddc4f` ignores. A voter that a leader's log never knew says so, and no longer that it was removed.

| Option that lost | Why |
|---|---|
| Refuse a change while a voter is away | Remove that voter first, and the same disks elect it when it returns. |
| Never count an emptied node | A power cut with one wiped disk, which heals today, would stop the cluster. And the first case stays. |
| Excuse every node that the log has begun to add | A snapshot from its hours of catching up would pass. |

## What is left

If the command lines are as old as the disks, and no later voter calls, the nodes hold and hear exactly what they would
after a power cut before the change. They must go on. `EarlierVotersTest.norDoTheyLeadIfTheirCommandLinesAreOldToo` is
expected to fail. The rule only withholds votes, and has been [through the model](../paths/rejoin-seal/README.md#later-voters).

## Test

`EarlierVotersScenariosTest` plays both cases in the simulation, and `EarlierVotersTest` the first on real files. Without
the rule, eight of their ten cases fail. The other two are the expected failure and the later voters' message.

The second of listening shifts every seed's timing, and `ElectionScenariosTest.anOldDoubtIsNoSupport` then failed. It had
passed by luck: without the rule it fails on 109 of 200 seeds, each time because the leader hands over by itself. It now
runs 50 seeds, each until such a hand-over or for as long as before.

## Cost

An election that needs an unsealed vote, as after a power cut, comes up to a second later. If `--voters` still names an
added node that has since been removed, or one that is not added yet and does not run, it waits for an operator.

## Review

A second tester attacked the fix on real processes, and got past it in four ways. One was
[a founder that is added again](founders-added-again-are-not-awaited.md).

| Way | Mended by | Test that fails without it |
|---|---|---|
| A disk from when its node voted alone had no misgivings, and backed another | It has them | `aDiskFromWhenItsNodeVotedAloneWaitsTooBeforeItBacksAnother` |
| A candidate of `a69ddc4f` ignores them | A caller that they bar is told that the node wants no leader | `theyWaitForTheVotersOnTheCommandLineOfOneOfThem` |
| The old disks were also a majority of the later voters, which set the sale aside | Only a voter that counts a node as one can condemn its log | `laterVotersKeepTheirLogsAgainstAMajorityThatNeverKnewThem`, on real processes |

That tester also planted six bugs under both forms of `anOldDoubtIsNoSupport`, which caught the same three. Neither notices
a missing filter by round or age alone. A third tester got past the last of those mends: a later voter that had only been
paused was still condemned by its scrubber, and so was one whose checkpoint did not name it yet. Both now ask too, and the test
has a paused case, which failed before. So a node that is no voter keeps a differing log until it is emptied. Nobody has attacked that last mend.
A later voter that [can call, but cannot be called](later-voter-that-cannot-be-called-is-not-heard.md), was not heard.
A moved voter's [former process answered for it](moved-voters-former-process-answers-for-it.md).
Two [spares awaited each other](two-spares-await-each-other.md), and [a failed addition left its address](failed-addition-leaves-its-address.md).
