# A promoted cluster sold before a lost rule could be set again

**Found** by reading, after an independent check of the runbooks had shown the same for a restore. A cluster serves, and fires
follow-ups, from the moment of `init`. A rule that had reached no replica could only be set afterwards.

**Cause.** `restore --rules` adds its batches at once. Promoted logs end apart until `init`, so `promote` could not.

**Fix.** `promote --rules FILE` stores the rules. Once the founders have caught up, each works out the same batches from its
index, and stores them with its pledge. Their hash is a part of the starting point, so `init` refuses founders that differ. They go
into the log before Raft starts, and a restart in between finishes that. The file is also held to the 32 MiB that all rules may have.

Not taken:

- The first leader proposes the changes. Appends and follow-ups would each need a gate, through any change of leader.
- Only adding the file's rules, which needs no index. A lost removal would then decline orders, and close their keys.
- Demanding `--rules`, or staying closed after `init`. Every existing procedure would stall in an emergency. Without the option,
  the rules are those of the last event that was kept, and the command says so. Nothing that survived knows of a later change.
- Holding an import to the 32 MiB. `d09e3105` had no such limit, and its exports must import whole.

**Test.** `PromotedRulesTest`.

**Cost.** With `--rules`, `init` needs one founder's index to be current. At first it needed each one's. An independent check
showed that one bad bit then blocked the founding for good: that index waited for a repair, and the repair for the founding.

## The default

Demanding the option was taken after all, for clusters that have had rules. `restore --parent-dead` and `promote --old-voters-stopped` go through
`RulesChoice`, which refuses at the first rule that they meet, unless `--rules` or `--keep-rules` is given. They read on beyond `--through` and `--until`
for one. `RestoreDefaultsTest` has both. With the guard taken out, the restore's case and both of `soIsOneThatIsPromoted` were seen to fail.

**Cost.** Such a procedure needs one more option, as the adapted `runbook-payment-for-a-lost-hold-sells-a-seat-twice` in `lab/known-bugs` does. With neither
option and no rule, a promotion reads its log once more, and a cut restore reads the whole archive.

**Left,** as two expected failures. A source from before the cluster's first rule has the same bytes as that of a cluster which never had one. Only
refusing every restore and promotion would help. The adapted `runbook-restore-sells-before-the-rules-are-back` in `lab/known-bugs` shows it on real processes.

[That was built](../paths/rules-always-stated/README.md), passed both tests and the script, and was taken out again. It stops every restore and promotion that follows
the documents of `d09e3105`, in the middle of a disaster, also for clusters that never use rules and gain nothing. And an operator who then gives `--keep-rules`
still serves without the lost first rule, so the wrong answer stays. It has [since been put back](../stating-what-may-be-lost.md#rules), and both tests pass.

Not taken:

- Answering a change of rule only once the archive and the replicas have it. An outage of either would then stop changes of rule, and a backup gains nothing.
- Applying the changes beyond `--through` unasked. A restore may be meant to undo just such a change.
- A cluster that takes no appends until the rules are confirmed. It stalls the same procedures, later, and needs a gate in the commit path.
- Staying closed for some seconds after `init`. No time is long enough for an operator.

An independent check found no way left to say that no rule holds: an empty file is refused, since a listing that failed leaves one. `--no-rules` says it.
`aClusterWhoseLastRuleWasRemovedCanBeginWithNone` was seen to fail, for both commands, when that option was ignored.
