# An independent check of the work on speed

It covers [packed counts](packed-counts.md), [background work](background-work.md), [the replicate stage](replicate-stage.md), [crowds](crowds.md), and
[three refusals](bugs/an-archive-was-restored-twice.md) of the same day. It leaves out the append path. It looked for a seventh ticket, a false Declined and a lost sale, and found none.

## What broke

- **The Java client could swap two appends on one tag,** while a crowd filled its queue. [Mended.](bugs/a-payment-passed-its-hold.md)
- **The aged model had been lightened.** Its summaries had a sixtieth of 16.9 GiB, where the scenario has 12. The memory was raised because the model's fans lacked it, and that alone halved the reads.
  By the manual's own formula the advised machine then needed 94.5 of its 96 GiB, where it had needed 84. Both the model and the advice were put back.

## What was run

Three voters at entry format 5, each with 16 MiB for its index, so that only some counts fitted. There were 110,000 fans, whose names were random, prefixes of each other, beyond ASCII, or up to 300 bytes longer.
Six clients kept an exact model of their own fans, and chose a voter at random for each call. Bulk appends kept flushes and merges going, up to 2 million events. Under that load voters were killed
and started again, one at a time: one plainly, one with random bytes in `tags-demand`, and two as `e82adefd` and then as this build again.

| Compared with the model | Calls | Wrong |
|---|--:|--:|
| Sales and refunds within six a fan: committed | 40,803 | 0 |
| The same, Declined, with the balance that they named | 16,907 | 0 |
| Counts, from the start and after a position near one of the fan's events | 38,908 | 0 |
| The latest event, just after a limit had cached the fan's counts | 17,417 | 0 |

`kestrel verify` then found all three sound. This was one run, with no two clients on one fan, and no sums or rules.

**The gateway's gate.** Eight bursts of 3,000 appends went to one follower over HTTP, each burst within a limit of 1,500 on one tag. Between 777 and 2,395 of each waited at the gate. In two the leader was killed,
in one it was frozen, and in two half of the callers hung up during a short freeze. Every append was then sent again with its key. Each burst committed exactly 1,500, no final answer changed, no Refused append
had been applied, and the node's bytes in flight did not grow.

## What was only read

| Question | Finding |
|---|---|
| Can a stand-in position pass for a real one? | No. The cache and `TermHistory` look again if it lies beyond what the asker counts through, and an asker of positions counts through 0. |
| Can a merge's hand-over count twice, or miss a part? | No. The inputs' counts are summed apart, and thrown away if any is gone. |
| Would both indexes be wrong alike? | Only by a bug in `CountPacker` or `PackedCounts.search`. The audit packs again and compares the bytes, so it finds damage, but no such bug. `RunTest` and the simulations stand against that. |
| Can a client take unbounded memory? | No: there are at most 32 prefixes, within the plan. A merge's stand-ins, and blocks that await their counts, lie on top of the plan for a while. That excess was not measured. |
| Can it keep every voter from leading? | No. Only a start makes a voter cold, and a cold leader yields only to a warm voter. A client that counts many other cold tags can take the fans' room, which costs time. |
| Is a deleted or replaced segment still noticed? | Yes. The open file keeps its inode's number from being used again, and any doubt goes to the old check. |
| Can flushes starve? | No. They rest at most half of the time, and not at all once they are late. |
| Can a reused message reach another stream? | No. It is given back on the same condition as before: the socket has taken all of it. |
| Is the "no" from one fresh read final and true? | Yes. It is not used with a caller's key, each earlier attempt of the call has had a Conflict, and the facts and the balance have one head. A scope that allows the limit allows that read. |
| Does that break a program? | One that relies on `Decision.within`'s "checked in the order given" may get a later limit's reason. It needs an upgrade step. |
| Can the gateway's gate swap appends? | It may release a later one with a shorter timeout first. The leader then holds that one, or refuses it for a resend. It gives back the caller's charge on every path. |

## The tests that were changed

| Test | Verdict |
|---|---|
| `ColdLookUpsTest`, `HandOverSimulation`, `RunTest`, `SummaryCheck`, `SummaryCacheTest`, `MergeCheckTest` | As strict, or stricter. |
| `FlushRateLimiterTest`, `BusyCoresTest` | They follow the new rule. The case that rests now begins less late, and the reserve for a rush has a case of its own. |
| `RunReader`'s check of fences | As strict: it now requires a block's names to rise, so its ends stand for all. |
| `HomeTest`, `FakeCluster.connectAt`, `ClientScenarios` | As strict for the new rule. The last does not show that the leader is spared; each client's own tests do. |
| Python's and TypeScript's "keeps its home through an election" | Weaker, since they moved to two voters. Each now has a case with three beside it. |
| `ConcurrencyLimitTest.aCrowdKeepsItsOrderAndNobodyElseWaitsBehindIt` | As strict, but it missed the swap. Two cases were added. |
| `PromoteTest` | The old demand stays at format 5, and is reversed on purpose at 6. The new case failed with its guard taken out. |
| `RestoreDefaultsTest` | Stricter. The new case failed with its guard taken out. |
| `DelayClockTest`, `MeasuredDelaysTest` | The first failed with its fix taken out. The second now needs a real nack, as the code does, and asserts more. |

## Not tried

The Java client's "no" under faults, and the gate through any protocol but HTTP. A copied or disputed index with packed counts. A heap near its limit during the largest merge.
