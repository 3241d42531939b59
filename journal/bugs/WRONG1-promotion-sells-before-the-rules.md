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
