# The failed fault runs, again

Some thirty fault runs had failed and were never shown to pass. These were repeated once each, with their own seeds and options. No build or test was pinned to their cores, but the machine's load
was 50 to 130, and its disk and hardware threads were shared. None lost an acknowledged append or let a rule slip.

## On `acd71a77`

| Run | Seed | Cores | Calls | Verdict | Cause |
|---|--:|--:|--:|---|---|
| S3x3 | 668812 | 1 of 4 | 47,209 | **Did not heal** | The restarted voter wrote no line in its 120 s. It starts on one thread, beside two loaded nodes and a busy loop. |
| S3x5 | 668812 | 1 of 4 | 56,443 | **Did not heal** | Taken to be the same. 104 threads were runnable on that core. |
| X2x5 | 668812 | 4, 97% busy | 83,408 | **Did not heal** | The voter was about a second short. Its start took over 20 s, and its disk stalled for up to nine seconds at a time. |
| XRx5 | 668812 | 4, 96% | 107,919 | **Did not heal**, 136 late | All were ready, but the restarted voters lagged, so the six never gave a fresh read within 500 ms together. |
| F7x5 | 668812 | 4, 97% | 213,195 | **Two wrong answers** | [A bug in `explain`](bugs/explanation-mixes-two-sets-of-rules.md), now fixed. It healed in time. |
| XFx3 | 80313 | 3, 96% | 160,997 | **298 late** | It healed in time. The worst answer came 5 s after the start, on full cores. |
| X3x3 | 80313 | 3 | 78,355 | **Seven complaints of one key** | The check was wrong: it reused a key that an ended receipt had left open. Mended. |
| U1x3, from `d09e3105` | 80312 | 3, 96% | 887,728 | **One wrong answer**, 38 late | `explain` again. The roll forward, back and forward healed in time, and commits paused for 0.6 s at most. |
| K1x3 | 71003 | 4, 94% | 186,440 | **One late** | It healed in time. That answer came 3 s after the start. |
| `torture --edition v5 --secure --rate 1500` | 223519329 | 3 | 774,716 | **1,614 late, and a pause of 3 s** | Nodes' threads waited up to 3.6 s for a core. The pause, during a hung disk, was not traced. |

**Where the cores went.** In the five runs from F7x5 to K1x3, the two compilers had 31 to 48% of the nodes' processor time, sampled by thread every three seconds. Each restarted node compiles
itself again. [What was tried against that](starved-cores.md) is speed work, so these misses stay a known issue. That they would pass on more cores was not shown.

## On `7a830862`

These are runs of `torture`, on eight cores.

| Options | Seed | Verdict |
|---|--:|---|
| `--edition v7 --replicas 2 --minutes 2` | 288602644 | **Broke `READS_ARE_ANSWERED`:** through the full client, 1,519 reads failed and 1,146 were answered. All else held. |
| The same for half a minute | 288602644 | Passed |
| `--edition v7 --minutes 0.05 --rate 100 --replicas 2 --faults leader_transfer,promotion` | 943767687 | Passed |
| `--edition v5 --minutes 0.5 --rate 200` | 822195516 | Passed |

The second run overwrote the first one's evidence, so the first was played again to see why reads fail, and broke the same promise. Nearly all were "the cluster is overloaded, so the call was not sent". Eight
shared cores do not carry that rate, and the client sheds reads together with appends. `acd71a77` did so too, in a run that was ended by hand. It got more reads through, but on a less busy machine,
so it is not known whether ordering blocking appends has made this worse. Reads have since got
[a limit of their own](bugs/overloading-appends-refuse-reads.md).

## On `cf911f7f`

`torture --edition v7` with all its faults, once for each seed. The machine's load was 40 to 130.

| Options | Seed | Cores | Verdict |
|---|--:|--:|---|
| `--replicas 2 --minutes 2` | 288602644 | 8 | Passed |
| None | 90139103 | 14 | Passed |
| `--replicas 2 --minutes 2` | 119840875, new | 14 | Passed |
| The same | 7572957, new | 14 | Passed |
| The same | 329422560, new | 14 | Passed |

## The hour on five voters

L1x5 ran on `eea36ca2`, with seed 75617, on eight cores of its own that were 90% busy. It was played to its end: 3,708 s of faults, 554 power cuts, 361 terms and 1,505,982 calls.
All seven logs were the same, with 451,636 events. No answer was wrong or late, and nothing acknowledged was lost. An operator had to vouch beside an empty disk 21 times, as
the guarantees allow. The longest pause was 40 s, and the check found none of over two seconds beside a healthy majority.

**It failed,** with 14,976 times `P22 never settled`. The load leaves some Unknown appends alone until its end, and then has 60 s and 16 senders to settle them. It got through about 120 a second,
newest first. The two that I looked up had never been sent again. L2 has `--most-in-doubt` for this, and L1 has not. So this shows no append that the cluster would not settle, and it
does not show that it would have. Why a resend took over 100 ms was not traced; a full run of CI shared the disk. The schedule is unchanged, and the run was not repeated.

## Not repeated

S3 with its four other seeds, H1x3, L2x3, F14x3, X1x5, U1x3 with seed 46291, U2x5, F1x5, XRx3, XFx5, D3x3 and the peak run 410803.
