# The append path, rebuilt around bundles

**The problem.** The leader resolved every append again on its socket's reader, and gave each its own charge, deadline and place in a queue. On a long log it read each cold tag
after the front had, and made all those second reads. Its own clients took another way, with a question each. Nothing held a front back, so a backlog stood at the leader,
where findings went stale and bundles were taken apart: each append grew dearer, and an overload ended in collapse.

## The design

    client ─> FrontQueue ─> Front: look up ─────────────────> Uplink ─bundle─> Intake ─> SecondIndex ─> CommitLoop
                          └─ cold: Witness ─its notes─┘                      the leader's own front ─┘

| Part | Rule |
|---|---|
| `Front` | Every node has one, the leader too. It takes a bundle from its `FrontQueue` while its `BundleWindow` has room, and looks it up as of one head. |
| `FrontQueue` | The excess waits here, unresolved, with clients in rotation. `LoadShedder` judges the waits, as it does in the pools. |
| The disk's window | A front has about 1,500 cold appends under way. Further ones wait in a queue of their own, so that a busy disk is not given up on and read for twice. |
| `BundleLookUp` | The one look-up of a front, a witness and the leader: from memory, then cold pages in batches, then the pool, for 250 ms in all. |
| `Witnesses` | A front asks one other voter about the appends for which it needs its disk, while it reads. The leader's own front asks about all. |
| `SecondIndex` | The leader takes the front's counts without a look-up if a witness's note agrees. Otherwise its own index is the second. |
| `Arrival` | A bundle on the leader: one charge for each token, one deadline in the sweep, one reply. An append that must wait longer leaves it, with a charge of its own. |
| `Resolver` | Whatever is large, costly, a resend, stale or disputed is counted alone in the fair pool, and the voters are polled. The table of who may go on with one index lives only there. |
| `AppendState` | One sealed state with checked transitions. `Judged` follows only `Agreed`. |

The quick way only ever says "two indexes agree". It has no verdicts of its own, and the serial step judges its appends with the same `Sequencer.admit`. So it carries
rules, sums, groups, follow-ups, receipts and ordered appends, and no check exists twice.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Who hears the witness? | The leader, which joins its note to the bundle by an id; or the front, which sends it along | The front. It costs one more hop, under the time of a disk's read. But the leader holds nothing that waits for a second message, has no ids to match, and the front learns each witness's speed. The leader still compares. |
| What does a note say? | The counts; or their digest | The digest that polls use. It covers the rules, so it tells a wrong index from a rule that has just changed. It also covers which event breaks a clause, which a review found resting on one index. A checksum of the append's keys, names and numbers ties it to that append and position. |
| Which witness? | A fixed neighbour; the one that answers first | The least product of its recent wait and its open calls. The leader counts as three times as slow. One that is late is not waited for, and soon not asked. |
| A serial step of its own for plain appends, as the prototype had | | No. It saved 0.6 µs, and was a second judge. |
| Where does a front resolve? | On each event loop, as before; on its own thread | Its own for a few appends, and the pool for 32 or more. On the loops, the excess would be resolved before it waits. |
| When does a bundle leave the window? | At its last answer; at the first reply | The first reply, which the leader sends even if it is empty once all that are left wait for something else. Otherwise held conflicts would fill the window. |
| A new encoding of bundles | | No. A bundle with notes wraps the old one in a protobuf message, so `e82adefd` needs no adapter. It is asked for no notes, sent none, and given no window. |

## Measurements

Three voters on two cores each of a busy machine, with real syncs. The followers make the on-sale's appends themselves, with no clients, as in the prototype. These are
processor times, without the compiler and the load, and no benchmark results. One run of each build, in segments of 7 or 8 seconds.

| Offered a second | Build | Committed a second | Leader, µs an append | Follower | Median wait, ms |
|---|---|--:|--:|--:|--:|
| 40,000 | `183d7106` | 40,000 | 35.5 | 15.9 | 3 |
| | Bundles | 40,000 | 33.1 | 19.2 | 3 |
| | Bundles, a witness for every append | 40,000 | 34.4 | 26.9 | 5 |
| 200,000 | `183d7106` | 53,000 and 60,000 | 33.8 and 32.1 | 15.8 and 13.1 | Over 1,000 |
| | Bundles | 97,000 and 71,000 | 19.0 and 26.2 | 12.5 and 15.6 | 188 and 215 |
| | Bundles, a witness for every append | 77,000 | 23.4 | 18.9 | 225 |

The index's flushes move each figure by up to 3 µs from one segment to the next: the old follower's 15.9 had none. In the overload the old leader spent 8 µs on its
sockets' readers, 4 in the fair pool and 1 on deadlines. The new one spends 4 to 7 on the pool and 1 on the readers.

**A witness for warm appends does not pay.** It took the leader's pool from 5.5 to 4.5 µs, since unpacking, adopting and the checksum cost nearly what a look-up in memory
does. It cost each follower 6 to 7 µs, and a round trip. So a follower asks for one only when it has to read its disk. On machines of their own, a leader that is full while
its followers idle would gain about a twentieth; that is not built.

Of the pool's time, a quarter lays the appends out, and half is the look-up, mostly cache misses in the memtable and the filter of keys. Of the serial step's 2.5 µs, 22% was
the batch's hash, which the proposer now computes, and 10% the window's checksums, which now go eight bytes at a time. Neither was timed again by itself.

At full size on the aged log, two runs each on a quiet machine: the commit before bundles had a worst p99 of 2,621 ms in one run, and left 1,612 calls unanswered in the other. With bundles it
was 1,245 and 698 ms, with all answered. Offered 250,000 a second on a short log, they committed 131,000 and 166,000. These runs predate the front's mends below.

On an empty log, with the other changes of the same days and each build's own client, the on-sale's worst p99 went from 90 and 464 ms to 79 and 42. The older runs lost more time to the host.
The leader went from 7.2 cores to 4.5, partly since clients now spare it. Offered 500,000 a second, 0.78 of the best rate committed, against 0.65, and every call had an answer or a time to retry.
The load itself took 12 cores there.

**Batches.** A batch ended at 2 MiB of weight, which is about 770 of the on-sale's appends and a quarter of that in bytes. By arithmetic, eight in flight then carry 250,000 a second only while a
commit takes under 25 ms. It may now have twice the weight, and still 2 MiB of bytes. That was not timed.

## What went wrong

- **The witness got whole appends.** On a narrow link the leader's questions held up its entries, and it lost its term. Polls had always left the data out.
- **Only the leader had a window.** The first measurement of the aged log showed that a full disk ends in the same collapse: every look-up is given up, and made again elsewhere.
- **A slow witness was tried again by letting its score fade.** With little traffic every other append would then have waited for the voter in another region. Now it is asked beside the best.
- **A front sent one call of 64 KiB for each bundle that it resolved,** which could be three times that. At the full rate on the aged log, resolved appends waited 100 ms to leave, outside every
  window. Its one thread was also 89% busy, at 10 µs an append where a short log takes 3. Now the pool resolves a busy front's bundles, and whoever resolves one sends all of it.
- **Stale appends could not be shed.** One that the serial step sent back counted as begun in the fair pool, though it had never been there. The fault run's nodes keep a window of 64 names, so
  most go stale. Five of them on six busy cores, with one seed and one run each, answered Unknown 25,352 times, against 3,256 before the rebuild. Since the mend it is 3,834. No test asserts this.

## What is left

- With so tiny a window an append is resolved in its bundle and then again alone. In that run 17,606 committed, against 21,135 before the rebuild.
- The leader unpacks every append, indexes it and compresses it. Fronts that compress their own blocks would save it about 3 µs.
- A leader cannot ask its fronts for witnesses. If its caches are cold where theirs are warm, it makes those reads itself, outside any window.
- `OrderGate` remembers at least 16,384 appends, which is 65 ms at 250,000 a second. A successor that waits longer at its front is held for 250 ms, refused and sent again.
- One client can fill its front's window. Others pass it in the queue, but not at the leader.
- A front learns that its disk is sick from a look-up of over 200 ms, and none waits longer than half of its caller's time. If all timeouts are under 400 ms, the cold appends beyond the disk's window are shed, and not left to the leader.
