# Two clusters on eight cores

**Problem.** Two fault runs at once on 8 cores broke `HEALS_BY_ITSELF`, `MAJORITY_CARRIES_ON` and `ANSWERED_IN_TIME`. Some 100 threads are runnable,
so each gets a fifteenth of a core. The nodes of such a run have one compiler, two threads to resolve appends, and a window of 64 names.

**Nothing committed through a follower.** A scratch build gave each place that refuses a reason of its own. Nearly all refusals came from the leader's resolve pool.
The nodes had healed; the probe was one of the nine in ten that were refused. A leader's commit loop waited for room in its window for two thirds
of the time, so it can commit only about 200 appends a second, whoever asks. What was left to mend was waste, and who gets those 200.

| Change | Why |
|---|---|
| The commit loop's queue is bounded by the window too | It held 400 appends for a window that takes about ten. They went stale, and were resolved again and again. |
| The commit loop brings stale findings up to date itself, from memory, for 64 appends a round | It saves two hand-overs of milliseconds each |
| Work that has begun goes ahead of other clients too | A forwarded append waited two rounds of the pool |
| Work is refused after half of its time, or an eighth in an overload | HTTP connections are all modest, so their queue stood: a round of the pool took 0.9 s. Now it takes 0.3 s. This replaces serving the newest first. |
| A connection's turn is four appends | A gRPC connection offers a hundred a second and got one a round. Two a turn was tried too. |
| Deadlines are swept, and threads watched for the disk, less often when that is costly or finds nothing | The sweeps of ten nodes went from 0.28 cores to 0.12 |

The price is that an overload can now refuse a client that asks little, if a round of the pool takes an eighth of its timeout.

**Thousands of late answers were the run's own.** They came on every route at once, up to 20 s late, even for calls that were never sent. After a restart the run's
queue for TLS handshakes gives up after 6 s, and as far as the histories show the JDK's handshakes then took all its carrier threads. It now uses BoringSSL. Under a light load it also
switches its optimising compiler off, which took 0.6 to 0.9 of the 8 cores, and a node reads its hardware's controls more cheaply. No limit, rate, pause or seed has changed.
Nor does it offer less: in the eight passing runs of the last two builds it started 95 to 99% of the errands that were due and held none back, against 52 to 73% in the four
runs of the first row. The final store was not run with the earlier harness, so the passes belong to both changes together.

**Wrong guesses.** Forwarded appends do not count as one client. Changes of leader were a symptom: the runs that did not heal mostly had one leader throughout.
Time slices of 0.1 ms (`sched_setattr`) for the threads of the commit path moved two clusters from 321 and 325 events a second to 370 and 269.

**What is left.** The leader's own appends pass the pool when memory suffices, so they get more than forwarded ones.
The turns' thread ticks every millisecond while any tag is hot, which took up to 0.3 cores here.

## Every run

Each row adds to the one before. A run that was stopped to free its machine has no verdict. The machines differ in speed, and a run has its machine
to itself once its partner has failed. "Heals" is `HEALS_BY_ITSELF`; most such runs also left calls unsettled.

| Build | 532271250 | 774207037 | 314124777 | 778909999 |
|---|---|---|---|---|
| `9d0c43d4`, under a profiler | heals | heals | heals | heals |
| The same, unprofiled, and the run with one compiler | 547 late, heals, majority | passed | | |
| A refusal costs no turn; rarer timers | 3,812 late, majority | heals | heals | heals |
| The commit loop's queue; begun work first; half of the time | stopped, with late answers | stopped | heals | heals |
| BoringSSL in the run | 1 late, heals | passed | | |
| Four appends a turn | | | heals; stopped | stopped twice |
| One a turn, and an eighth of the time | 42 late, heals; stopped | stopped twice | stopped twice | stopped twice |
| Two a turn, and the run with one compiler | 4 late, heals | stopped | passed | heals |
| Four a turn | passed | passed | passed | passed |
| `81ed29e5` | passed | passed | passed | passed |

Seed 597682753 (`v2`, two minutes, alone on 8 cores), which had broken `MAJORITY_CARRIES_ON`, passed on `81ed29e5`.

## The pair fails again

**Problem.** On `84173cb4`, seed 314124777 broke `HEALS_BY_ITSELF` and `EVERY_CALL_SETTLES` beside 778909999. For 76 s no probe through one follower committed.
When we repeated the pair and it failed, only 1 to 20% of the direct gRPC calls got a final answer, at the leader too, and a refusal took 1.3 s at the median,
probably since the run's two client threads were starved as well. The probes go one at a time, so two minutes hold too few of them for every node to have a success.

| Option | Result |
|---|---|
| **Whole batches.** A batch that has begun may grow to 64 KiB even if that overfills the window. | All fourteen runs healed, against nine of ten before. The longest wait of a run was 33 to 94 s, against 30 to 123 s. The mean rate was 257 appends a second, against 239 in the nine earlier runs that have one. |
| Turns. While the pool sheds work and waits for room, the leader's own appends go through it too. | One pair of seven still failed, and together with whole batches it showed no further gain. It is only [a patch](paths/rationing/rationing.patch). |

Room in the window comes back only after a commit and a pass through the index, and a window of 64 names cut each batch off at about ten appends. The window still forgets
only what the index has, and no batch begins while it is full. A node of ordinary size has at least 16,384 names, so the change matters little there.
**The gain is modest and is not proved by so few runs:** the machines differ by more than the builds do, and change from one run to the next. Late answers remain possible.

*Wrong guesses.* That the leader's own appends crowd out forwarded ones: HTTP connections get far more than either. And that the new compiler threads made it worse: light nodes do not get those flags.
The run's new flags and the earlier giving way of a new leader were not tried alone. Only one of the three changes of leader in the failure was logged as a stall, nine seconds into its term, where the new rule does not apply.

Each cell has the verdict, the longest time from the end of a fault until the cluster was whole, and the appends a second until it was last whole. That time can include
a repair and a second wait, each with its own limit. Apart from `84173cb4`, all are `eac213b6` with the change named.

| Build | Machine | 314124777 | 778909999 |
|---|---|---|---|
| `84173cb4` | A | passed; 52 s; 200/s | passed; 78 s; 249/s |
| `84173cb4` | B | passed; 64 s; 235/s | passed; 53 s; 346/s |
| `84173cb4` | C | passed; 63 s; 195/s | passed; 85 s; 240/s |
| `84173cb4` | D | passed; 30 s; 247/s | passed; 41 s; 291/s |
| `84173cb4` | F | **3,851 late**; 75 s; 145/s | **heals**; 123 s |
| Turns | A | passed; 58 s; 161/s | passed; 73 s; 213/s |
| Turns | B | passed; 34 s; 275/s | passed; 74 s; 406/s |
| Turns | C | passed; 101 s; 161/s | passed; 87 s; 174/s |
| Turns | D | passed; 83 s; 174/s | passed; 55 s; 231/s |
| Turns | E | **33 late, majority**; 70 s; 172/s | **heals, unsettled**; 122 s |
| Turns | F | passed; 114 s; 175/s | passed; 113 s; 162/s |
| Turns, under a profiler | E | passed; 98 s; 158/s | passed; 179 s; 161/s |
| Whole batches | A | passed; 46 s; 230/s | passed; 67 s; 248/s |
| Whole batches | B | passed; 41 s; 274/s | **damage not reported**; 61 s; 342/s |
| Whole batches | C | passed; 37 s; 203/s | passed; 45 s; 262/s |
| Whole batches | D | passed; 38 s; 310/s | passed; 57 s; 388/s |
| Whole batches | D | passed; 40 s; 331/s | passed; 33 s; 298/s |
| Whole batches | E | passed; 72 s; 143/s | passed; 72 s; 198/s |
| Whole batches | F | passed; 73 s; 152/s | passed; 94 s; 219/s |
| Both | A | passed; 67 s; 159/s | passed; 63 s; 229/s |
| Both | B | passed; 26 s; 310/s | passed; 44 s; 303/s |
| Both | C | passed; 41 s; 214/s | passed; 46 s; 292/s |
| Both | E | **2 late**; 60 s; 163/s | **2 late**; 122 s; 173/s |
| Both | F | passed; 36 s; 174/s | **1 late**; 57 s; 226/s |

The damage that was not reported was another bug. A node repaired one entry of the same segment twice, a minute apart, and took the second report for a repetition.

## A restart on full cores

**Problem.** `torture --edition v2 --secure --rate 10000 --seed 965919537`, alone on 8 cores, broke `ANSWERED_IN_TIME`, and its verdicts said that threads had waited seconds for a core.
We sampled every thread's `schedstat` each second, logged safepoints and compilations, and profiled two of four runs.

Those waits were sums. About 60 threads were runnable, so each ran for a ninth of the time. There was no paging, next to no time was stolen, and no node paused for long.
Apart from the freeze, which is excused, nearly all late answers came 15 to 50 s after several nodes had restarted at once. Warm, the same machines carry this load, and answer
within a few hundred milliseconds of the deadline at worst. So the cause was cold code, and it stayed cold because the compilers got a ninth of a core for each thread too.

1. **Peers used the JDK's TLS.** Its AES-GCM is fast only where the optimising compiler has put the processor's instructions in. Until then it took 92 of 811 seconds of processor time in a run of repeated
   restarts, all of it on the way to a commit. That cluster committed 50 to 300 appends a second for a minute. Appends timed out and were sent again, which took more of the cores from the compiler.
2. **The quick compiler had one thread,** and several thousand methods to compile. Up to 62% of its time went on searching its own queue. Netty's HTTP decoder was first compiled 26 and 31 s after a start,
   and HTTP took two cores for 1,300 requests a second. Slow answers made the run open more connections, and handshakes were then about half of its own work.
3. **A node that was not ready decoded each request of a stream in order to refuse it.** In one run such nodes took over two seconds for that. A call that times out is Unknown, and is sent again until it settles,
   where half of the refused ones are dropped. So the backlog grew, and when commits resumed the run needed seconds to note its own answers.
4. **The run's own collector** stopped it for a tenth to a fifth of the time, since a goal of 10 ms had made the young generation small.

| Option | Result |
|---|---|
| **BoringSSL between peers** | The replacement of a voter across the restart took 30 to 35 s in four runs. It had taken 99 and 124 s in the two runs that we timed, the second under a profiler. One late answer was left. |
| **Four threads for the quick compiler, and eight of low priority for the optimising one** | The worst answer after that restart was 0.5 s past its deadline in the trial, on the fastest machine and with the run's larger young generation. The other trials had 0.6 to 7.3 s. Nodes with four cores or fewer each get this, on Linux. |
| A node that is not ready refuses without decoding, as it does in an overload | Two of four runs passed with it, and three of four without. That shows no gain, and the metrics lose those refusals, so it is only [a patch](paths/refuse-undecoded/refuse-undecoded.patch). |
| Six or nine compiler threads at the usual priority | Nodes healed sooner, but the optimising compilers took over two cores, and answers were 6.0 and 7.3 s late. |
| Not compiling the cache's methods at the start | It shortens the queue, but answers were still up to 5.2 s late, and a follower would not compile the leader's code. |
| Telling each node that it has three cores | Much worse: with three HTTP loops, answers were up to 27 s late. |
| TLS and much HTTP in the cache's training | No gain that we could see in three runs. It was not kept. |
| **A young generation of up to 2 GB for the run, and less inlining** | With that size its pauses took under a tenth of the time. Only its JVM's flags changed, and no limit, rate, pause, seed or check. |

*Wrong guesses.* That some thread really waited seconds at a stretch, and that fewer threads would therefore help. And that leaders gave way to each other by a fault of the rule:
with the new cipher a leader gave way for a stall at most once in each of twelve rounds.

**What is left. The seed still fails in some runs,** on the slower machines, 20 to 30 s after every node has restarted. The compiler's flags were measured only with three or four nodes on 8 cores, and also apply to a node that has four cores to itself. The run's own process is still as starved as the nodes
when 25,000 errands retry at once, and the check charges that wait to the store. Its HTTP callers open connections by the thousand when they have waited 6 s for their turn.
[Fault runs](fault-runs.md#seed-965919537-after-the-changes-for-cold-code) lists every run.
