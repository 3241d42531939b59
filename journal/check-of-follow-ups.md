# An independent check of declined and large follow-ups, and of the index's merges

It covers FIX15, FIX18 and FIX19. The machine was busy, so times are rough.

## What broke

- [A resumed import skipped a retry's record](bugs/resumed-import-skips-a-retry.md), and a release was appended twice.
- [A rule's check missed what fired during it](bugs/rule-check-misses-what-fires-meanwhile.md).
- The Python and TypeScript clients did not count `unless` when they asked whether a trace fits. So with the new limit,
  [a trace made a valid append too large](bugs/trace-context-makes-an-append-too-large.md) again. `check_traces.py` and `check-traces.ts` failed, and now pass.
- The guide to operations still said that a rule takes effect at once. To stop a sale at once now needs `--force`.

## What held

| Tried, on real processes | Result |
|---|---|
| 4,800 declined releases. For each, two retries raced with a dismissal, a payment or another fan's hold, through any node. Beside them ran 11,176 other holds, while the leader was killed 10 times and frozen 5 times. | No release landed twice, or after a later event with its tags. Each answer agreed with the log. Every node counted the 1,026 that the log left unsettled. |
| The same after the fixes, with 5,670 releases, and a read replica among the nodes that were asked | The same |
| The first log's export, imported whole, and cut at six settlements and resumed | The same hash |
| A retry through a follower, with 10,000 tags and 1,000 items in `unless` | Overtaken by an event on its last tag, and committed when forced |
| Declines by `e82adefd`, then by this build at format 5, then by `e82adefd` again, and then format 6 | `e82adefd` verified, exported and backed up the log. All were listed and retried. |
| A follow-up of 22 MB that `e82adefd` took, on three voters of 128 MiB | It waited with a warning, and they went on committing. It fired 25 s after one voter had 512 MiB. |
| Setting a rule with 300,000 holds pending | 0.3 s if it counts no release, and 2.3 s if it counts each. 2.4 s beside 15,000 new holds a second. |
| Six checks and five changes of rules at once, with as many holds | The checks ended. Three changes ran out of time, and said that their outcome was unknown. |
| The hazards of a changing model | A rule that would strand a hold is named and refused. A decline that a later append causes is listed. A rename that ignores the guide's recipe still frees a paid seat. |

## Judgements

- **Counting `unless` towards 8 MiB is worth its break.** It bounds what every voter must hold in one piece, and the error names the remedy. A node accepts a request of up to a
  fortieth of its heap, or any from 400 MiB on, so the node that accepted a follow-up under `e82adefd` can still fire it.
- **Rules that a restore, promotion or import is given are rightly not guarded.** They are those that were in force, and a refusal would prolong an outage. The guide now says so.
- **A hold that comes after a rule, and whose release lacks an amount, is still accepted.** Its decline alerts. Refusing it would be better, and needs a new answer in the sequencer.
- **A token with `rules` and `--read-types` can tell from a check whether an `unless` has matched,** by reading. That is one bit of a type that it cannot read. It would learn the
  same when the release failed to appear. Tags and balances are only those of the rule's types, which it must read.
- **Beside `e82adefd`,** a forced change is refused if such a node leads or is asked, and a check that it answers names no follow-up.

## Merges

4,500 tables went into RocksDB with a table size of 32 KiB, three threads and a low rate. It refused no plan, each merge passed its check, and 407,594 keys read back right.
The largest table had 39 KiB, and level 0 at most 28 tables.

The model of sizes ran for 200,000 flushes, which is 6 TB. Flushes wait while level 0 has over 80 tables.

| Threads × MiB merged a flush | Most in level 0, before and after | Flushes that met over 80 | Times written again |
|---|---|---|---|
| 2 × 400 | 529, 771 | 0.8%, 1.7% | 6.9, 8.2 |
| 3 × 200 | 619, 471 | 2.6%, 2.4% | 6.8, 10.6 |
| 3 × 400 | 189, 56 | 0.1%, none | 6.8, 8.4 |
| 2 × 1,000 | 78, 111 | under 0.1% | 7.0, 7.7 |

So level 0 still grows for as long as a merge holds every level, and then drains. A table of 13 GB that was left in level 0 was cut after 49 flushes. An index that takes no
more events keeps such a table. Planning took time in the cube of level 0's tables, and now looks for a small merge's end from its start, which gives the same plans.

## The changed tests

`FollowUpsTest` and `ExportRoundTripTest` force their rules, so they still meet the declines that they were written for. `TokensTest` lets readers list declined follow-ups,
as the guide says, and asks for more on the two new routes. All are as strict as before.

## Not tried

Millions of pending holds, a check at the peak rate of appends, a scoped token on a running node, and a restore or promotion
between retries. A follow-up that is postponed during a check may, by reading, be counted twice, which can only name one too many.

`followup-costly-one-never-ends-under-load` gave no verdict in three runs on a busy machine, since an append of its set-up ran out of time. `e82adefd` did the same there.
