# Pools and picks

**The problem.** "The best four together" brought the retry storm back. Every server wants the same seats, so from 400 servers a sale took 16 to 24 attempts, and 1,000
sales took 10 to 33 s. The store has to choose. It must do so without a second judge, and its "none fits" must be as true as any other Declined.

## The design

    client ─> front ─> second index ─> serial step ─┬─ key used, condition broken, or no tags to be had: the verdict
                                          ^         └─ a choice ─> ordinary append ─> leader's front ─> witness ─┐
                                          └───────────────────────────────────────────────────────────────────────┘

| Part | Rule |
|---|---|
| `FlatPick` | A request with a pick travels the quick way like any append, with findings on its key and condition. The sequencer can only decline it. |
| `Chooser` | It runs in the serial step, and is shown each accepted event. So it has the balances of the pools in use, under every rule on their tags, exactly at the tip. |
| `PoolsInUse` | Loads a pool off that thread. The chooser starts to count at the end of a batch, and the leader's index and another voter's count up to there. |
| `DigestPoll` | Compares the two, the pool's own bytes and its rules included. `Poll` decides, as for findings, so a dissenter is audited. |
| `PickAttempt` | The ordinary append that a choice makes. The request stays unjudged meanwhile, so it can still be Refused, and takes the attempt's verdict. |
| `PickLines` | Picks wait here while a pool loads, or while rivals have chosen all that fits. |

Of the storm's 50,000 buyers about 5,700 get seats. Only those go round twice. The others cost what a Declined under a rule does.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where does the chooser run? | On a thread of its own, following the applied log; in the serial step | The serial step. A closed key's position must be the tip, since indexes compare closed keys by it. So "none fits" must hold there, and only that thread knows the tip. |
| How does a loaded pool catch up? | From the window; by counting from before the load | By counting. The window keeps a second at most, a cold pool can take longer, and 200,000 probes of it would stall commits. |
| What do two indexes agree on? | The tags of each "none fits"; the pool, once | The pool, once for each load. After that no index is read. |
| A second rule on a seat | Learn of it from each failed attempt; keep balances under all rules | All rules. A rule that closes a balcony of 2,000 seats would have cost 2,000 round trips, and what was learnt could be stale at the answer. |
| Finding the first run | A bitmap with a cursor for each length; a segment tree over it | The tree. A return resets cursors, and a hall of single seats then makes each search a scan. |
| Storing a pool | Pages over several batches, as first outlined; one batch | One batch, of at most 8 MiB, like the largest append. No leader has to clean up after another. |
| A resend's content | A digest of the request; the pools and the picked tags | Those. The resend is expanded again and compared as any other, so no hash is trusted, and none outlives an erasure. |
| Choosing again if a better seat comes back meanwhile | | No. Each rival that fails would send all later ones round again. The run was the first when it was chosen. |

## Measurements

`bench storm` at a fifth of its size: 10,000 buyers and 4,000 seats, with three voters and the load on four cores of a busy machine. One run each, so these are
no benchmark results. The cores were full in each, and every audit passed.

| | All answered, s | Bystanders' p99, times as long | Median wait for a sale, ms |
|---|--:|--:|--:|
| `--rules`, for comparison | 0.77 | 6.2 | 243 |
| `--pick`, as first built | 1.15 | 38 | 905 |
| `--pick`, with the crowd held back by its pool, and picks in the JVM's training | about 0.96 | 5.3 | 329 |

The last two changes were not timed apart. Neither was the cost to appends without a pick: while no pool is in use it is a few tests for null.

## What went wrong

- **The first storm left the crowd unchecked.** Fronts and clients hold a crowd back by its hot tag, and a pick has none. So all picks waited at the leader, with the
  pool's own loading behind them. The first pool of a pick now counts as such a tag.
- **The simulation passed with the second index switched off for pools.** Five other planted bugs failed it. Its wrong index loses tags, which makes a seat look free, and the
  judge then catches that. A test now has a lost tag look taken.
- **The fault run resent an old pick inside a group,** and called the refusal untrue. That was the load's mistake. With the same seed it then broke no promise.
- **The outline had the request's digest, and pages that span batches.** Neither was needed.

## What is left

- The first picks after a change of leader, of the pool or of a rule on it wait for the load. On a cold index that is a read for each tag that has events.
- Any token that may pick can have pools loaded, also ones that do not exist. Sixteen load at once, and tokens take turns.
- A pool that rests on one index is loaded again every five seconds. The status does not count that among its unconfirmed appends.
- An export has pools as sealed rows, not in words, and no call lists the pools.
- While any pool is in use, the serial step probes a table once for each tag that commits. Once any pool has been set, a resend reads its whole batch, as it does in a log with follow-ups.
