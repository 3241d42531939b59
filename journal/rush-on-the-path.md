# What a rush costs the append path

**The problem.** On the aged log the machine is full before the crowd comes. The leader's `queue` then had a p99 of 83 ms, and `replicate` took far longer than its sync and round trip: 36 ms
against 6.4 on five voters. **The changes below remove two stalls and some waiting, but only about 2 µs of an append's work. The targets for cores, bytes, the median and the leader's 17 µs stay missed.**

Three voters and the load shared five cores of a busy virtual machine (Xeon, Linux 7.3), at 18,000 to 29,000 appends a second. Its speed drifts by a fifth within minutes. So, unless a row says otherwise,
a throwaway build switched between old and new within one run, and the figures are medians. None is a benchmark result.

## The roofline

| The leader, µs an append | At least | At full size, `2903aa6a` | Where the least comes from |
|---|--:|--:|---|
| Receiving a bundle | 0.5 | 2.5 | Estimated: two copies and a checksum of 700 bytes |
| Laying out, and the look-up | 2 | 11.7 | Estimated: about 25 lines of memory at 200 ns, five at a time, and the hashes |
| The serial step | 0.6 | 3.1 | [`Refusals.java`](paths/rush-on-the-path/Refusals.java), with all in the processor's cache |
| Compressing, reading that back, hashing | 3.4 | 6.5 | [`Levels.java`](paths/rush-on-the-path/Levels.java): 4.3 and 1.5 ns a byte, for about 520 bytes |
| Adding to the index | 1 | 2 | Estimated |
| **The path** | **7.5** | **26** | |
| Flushes, merges, upkeep, answers, the log and the rest | | 22 | |

The excess is flat. Code that another thread has just used, or that last ran a millisecond ago, meets cold caches, and no method has over a tenth of the look-up's time. The leader allocates 8,000 bytes an
append and a follower 6,400. The largest parts are the bundle's frame, each append's copy of its bytes, and a follower's plain blocks, with a tenth of their node each.

An append meets about 22 wake-ups between its front's queue and its answer: [thirteen in `replicate`](replicate-stage.md), and the front's loop, its pool, the leader's reader, its pool, the serial step,
the verdicts, the front's reader, its event loop and sometimes the index. Each cost 15 to 30 µs of processor time here, for a whole bundle or batch, and 0.2 to 0.5 ms of waiting.

## What changed

| Change | Why | Its own gain | Its cost |
|---|---|---|---|
| **Closed keys are in the window's chains** | A refusal with a caller's key closes that key. Their map decoded a name for each probe, and its filter of 4,096 places was soon full, so every append paid. | 160,000 appends, a quarter of them refused, take the serial step alone 95 ms, not 195. In a profile of each build, a crowd of 7,500 took it 73 ms, not 178. | None |
| **The proposer waits for no helper** | It waited on the lock of a part whose helper had lost its core, and all later batches waited behind it. Under a backlog the helpers also began only then. | In an overload with 2,000 bytes of data, `replicate` took 17 ms, not 27, and `upstream` 27, not 39. | A part may be packed twice: 27.7 µs an append against 27.2 |
| **Short time slices for the path's own threads** | Only JRaft's threads and the peers' readers had them. | A front's `resolve` and `upstream` took 6.0 ms, not 7.5. On emptier cores it was 4.2, not 4.4. Slices were set from outside, for the compressing helpers too. | Reads 0.84 ms against 0.81 |
| **A bundle's names are loaded together** (`LookAhead`) | Each look-up waited for one line of memory after another. | The leader's look-up on the aged log: 12 to 20% less, in each of seven spans of 10 s, for bundles of 32 or more, which is about 1 µs. A front does the same. | Bundles under eight gained nothing, and do without. |
| The leader keeps full batches until it applies them | It unpacked and hashed again those over 512 KiB, which only a backlog makes. That began with `995b1a77`. | Not timed. It was 0.1 to 0.2 cores in profiles of backlogs, ahead of their answers. | At most a thirty-second of the heap |
| A witnessed bundle is written and read in place | Generated code copied it three times. | Not timed. Those copies were 6.5% of the leader's bytes and 2% of a follower's. | None |

## What did not pay

| Tried | Result |
|---|---|
| [Searching the packed counts of a bundle's tags in step](paths/rush-on-the-path/packed-counts.patch) | Under 2% of a look-up, though those searches are 45% of it |
| [A shortage in the training](paths/rush-on-the-path/shortage.patch) | The code that declines had a profile already, and cost the same in the first crowd. |
| A witness for warm appends on the aged log | The leader's checks fell from 11.6 to 5.9 µs, and each of two followers' rose from 9 to 15. With five voters it could spare a full leader a tenth, but after the loss of a zone the fronts are full too. |
| Gathering a batch for as many milliseconds as batches are in flight | No change in processor time. Seldom are more than two in flight. |
| A front that hands only full bundles to the pool | `resolve` 1.0 ms, not 1.35. But its thread was a sixth busy, and at full size would be half. Short slices make the hand-over cheap. |
| Short slices for the fair pools, which read the disk | On the aged log a front's `resolve` had a p99 of 8.7 and 17 ms, against 11 and 19, but `upstream` 28 and 49, against 20 and 34. |
| Slices of 0.1 ms | `upstream` 5.5 ms, against 3.8 |
| zstd's levels −1 and −3 | 15 and 28% less time to compress, for a log that is 38 and 43% larger |
| Blocks of 24 KiB | A tenth less time and 8% fewer bytes, but one old event costs half as much again to read. Not built. |
| The parallel collector with the usual inlining, on one follower; longer prefetches for allocation | At most a tenth of Java's time, and no more than the two followers differed anyway |
| Fronts that compress their own blocks | Not built. One loser in a block means packing it again, or a format with holes. |

## Wrong guesses

- **That the first refusals run in the interpreter.** A node starts with plainly compiled code for all that was trained, and the optimising compiler follows once a method has been called often. The leader
  threw compiled code away at seven places in a crowd, and a follower at two.
- **That a look-up is nearly all waiting for memory.** With every line loaded beforehand, five sixths of its time were left.
