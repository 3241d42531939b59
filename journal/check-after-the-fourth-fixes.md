# The fault check after the fourth fixes

[The independent check](../lab/blackbox/README.md) was run again, by someone who wrote none of the store's code. This page
has every run. **None gave a wrong answer or lost an acknowledged append,** and none had the verdict OUTAGE. One failed
because the machine's clock stepped. There were only 23 minutes, so most of both sets [did not run](#what-was-not-checked).

## The runs

Each ran once on `311719a7`, with seed 681563, two at a time. C4 had eight cores, and the others four. X1, F6 and D7 came from the
copy of the check that was saved at `a69ddc4f`, unchanged. The earlier release was `a69ddc4f`.
11 of 12 runs passed, and 1,139,177 calls were checked.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| C4x5 | ok | 67,329 | 70% | [Below](#the-case-that-first-showed-h1) |
| U1x3 | ok | 216,405 | 92% | |
| M2x3 | ok | 128,459 | 86% | |
| O3x3 | ok | 153,783 | 92% | |
| O1x3 | ok | 66,735 | 85% | |
| M1x1 | ok | 128,314 | 80% | |
| X1x3 | ok | 47,158 | 95% | |
| F6x3 | VIOLATION | 31,515 | 82% | The check: its two clocks were 32 s apart |
| M3x3 | ok | 96,061 | 94% | |
| O2x5 | ok | 40,789 | 95% | |
| D7x3 | ok | 91,185 | 94% | |
| O5x3 | ok, judged afterwards | 71,444 | 86% | Time ran out while the checker worked, so `run` said `harness`. The record was whole, and `check.py` passed it |

- **F6x3 (P23, P35, P41).** The check reported 175 answers from before a node had caught up, two wrong lists of rules, and 299 late
  answers. The rig and the recorder each read the wall clock once, as they start, and it stepped forward between the two. So the faults
  were dated 32 s too early against the calls: the first came 25 s before the load had begun. At each of the four kills, the node's last
  answer was 32.13 to 32.16 s later than its death. With the rig's marks moved by 32.16 s, the unchanged checker finds no violation and
  no late answer in the same record. The run was not repeated. The two processes should share one offset, and still do not.
- **M2x3.** Both times, the old leader that returned after the accepted loss stopped with exit code 70 and kept its log. The schedule allows that.

## The case that first showed H1

C4 is new. It repeats [the end of the hour's run](final-check.md#calls-that-did-not-settle) with every node on one machine. Five voters
hold six million events, in segments of 4 MiB that are compressed at once and archived to a folder. Beside the usual load, one append a second
has two clauses that scan all of them, and takes about 1 s alone. Every 3 s another has two clauses that tolerate exactly as many
events as match, or one fewer. Three times, two voters are wiped, and the leader is killed for 10 s while both copy files.

- **Every call settled.** All 83 appends of the first kind committed. Of the 30 exact ones, the 14 that had to commit did, and the other 16 got a
  Conflict that named the right clause.
- **They settled slowly.** One core serves such conditions, the load asked for about all of it, and each new leader begins again. 76 of the 113 were
  still open when the load ended. The last settled 41 s later, of the 60 s allowed. The slowest took 117 s from its first send.
- Commits paused for at most 5.4 s, and all voters were ready within 6.1 s of the old leader's start. No answer was late.
- All six copies of the log were given up, and the voters caught up without them. So C4 never put copied segments to use.

The checker held the load's 67,329 calls against the 27,775 events that the load wrote. **It did not read the six million one by one.** For
those, each voter gave all 1,200 keys at their acknowledged positions, and the right count for both tags. After the last reboot, `kestrel verify`
passed on 6,027,789 events, and the archive restored as many. C4 was not run on `a69ddc4f`, so that it fails there is not shown.

## What was not checked

- Of the standard set, all but X1x3, F6x3 and D7x3. That includes C3, X2 and XR, and every run with five voters.
- Of the further set, U2, O4, O6, A3, A4, G, H, I1, K1 and Y, and the other sizes of the schedules above.
- `torture`, any commit after `311719a7`, and any promise that [the list](../lab/blackbox/PROMISES.md) marks "not by this check".
