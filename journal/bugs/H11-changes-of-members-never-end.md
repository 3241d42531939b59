# H11. Changes of members never ended

## How it showed

Adding a node whose disk was full never ended, and kept every other change of membership out. And `member add` went on
waiting for a leader that had frozen, long after another had been elected. An addition whose caller had left also kept
other changes out, for as long as the newcomer answered but was not fit.

## Cause

The leader gave up on a newcomer only if its disk was stalled. A full disk with no write pending was reported like an
index that is being built, which is rightly waited for.

The command's deadline is seven days, since a copy may take long, and a frozen machine closes no connection.

## Fix

A voter now tells its leader that it is stalled whenever its disk is full or damaged too. The message is as before.

Every request that `AdminCall` makes, `verify` included, is watched by `SilenceWatch`. It asks the node for its status
on the same connection, and ends the request after three misses in a row. A change of members then asks whoever leads.

An addition gives up its turn while it waits for the newcomer, and takes it again to change who votes
(`MembershipChanges`). So it no longer matters whether its caller is there, which a leader cannot always know. A repeated
request waits for the same end, and removing the newcomer calls the addition off.

## Test

`HungDiskScenariosTest.aNewcomerWhoseDiskIsFullIsRefusedAndBlocksNoOtherChange`, and `SilentNodeTest` on a real process.
`AbandonedAdditionTest`, and in `MembershipScenariosTest` `meanwhileOtherVotersComeAndGo` and the three after it.

`aNewcomerVotesOnlyOnceItCouldTakeOverHoweverLongThatTakes` required a removal to be refused during that wait, which was
the bug. `butWhoVotesChangesOneAtATime` now has the refusal.

## Cost

`verify` reports a node as not checked if that node answers no status call for 15 seconds.

## Review

By reading only: "stalled" from a follower is used to refuse a newcomer and by `StaleRosterDetector`, and not in
elections or commits. Damage counts only once it has hindered the node for as long as a stall. Nothing was found.

Of the addition that gives up its turn. **Broken, and fixed:** a refused transfer to the newcomer stopped its heartbeats, so
the addition failed 15 s later (`aRefusedTransferToANewcomerDoesNot`). On real processes under load, an addition behind a
slow link was withdrawn and begun again, another voter was added and a founder removed meanwhile, and the leader was killed
afterwards. All 2,013 acknowledged appends kept their positions. By reading, who votes still changes one step at a time,
and each step is checked against the voters of that moment.

The refusal that `aNewcomerVotesOnlyOnce…` lost was the bug itself. Its other limits are as they were, and
`butWhoVotesChangesOneAtATime` holds both a refusal and the newcomer's wait for its turn.
