# CRASH1 and CRASH3. One follow-up under many rules killed every leader, for good

**Found by** independent checks of scopes, follow-ups and the commit path, with
`scope-follow-up-under-rules-kills-every-leader`, `followup-burst-under-rules-kills-every-leader`,
`scope-large-follow-up-kills-a-smaller-successor` and the two `commit-…-under-packed-rules-…` scripts.

**How it showed.** Each leader in turn ran out of memory when the follow-up fell due, also after a restart.

## Causes

- Findings held an object for each tag and each rule that covers it: six million for 10,000 tags under 600 rules. An
  append was charged for those, and refused. A follow-up was charged nothing, and cannot be refused.
- Nor were the copies of a follow-up charged, or those of a thousand that fell due together.
- A packed rule was decoded anew for each tag, and each balance kept its copy. `RuleActivity` kept 512 more, and
  `RuleSet.covering` decoded all the rules of a tag at once.
- All rules together could be 6.6 GB, which every node holds outside its heap.

## Fix

- Beyond 256 tags, or about fifteen rules a tag, `RuledTags` counts and judges one tag at a time. A tag keeps its
  verdict, which stands while no event has the tag. Its balances are kept too while there is room, and equal ones are
  shared. A tag that a rival has written to is judged again from those, or else counted anew, and then has first call on
  the room. So memory goes by tags, at about 112 bytes each. The work counts as a walk, and keeps to `TimeLimit`.
- Findings take their room from the request's charge (`MemoryGrant`), so there is no second estimate to get wrong.
- Follow-ups are charged to the node's account, and pages shrink if they do not fit. Costly ones run in the fair queue
  of costly appends. Those without room wait in the log.
- One that this leader's heap could never commit stays pending with a warning, and lets the others pass.
- Rules are visited one at a time, and a large decoded one is shared through a weak reference.
- A change that takes all rules beyond 32 MiB of text is Invalid. A log that has more still opens.

## Options that lost

- A limit on tags times rules, at acceptance. Rules can come afterwards, and folders exist that hold such an entry.
- The first try resolved follow-ups under the index's copy of the rules. The serial step had no time to compare that with
  its own, so they never ended, and the scripts did not notice. They use the sequencer's, which knows what has changed.
- Verdicts alone. An append with one hot tag would be sent back for ever.
- Counts by tag and type. A writer can make those as many as the balances.

## Tests

`LargestFollowUpsTest` has the previous release die of such an entry, and this build come up on its folder. It also
combines the largest rules and follow-ups on the smallest voters, in seeded orders. `RuledTagsTest` holds the answers
against a plain scan. `ManyBalancesTest` sells the most tags under three rules, which was an expected failure.
`LimitsAndRulesTest.rulesAreRefusedBeyond…` covers the new limit.
The first of these fails, with an `OutOfMemoryError`, if every tag keeps its objects.

## A third copy

`scope-large-follow-up-kills-a-smaller-successor` showed its bug again on `eea36ca2`, twice of twice. A leader of 128 MiB took on a follow-up of 22 MB, as it reckons
with two copies. `FollowUpMessage.asAppend` made a third, to trim a few bytes, and the heap had no such stretch free. It now hands on its array as it is.
`FollowUpMessageTest` counts the bytes, and fails with the trimming put back. The script then passed five times of five.

## Cost, and what stays open

- An append of over 256 tags resumes after a timeout by tags, not by stretches of the log. Under rules, its front hands
  on no findings.
- The events of a follow-up land together, so they cannot go in pieces. A leader that is too small for one does not
  hand over by itself.
- Rivals on over about 130,000 balances kept it waiting, [until it could reserve its tags](costly-work-never-catches-the-window.md).
- The later members of a group keep all their balances, so such a group can still be refused for its size.
- A log with gigabytes of rules needed that much memory, [until they were spilled](S3-rules-of-over-two-gibibytes.md).
