# A restart under load: the collapse that lasted

**Problem.** Three voters, each on a 4-core virtual machine, took 38,000 appends a second from `torture --connect --rate 40000` on a fourth machine.
After 4.7 million appends all three were killed, and their page caches dropped. From then on they committed 1,000 to 4,700 a second, for the 170 s
that were left. An earlier run had fallen to under 700. No promise was broken, and the excess was refused, but the cluster did not come back.

## The cause

Three things met. The figures are the leader's, from async-profiler, `/proc/PID/task/*/schedstat` and the node's metrics.

1. **After a start nearly every append needs the index's files.** The filter of tags is not loaded, so even a seat that was never sold is looked up. Such an append
   leaves its event loop for the resolve pool, which has two threads on four cores. The filter was still loading 90 s after the start, since it rested for 20 ms after every 4,096 tags.
2. **The pool paid for the overload that it was shedding.** A refused caller tries again, mostly through a follower, and the three nodes refused about 30,000 appends a second.
   The pool's own two threads made each of those refusals, with a stack trace. A forwarded append passed the pool twice, and tried memory in between. That try ended with an exception,
   which a `ScopedValue` throws again through the JVM's log of events, under one lock for the whole process.
3. **The compiler took what was left.** It had 0.5 to 1.2 cores on every node, even two minutes after the start. With so many threads runnable, the pool got 0.24 cores.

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
| On 8 cores or fewer a node's compiler inlines less | It had [shown a gain on few cores before](warm-up.md), and none on 32. The compiler was nearly idle after 55 s. |

## Measurements

The same cluster and load, restarted in the same way, one run a row, in thousands of appends a second. The log grew from 5 million events to about 10, so later runs had more to load.
The machines' traffic passes through tunnels that take about a core of the leader, and their host took up to a tenth of their time.

| Order | Build | First 30 s | Next 30 s | Next 40 s |
|---|---|--:|--:|--:|
| 1 | Before | 2.3 | 3.1 | 1.7 |
| 2 | The first four changes | 1.8 | 2.0 | 4.5 |
| 5 | Less inlining alone | 3.0 | 3.4 | 8.4 |
| 3 | **All five** | 6.4 | 15.2 | 16.0 |
| 4 | All five, and six threads in each pool (not kept) | 8.6 | 16.8 | 14.7 |

The first four changes were measured only together. They show no gain while the compiler fills the machine, and less inlining alone leaves the pool as the limit.

## What is left

- A restarted cluster still needs a minute or more to regain its rate. The filter of tags is rebuilt from every tag in the files, and the cache of tails starts empty.
  Each flush could store the hashes of its tags, which would load far faster. That was not built: a hash that is missing would let a seat be sold twice, so it needs its own tests.
- Followers forward all that they are given, and the leader refuses it.
- None of these nodes had the cache that `kestrel train` makes.
