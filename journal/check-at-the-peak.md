# An independent check at the peak, on separate machines

## The question

Do the promises hold at 120,000 appends a second, on five voters in three zones, while processes are killed and paused,
links are cut and machines lose power? And how soon do commits resume? One machine cannot say: five voters and this
load do not fit on its cores, and its fault check runs at a few thousand events a second.

## The answer

Three runs acknowledged 73.7 million appends. **None was lost, and no answer was wrong.** Beside a healthy majority,
commits paused for 0.74 s at most. Three things went badly, and none is fixed:

1. **Late answers.** In run 3, as commits resumed after three voters had lost power, 23 appends and 26 reads were
   answered over a second past their deadline of 2 s. The worst append took 4.0 s. The fault check calls that SLOW
   (`P41`, from promise 7). All went to n1, and the appends on one gRPC stream, whose answers came in clumps. Appends over
   HTTP to n1 kept within that second. We guess that the stream was not read under overload, and that a deadline counts
   from the reading. That is not confirmed.
2. **An outage of a majority costs far more than its length.** Commits stayed under the full rate for 5 to 34 s after
   they had resumed, and buyers' p99 reached 29 s. Over the three runs 4.2 million calls got no final answer. Of those,
   2.4 million were refused by the client as an overload, and the driver did not send 1.8 million. One sample just after a
   restart showed the compilers taking up to 1.2 cores of a voter.
3. **A slow leader keeps its office.** Run 1 began with n1 as leader, whose host took about 40% of its time. It committed
   about 75,000 a second, with a p99 of over 10 s, until it was killed. Its successor did 140,000.

## How it was run

Twelve virtual machines of 8 cores: voters in zones `a,a,b,b,c`, two for the load in each zone, and one that judged.
Zones were 2 ms apart, there and back. Traffic went through tunnels, and the hosts took 28% of n1's processor time
overall, and 12% of n3's. The nodes had default settings and the ahead-of-time cache, and no TLS. Each run began with an
empty log, warmed up for 30 s, and went on for 200 or 205, which nearly filled a disk of 8 GiB.

Two loads ran at once. [The code](paths/check-at-the-peak) is kept, because `bench` does not take `--hosts` with `--connect`.

- **The on-sale** of the benchmark: 400 servers, 404 subscribers, and three crowds of 50,000 a run, most of them timed to
  meet a fault. Its ledger has each call's last answer, not the client's attempts. `peak.patch` makes its audit count
  the other load's events instead of rejecting them, and adds the check on the order of commits.
- **[The fault check's load](../lab/blackbox/README.md),** at about 320 calls a second, through every voter over HTTP and
  gRPC. It records every attempt. No partition cut it off, except from the leader that went silent in run 2. Its checker
  was unchanged, and was given the times of the faults.

| Promise | For the whole on-sale | Only for the light load |
|---|---|---|
| 1 | Each acknowledged event is at its position on all five voters, by a 32-bit fingerprint. | |
| 2 | The rules for seats, fans and codes hold at every prefix. | Each clause, limit and changing rule holds at its commit. Groups stay in sequence. |
| 3 | Each refusal of a buyer was true at its position. A step with no rival got no Conflict or Declined. | Each Conflict and Declined was true as given. |
| 4 | Nothing else is in the log. An Unknown append is there whole and once, or not at all. | Racing, reused, abandoned and closed keys; each Refused attempt |
| 5 | No gaps, one head, and every subscriber saw exactly the log. All voters report one hash. | Timestamps, and subscribers that change nodes |
| 6 | No refusal, and no commit of an order, lies before what its machine had seen acknowledged. | The content and freshness of every read |
| 7 | | A minority judges nothing and gives no fresh read. Deadlines. |
| 8 | | A restarted voter has caught up before it answers. |
| 12 | New commits, counted every 10 ms on each machine. Clocks differed by up to 81 ms. | |

A power loss killed the processes and dropped what was not synced. A file that was written all the time and never
synced lost its lines each time. It kept the machine's memory, so "no seal" means that the seal was removed by hand.
Three voters, or a zone's two, were first frozen together and then lost power in turn. Leadership was handed to the
victim at least 5 s before each fault of a leader, and the record shows that it led.

## The runs

| | 1 | 2 | 3 |
|---|--:|--:|--:|
| Build | `a630542c` | `a630542c` | `71d7ab40` |
| Seed | 410801 | 410802 | 410803 |
| Commits a second after the warm-up, outages included | 116,365 | 105,416 | 106,096 |
| Appends acknowledged | 25,480,941 | 24,090,001 | 24,107,039 |
| Of those, as duplicates | 21,215 | 20,887 | 11,096 |
| Buyers' refusals checked | 1,347,259 | 2,214,711 | 2,244,527 |
| Calls with no final answer | 693,860 | 1,887,788 | 1,665,526 |
| Of those, Unknown | 16 | 13,927 | 50 |
| Events acknowledged | 42,372,452 | 38,918,529 | 39,631,820 |
| Events of Unknown appends in the log | 8 | 4,433 | 33 |
| Events of the light load | 41,089 | 40,501 | 38,252 |
| The head, which is the sum of those three | 42,413,549 | 38,963,463 | 39,670,105 |
| Calls of the light load | 73,044 | 77,483 | 73,010 |
| The audit | Passed | Passed | Passed |
| The fault check | Passed | Passed | No violation, but **SLOW** |

Each run's crowds bought exactly 30,000 tickets with their three codes. No node stopped by itself or logged an error.

| Run | Fault | Longest time with no commit, s | Else |
|---|---|--:|---|
| 1 | The leader is killed | 0.02 | 0.13 for the light load. The rate was only 60,000 just before. n1 was ready 37 s after its start. |
| 1 | The leader is paused for 5 s | 0.64 | |
| 1 | The leader's zone is cut off for 7 s, with its servers | 0.65 | Those servers waited for the 7 s. |
| 1 | The leader is cut from the voters for 6 s | 0.62 | |
| 1 | It cannot send to them | 0.67 | |
| 1 | It cannot hear them | 0.74 | |
| 1 | Three are paused | 3.5 | Commits resumed 0.1 s after they woke. The backlog outlasted the run's last 20 s. |
| 2 | The leader loses power, and keeps its seal | 0.64 | 0.84 for the light load. Ready after 5 s. |
| 2 | It goes silent and loses power; no seal | 0.61 | Ready after 5 s |
| 2 | Two are cut off for 3 s, then the other three lose power; no seals | 10.1 | Commits resumed 4.5 s after the start, and reached the full rate 5 s later. |
| 2 | All lose power, with that backlog not yet gone; no seals | 10.1 | 7 s, and 34 s. The backlog outlasted the run's last 50 s. |
| 3 | All lose power, and keep their seals | 8.7 | 5.5 s, and 8 s |
| 3 | The leader's zone loses power; no seals | 0.65 | Ready after 6 and 10 s |
| 3 | The leader is killed | 0.01 | 0.12 for the light load. Answers already on their way can hide so short a gap. |
| 3 | Two are cut off for 3 s, then the other three lose power. One returns with its seal, the others 15 s later. | 8.9 | 4.7 s, and 17 s. The late answers were here. |

Both times that three lost power, a restarted voter was elected, was not ready for appends, and handed over 2 s later.

In the last 15 s of run 3, commits fell to 70,000 a second and below, while true refusals rose to 100,000. The driver
does not repeat a release that got no answer, so it had probably run out of free seats. That also lowers the rates
after the later outages.

Before these there were two rehearsals on one machine, at 600 a second on `cd3adc9b`. In the first the driver had not
compiled. In the second one stray event was appended by hand, and the audit failed on each voter for just that event.
No run was repeated.

## What was not checked

- Any build after `71d7ab40`. A fourth run was planned for one, but the third's audit took over eight minutes.
- The on-sale's single attempts and reads, except through what they led to.
- `kestrel verify`. It was broken off after 45 s in run 1, and not tried again.
- Promises 9, 11, 13 and 14; old, empty or damaged disks, and torn blocks; vouching.
- A long log, the on-sale with `--rules`, TLS and tokens, read replicas, the archive, amounts, deadlines (`notAfter`),
  follow-ups and consumers.

The records were judged where they were made, and are not kept.
