# The check after bundles, spares, balances and reads by time

The [independent fault check](../lab/blackbox/README.md) made 16 runs in 57 minutes, and judged 2,466,263 calls. It
found no lost append and no wrong answer. **One run missed a time limit,** and two failed by a mistake of the check. The
runs had five cores, which other tests shared, at a load average of 25 to 180. They say nothing of speed.

## What changed in the check

- [The list](../lab/blackbox/PROMISES.md) has seventeen more promises, P211 to P227.
- Every run now asks each node for balances by prefix, resumes them on other nodes, and reads and subscribes by time.
- Q1 is new: the leader swaps in three spares under the rush and power loss. So is B5, whose bursts of 2,000 appends on one
  tag meet the gate for crowds. Other schedules leave those bursts off, since they hold up the recorder's other calls.
- K1 tries `Balances` and `DeclareEmptied` with every token.
- **One comparison was wrong, and was replaced.** `P170` held the whole of `newest` against a position and a type. Since
  `ec4d7879` HTTP also gives a cursor there, as `openapi.yaml` says, and no schedule with the rush had run since. The position
  and type are compared as before, and the cursor must now equal the position in a run with no fork.

Fifteen forged answers for the new checks, and three for `P170`, were put into the record of Q1x3. Each was caught.

## The runs

| Schedule | What it does | Build | Seed | Seconds | Calls | Verdict |
|---|---|---|---|---|---|---|
| B2x3 | Stale findings and held bundles | `28adcf13` | 6301 | 131 | 125,320 | **failed**, by the check's own mistake |
| Q1x3 | Three swaps, ten power cuts | `28adcf13` | 6302 | 196 | 219,462 | **failed**, by the same mistake |
| B5x3 | Crowds; 41,515 appends waited at the gate | `28adcf13` | 6303 | 140 | 221,043 | ok |
| Y1x3 | The three clients | `28adcf13` | 6303 | 211 | 59,745 | ok |
| Q1x5 | Three swaps, and none beside an undeclared disk | `28adcf13` | 6304 | 326 | 337,544 | ok |
| U1x3 | From `e82adefd`, back, and forward again | `28adcf13` | 6304 | 332 | 174,768 | ok |
| E1x3 | The checkout under random faults; 40 power cuts | `28adcf13` | 6304 | 352 | 157,989 | ok |
| B4x5 | Power cuts among flushes | `e704b5f0` | 6305 | 291 | 191,109 | **SLOW** |
| B5x5 | Crowds; 76,860 waited | `b6504301` | 6306 | 196 | 246,261 | ok |
| E2x3 | Leaders are chased under the checkout and the rush | `b6504301` | 6306 | 113 | 48,406 | ok |
| Q1x3 | Three swaps | `b6504301` | 6306 | 188 | 198,827 | ok |
| Y1x3 | The three clients | `b6504301` | 6306 | 190 | 56,091 | ok |
| S1x5 | Each fault on the leader; the longest pause was 1.04 s | `b6504301` | 6306 | 175 | 78,816 | ok |
| K1x3 | TLS, every route with every token, random faults | `b6504301` | 6306 | 342 | 158,621 | ok |
| F6x3 | Old disks, with `--rush=240` | `b6504301` | 6307 | 94 | 50,758 | ok |
| B3x3 | Spoilt filters and summaries | `b6504301` | 6307 | 162 | 141,503 | ok |

B2x3 ran before the new probes existed. No run is left out, and none was repeated on the same build.

## The runs that failed

**B2x3 and the first Q1x3** had 5,680 and 7,896 complaints of `P170`, and Q1x3 513 of `P214`, from the wrong comparison
above. The same records were judged again with the new one, and have no complaint. That change still needs a second
reader.

**B4x5 broke P41:** 21 appends with a deadline of 2 s were answered after 3.0 to 4.15 s. Each answer was right. They
came in two spells, each after all five voters had lost power and started together on the five cores, which were 100%
busy.

- Seventeen came over HTTP, all but one to a follower that had opened its ports 2 to 3 s before. Its gRPC calls of those
  seconds took up to 1.7 s. Several answers say that the deadline had passed before the node could read the request.
- Four came over gRPC to the leader, 15 s after it was ready. All its calls were slow then, with medians of 0.6 to 2.6
  s.
- Neither node stood still for a second, and the relay did not stall. In the next run, B5x5, the nodes' threads waited
  three to ten times as long for a core as they ran. So the likely cause is new JVMs on starved cores. **That is not
  proved:** B4x5's threads were not sampled, and it was not run on idle cores.

## Each promise

"Held" means as far as the list's column "Check" says, and only under the schedules above.

| Verdict | Promises |
|---|---|
| Held in every run | P1 to P18, P20, P22, P23, P25 to P39, P42, P43, P49, P58, P61, P100, P103, P104, P160, P162, P166, P167, P197, P198, P200, P211 to P216 |
| Held in B2, B5, Q1 and S1: no pause of over 2 s beside a healthy majority | P40, P66, P168 |
| Held in the rush, and B5 | P169 to P173, P222, P225 |
| Held in B4, E1 and Q1, with power loss | P51 |
| Held in E1, K1 and F6: old and empty disks, vouches, an archive, a small replica and scopes | P54, P55, P64, P68, P70, P71, P109, P130, P149, P150, P153, P191 to P193, P199 |
| Held in the checkout of E1 and E2 | P178 to P190, P196, P202, P204 |
| Held in Y1, with all three clients | P87 to P89, P176, P226 |
| Held in U1 | P79, P112, P163 |
| Held in B3 | P174 |
| Held in Q1 | P217 to P221 |
| Held in K1 | P48, P82, P83, P85, P86 |
| **Missed once,** in B4x5; held in the other runs | P41 |
| Not reached: no front shed an append | P223 |
| No wrong count, but nothing shows that packed counts answered | P224 |
| Held for a stalled leader alone, in S1 and B5 | P227 |
| Not checked | P19, P21, P24, P44 to P47, P50, P52, P53, P56, P57, P59, P60, P62, P63, P65, P67, P69, P72 to P78, P80, P81, P84, P90 to P99, P101, P102, P105 to P108, P110, P111, P113 to P129, P131 to P148, P151, P152, P154 to P159, P161, P164, P165, P175, P177, P194, P195, P201, P203, P205 to P210 |

## Not covered

- The full rate, an overload and a long log. The load was about 2,000 appends a second at most, on under a million
  events. So nothing was shed, and few look-ups can have waited for a disk.
- Every schedule that the table lacks. That is nearly all of the standard set: damaged logs, full disks, failed syncs,
  faults during copies, backups, and most cases of old disks. Nor did an accepted loss, a promotion, an import, a view
  or a step of the clocks run.
- The three clients with five voters, and their own calls for balances and times.
- A swap that is called off or that an operator asks for, zones, and a former spare's old disk.
- Pools, picks and erasure, which are not built.
