# The fault check before the fourth fixes

[The independent check](../lab/blackbox/README.md) was run again, by someone who wrote none of the store's code. This page
has every run. **None gave a wrong answer or lost an acknowledged append,** and none had the verdict OUTAGE. Time limits were
missed on full cores.

## The standard set

It ran once on `fe311f54`, with seed 134895, three runs at a time on four cores each. The check was the copy that was saved at
`a69ddc4f`, unchanged but for the order of its runs. Other clusters had the machine's other cores, and shared its disk.
57 of 65 runs passed, and 4,650,699 calls were checked.

| Run | Verdict | Calls | Cores busy | Diagnosis |
|---|---|--:|--:|---|
| S3x3 | VIOLATION | 51,770 | 48% | K1: not healthy in 120 s |
| S3x5 | VIOLATION | 64,865 | 59% | K1: not healthy in 120 s, and a killed process took 55 s to end |
| X2x5 | VIOLATION | 242,856 | 91% | K1: not healthy in 90 s, once of four times |
| XFx5 | SLOW | 96,654 | 95% | K1: 10 late answers |
| T1x3 | SLOW | 99,011 | 92% | K1: one late answer |
| A1x3 | VIOLATION | 54,536 | 79% | The check: the node was killed before `backup` first called it |
| S1x5 | SLOW | 72,937 | 92% | K1: 6 late answers |
| D7x5 | SLOW | 90,376 | 93% | 2 late answers, whose cause was not found |

These passed: C3x3, X2x3, XFx3, XVx3, F11x3, RMx3, C1x3, F11x5, XRx3, C1x5, X5x3, X4x3, X1x3, S2x5, Rx3, C2x3, RDx3, X3x3, F15x3, S1x3, D11x3, RLx3,
F12x3, F14x3, F8x3, D8x3, F13x3, F7x3, F10x3, F6x3, F9x5, A2x3, D7x3, F5x3, F3x3, F1x3, D2x3, F4x3, D4x3, D3x3, F2x3, D9x3, D5x3, D10x3, D1x3, D6x5,
Rx5, XRx5, X1x5, RLx5, D11x5, F10x5, F6x5, F7x5, F5x5, F3x5, D2x5.

To tell a lack of cores from a stall, each thread's time on a core and its time waiting for one were read from `/proc` every two seconds.
In each missed limit but that of D7x5, the node's threads were ready to run and waited for a core.

- **S3x3 (P18, P67).** The restarted voter got about 20 s of the one core in its 120 s, of which a third went to the compilers. Its other
  threads waited 30 times as long as they ran. It was up after 76 s. It began to copy 775 kB of the log after 57 s, went on steadily,
  and had nine tenths at the limit. `SegmentCopy.copyOne` fetches, syncs and has the voters judge each segment apart, and the schedule's
  segments have 2 or 3 kB. No copy was given up, as three were on `66874052`. The schedule's other two faults were not reached.
- **S3x5 (P18, P67).** The restarted voter never wrote a line. It got 4.5 s of the core in its 120 s, and 3.6 s of those went to one thread
  of the collector, which waited 77 s for them. By reading, that is `-XX:+AlwaysPreTouch` (`JvmFlags.withoutPauses`). No run was made
  without that flag, but the voter of S3x3 needed over four times as much of the core, so it would hardly have passed.
  Before that, the killed leader took 55 s to end, which the check reports as "ignored SIGTERM" although it sent SIGKILL. Its last thread, which
  has to free the memory, was one whose priority `CompilerPriority` lowers. The schedule's other two faults were not reached.
- **X2x5 (P18).** The first three rounds healed in 71, 53 and 47 s. In the last, both voters were ready about 3 s after the limit. The whole
  machine had stood still for some seconds in between, which cost each a copy, and a new term began. A round of copying took 33 s,
  in which the copying threads waited eleven times as long as they ran.
- **Late answers (P41).** In XFx5 and T1x3 all came in the load's first four seconds, before any fault, from a read replica that was under 13 s old.
  The cores were 100% busy, and its event loops waited 6 to 20 times as long as they ran. Against a deadline of 2 s they took up to 3.5 s.
  In S1x5 they came from a rebooted voter that was 15 to 18 s old, and took up to 3.3 s. Its event loops waited 10 to 24 times as long as they ran.
- **D7x5 (P41).** A follower that was cut off answered two groups over HTTP after 3.2 s, one with Unknown and one with Refused, at the same
  moment. Most other calls that waited there ended after 2.0 s. The process was 44 s old, and the cores were 94% busy. Its event loops waited for
  a core for at most half a second in any two, which does not clearly account for the 1.2 s. So this may be a delay in the node's own code.
- **A1x3 (P72).** As [before](check-after-the-third-fixes.md), the schedule killed the only node that the command knew, 2.5 s after starting it.
  The command set up its first connection after 3.2 s, so there was no backup to move. It tried for 10 s, exited with 4 and said why.
  The earlier backup and the archive were restored, and were right. The schedule still waits for a file that the first backup has left.

The machine's clock stepped four times during the first ten minutes, by -7 to 93 s. Each process of the check measures with a clock that does not step.

## The list of promises

The guides in `docs/` that make promises, and those of the three clients, were read against [the list](../lab/blackbox/PROMISES.md). No row was changed.

- P119 to P124 are the six promises that the last check found on neither list, and P125 to P147 are further ones. The standard set checks few of them.
- The last table has the three exceptions that the last check named, and five more.
- P114 to P118 stood in the table of exceptions by mistake, and have moved.

## What was not checked

The further set and `torture` were not run, and neither was any promise that the list marks "not by this check".
