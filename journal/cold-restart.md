# A restart under load: the collapse that lasted

**Problem.** Three voters, each on a 4-core virtual machine, took 38,000 appends a second from `torture --connect --rate 40000` on a fourth machine.
After 4.7 million appends all three were killed, and their page caches dropped. From then on they committed 1,000 to 4,700 a second, for the 170 s
that were left. An earlier run had fallen to under 700. No promise was broken, and the excess was refused, but the cluster did not come back.

**Where it stands.** On `b6d0de9b` such a cluster was back at its rate 16 s after the kill, in one run. The aim of one second is [missed](#what-is-left).
[Saving the filter of tags](#saving-the-filter-of-tags) was built, showed no gain on a log of this length, and was taken out.

## The cause

Three things met. The figures are the leader's, from async-profiler, `/proc/PID/task/*/schedstat` and the node's metrics.

1. **After a start nearly every append needs the index's files.** The filter of tags is not loaded, so even a seat that was never sold is looked up. Such an append
   leaves its event loop for the resolve pool, which has two threads on four cores. The filter was still loading 90 s after the start, since it rested for 20 ms after every 4,096 tags.
2. **The pool paid for the overload that it was shedding.** A refused caller tries again, mostly through a follower, and the three nodes refused about 30,000 appends a second.
   The pool's own two threads made those refusals, many with a stack trace. A forwarded append passed the pool twice, and tried memory in between. That try ended with an exception,
   which a `ScopedValue` throws again through the JVM's log of events, under one lock for the whole process.
3. **The compiler took what was left.** It had 0.5 to 1.2 cores on every node after a minute, and nearly one on the leader after two. With so many threads runnable, the pool got 0.24 cores.

So the more was refused, the less was served, and the slower the filter loaded and the code warmed up.

*Wrong guesses.* No queue stood outside the shedder, and little work was done for callers who had given up: the mean wait was 0.15 s, of a timeout of 2 s. The index did not lag, the
commit loop was idle, and the memory account was nearly empty. We also suspected the client's limit on calls, which we did not have to change.

## The changes

| Change | Why |
|---|---|
| Whoever submits work to a `FairPool` refuses what is overdue ahead of it | The rule is the same, but the cost falls on the thread that brings the excess |
| A forwarded append is resolved in the turn in which it is decoded | It saves the try in memory, its exception and the second wait |
| `TimeLimit` uses a `ThreadLocal`, and the pool's refusals are not wrapped | No lock of the JVM, and no stack trace |
| The filter of tags loads without rests | Until it has loaded, the look-ups cost more than the loading does |
| On 8 cores or fewer a node's compiler inlines less | It had [shown a gain on few cores before](warm-up.md), and none on 32. In most runs the compiler was then nearly idle after a minute. |

## Measurements

Every run on separate machines, one a row, in thousands of appends a second after the restart. The machines differ in speed, so the leader's is named.
Their traffic passes through tunnels that take about a core of the leader, and their hosts took up to a tenth of their time. The first two rows had the same procedure.
In the others the load had begun 14 s before the restart, on a log that earlier runs had left, and its length is an estimate.

| Build | Leader | Events, millions | First 30 s | Next 30 s | Next 35 to 40 s |
|---|---|--:|--:|--:|--:|
| Before | B | 5 | 2.3 | 3.1 | 1.7 |
| **All five**, on a new cluster as before | B | 5 | 3.0 | 7.3 | 18.9 |
| The first four changes | A | 6 | 1.8 | 2.0 | 4.5 |
| Less inlining alone | A | 10 | 3.0 | 3.4 | 8.4 |
| All five | A | 6 | 6.4 | 15.2 | 16.0 |
| All five | B | 8 | 2.3 | 9.0 | 19.7 |
| All five | B | 12 | 3.2 | 6.5 | 8.8 |
| All five, `--worker-threads 6` | A | 8 | 8.6 | 16.8 | 14.7 |
| All five, `--worker-threads 6` | B | 9 | 7.0 | 13.9 | 32.2 |
| All five, `--worker-threads 6` | C | 13 | 1.2 | 1.7 | 2.4 |

The second run had reached 33,000 a second 130 s after the restart, when its load ended, and broke no promise. Its new cluster took 36,000 a second within 10 s of its first start; the first run's needed 150 s.

The first four changes were measured only together. They show little gain while the compiler fills the machine, and less inlining alone leaves the pool as the limit.
Six threads in each pool helped on two leaders. They are not the default, since we have not run the main job or starved cores with them.

**The last row is still the collapse.** That leader was merging its index's files as well. After 75 s its compiler still had 0.57 cores and the flusher, which loads the filter, had 0.13.

`bench overload --scale 0.1 --warm-up 25 --seconds 8`, with the nodes on four cores and the driver on four, ran once each way on a shared machine. **It shows no gain in the shares.**

| Client | Build | Peak /s | First rush | Share of peak | Recovery, s | Survivors' peak | Share after kill | Recovery, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Ours | before | 56,097 | 1.5× | **0.55** | 1.25 | 67,646 | 0.80 | **2.25** |
| Ours | after | 70,379 | 3.0× | **0.62** | **5.75** | 46,077 | **0.74** | **2.75** |
| Unary | before | 21,822 | 2.0× | **0.40** | **4.5** | 17,557 | 0.82 | **3.75** |
| Unary | after | 39,545 | 2.0× | **0.45** | **4.5** | 39,295 | **0.33** | 1.5 |

## Saving the filter of tags

After those changes the filter was still rebuilt from every tag in the files. That took 11 s on idle cores for 5 million events, and far longer under load, where the flusher got 0.2 to 0.5 cores.

| Option | Verdict |
|---|---|
| Make a look-up so cheap that the filter is needless | It asks a filter in each of about 20 runs, and [no setting changed that much](thirty-billion.md#what-a-look-up-costs). |
| Rebuild the filter before the node serves | One line, and measured below. But a start would then take 2 s for each million events. |
| Write the whole filter now and then, and top it up from the log | Up to 128 MiB a time, and a second way in for tags. Not built. |
| Keep the hashes in RocksDB, ingested with each flush | Atomic for free, but copies, archives and the check of their content would all have to know of them. Not built. |
| A file beside the index, to which each flush appends the hashes of its new tags | Built, measured below, and taken out. It costs 8 bytes a tag and one sync a flush. |

A hash that is missing would let a seat be sold twice, so `TermFilterLog` is built on one statement that cannot go stale: *the hashes up to this mark cover the log through this chain head.*
A flush writes its mark before it ingests its files. A start believes the file only if it has a mark for the very head at which the index ends, and each checksum covers the one before.
In every other case the filter is rebuilt from the files as before, and saved on the way. So a power loss, a rollback, an earlier release, a copy, an import and a restore need no code of their own.

`SavedTagFilterTest` changes and cuts the file at every byte, takes a whole flush out, and offers an older file, a newer one, another history's and one for a filter of another size.
It caught each of six bugs that were planted by hand.

The procedure was the first one: `torture --connect --rate 40000`, all three voters killed after 5 million events, and their page caches dropped. The nodes had the ahead-of-time cache.
Four cores means four of a machine's eight, so the tunnels had the others. One run a row, in thousands of events a second, of 41 offered. Seconds count from the kill.

| Cores | Build | Filter | Leader | At 10 s | At 20 s | At 30 s | At 40 s | At 50 s | Back at its rate |
|---|---|---|---|--:|--:|--:|--:|--:|---|
| 4 | Before | Rebuilt | C | 2 | 2 | 7 | 12 | 14 | Not when the load ended, at 57 s |
| 4 | Before | Rebuilt before serving | B | 0 | 17 | 30 | 40 | 40 | 40 s |
| 4 | About `db1e8df3` | Saved | B | 6 | 18 | 24 | 42 | 42 | 36 s |
| 4 | The same | Saved | A | 3 | 5 | 7 | 16 | 30 | 56 s |
| 8 | Before | Rebuilt | | 13 | 30 | 41 | 41 | 42 | 22 s |
| 8 | About `db1e8df3` | Saved | | 16 | 33 | 41 | 41 | 41 | 22 s |
| 4 | `b6d0de9b` | Rebuilt, as its file was deleted | B | 30 | 42 | 42 | 41 | 42 | 16 s |
| 4 | `b6d0de9b` | Saved | B | 18 | 52 | 42 | 42 | 42 | 14 s |

The histories of the fourth and the last run were judged, and broke no promise. The others were not judged. Four fault runs of four minutes, with kills, power losses, and rolled-back, wiped and full disks, broke none either (seeds 709 to 712).
Under `bench onsale --connect --rate 30000`, the build before on 8 cores was at its rate after 10 s, and had worked off its backlog after 18.

*Wrong guess.* We took the filter for the cause, and the first three rows seemed to bear that out. But they differ in their leader's machine too, and the fourth shows how much that or chance can do.
In the two pairs that compare best, on 8 cores and in the last two rows, **saving the filter made no difference.** The large step came with `b6d0de9b`, in which, among other changes, the client no longer takes
a short slowdown for an overload. We did not isolate that, and the machines' hosts may also have been quieter.

What is left in favour of the file is that rebuilding takes 2 s of a core for each million events, so minutes on a log ten times as long. No restart of such a log was measured.
Without a measured gain it does not earn a place where a mistake would sell a seat twice, although 2,150 fuzzed starts found none. [The code and its tests](paths/saved-tag-filter) are kept.

## What is left

- A restarted cluster is not fast within a second. The nodes are ready 4 to 10 s after the kill, and then the rate climbs for 10 s or more. In the third run above, ten seconds after the kill, the compiler had a whole core on every node.
  Followers spent 0.8 cores on HTTP, which is a part of this load and little of what `kestrel train` rehearses.
- The cache of tails starts empty, so each tag that has a past costs one look-up.
- Every start rebuilds the filter of tags, at 2 s of a core for each million events. What that costs on a long log has not been measured apart from the cold disk.
- On full cores every runnable thread gets the same share, and the threads that accept and refuse outnumber those that serve. Followers forward all that they are given, and the leader refuses it.
