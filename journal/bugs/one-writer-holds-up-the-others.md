# CRASH4. One writer froze everyone else's calls or holds

**Found by** an independent check of scopes, with `scope-one-append-under-many-rules-freezes-others`,
`scope-resent-group-holds-every-read-thread` and `scope-large-follow-ups-make-all-others-late`.

| How it showed | Cause | Fix |
|---|---|---|
| An append of 2 KB under 5,000 rules froze other connections. | Deriving balances was quadratic in a tag's rules, and ran on an event loop with no time limit. | [`RuledTags`](follow-ups-under-rules-kill-every-leader.md) is linear, and counts as a walk, so it leaves the event loop and takes turns. |
| Resent groups held every read thread. | Each member reloaded a batch of 7 MiB, and nothing ended that at the deadline. | Members are compared in the log's order, and reading counts as a walk. |
| Sixty large follow-ups made short holds seconds late. | The timer read and copied each at every turn, only to postpone it. | A large or held one is postponed from its row alone, and read once, in the pool. |

**Tests.** `CostlyWorkTest`.

**Cost.** None was seen.
