# A removed founder cannot be added again

## How it showed

A tester of the voting fixes saw by reading that schedule XV of [the independent check](../../lab/blackbox/README.md) adds the first node that it
removed again. If that is a founder, the change is refused, and the run fails with "the change never succeeds" (P65). The schedule is unchanged.

## Cause

The refusal was deliberate. [Old disks would not wait for such a founder](old-disks-revive-earlier-voters.md), and a seat was sold twice that way.

## Fix

Refuse less, in `ReturnedFounders`. Old disks cannot elect a leader while one voter is left that holds a later log and is either a voter
by their log, or awaited. Only a founder that has returned is neither. So after each change, more of the *other* voters must hold a later
log than can have old disks.

- The first return gives that by itself, since a majority of the earlier voters stores the joint entry. It is allowed.
- Before any change that leaves three or more voters with such a founder among them, at least half of those must store a new entry, not
  counting that founder. A dead voter can still be removed or replaced whenever a majority runs.
- A second founder is refused while the first is a voter. Nothing can make sure that enough of the others store that change.

A cluster that has only ever had three nodes is exempt, as before. Only the leader decides, and no message or file has changed.

| Option that lost | Why |
|---|---|
| Allow one return, and no more rules | The model loses an entry with ABCD, ABC, ABCD, ABD: B misses the return, C is emptied, and A goes back. |
| Allow it while every voter is present | By reading, a voter can fall silent just after it was asked. The same loss follows. |
| Await founders, unless `--voters` is just the founders' list | By reading, the voters can become just those again. |

## What is left

The second founder. To allow it, old disks must await founders, and every cluster that has replaced one and kept its `--voters` would need an
operator after a power cut. `vote-removed-founder-is-refused` in [lab/known-bugs](../../lab/known-bugs/README.md) now shows that case.

A leader of an earlier release asks for none of this. Nor does any leader where several voters have returned already.

## Test

[The model](../paths/rejoin-seal/README.md#later-voters) loses an entry without either rule, and none with both. It has at most four changes,
where XV has six, and it has no addresses, so rule 12's mends for spares and callers are not in it.

In `EarlierVotersScenariosTest`, `aReturnedFounderDoesNotStandInForAVoterThatMissedItsReturn` and
`fiveFoundersThatShrankToThreeDoNotGrowBackUnderTheSameIds` elect a leader without a committed entry if the rules are taken out.
`norDoesOneReturnIfAnotherDoesWhileItCatchesUp` and `MembershipTest.butNotASecondFounderOfAClusterThatHasHadMoreThanThreeNodes` then fail too.
The last three had asserted that the first founder is refused. No test fails without the new entry before an *addition*, which is there by
argument: a newcomer may have caught up before the founder returned.

Two runs of XV on a busy machine were stopped after five minutes, and neither had added a founder again. A tester then ran it, unchanged, with
seed 62829, which was chosen because it does. It passed.

## Cost

Beside a returned founder, an addition takes one more entry, and a running voter may not be removable before a dead one is.

## Review

That tester made 58 changes beside a returned founder, each with a node frozen, and tried the model's unsafe orders on real processes. None hung or lost
a sale. But the fix had left two voters unchecked, [which sold a seat twice](returned-founder-as-one-of-two.md).
