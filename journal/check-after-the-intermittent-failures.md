# The independent check after the hunt for intermittent failures

This check, by none of the authors, repeats [the last one](check-of-the-checkout.md) with new seeds, and adds what that left out. It holds each record against
[the promises](../lab/blackbox/PROMISES.md), which gained P195.

**In 25 runs and 2.7 million calls, no acknowledged append was lost and no answer was wrong. One run was SLOW.**
10 runs had `e84062ee`, the round's last change to the product. Since `eb5db117` a node had gained only one field of its status and a change to the console.
The clients and commands had changed how they treat a name.

## The runs

Each had five or six cores, which the test suite shared most of the time, and both JIT compilers. `x3` and `x5` count the voters.
"Load" is the machine's, on 32 cores, at the start and the end. "Busy" is of the run's own cores. Every seed was drawn at random, and every run is listed.

| Run | What, and any added load | Commit | Seed | Load | Busy | Calls | Healed in, s | Verdict |
|---|---|---|---|---|---|---|---|---|
| X3x3 | Full disks; checkout | `eb5db117` | 162033 | 54, 75 | 86% | 73,354 | 13 | ok |
| U1x3 | Upgrade from `2f8ca06c`, and back; rush | `eb5db117` | 118166 | 54, 129 | 97% | 393,113 | 20 | ok |
| B4x3 | Power cuts among flushes | `eb5db117` | 844075 | 75, 159 | 96% | 142,445 | 21 | ok |
| D4x3 | Voters are replaced; checkout | `eb5db117` | 762570 | 159, 182 | 98% | 46,746 | 8 | ok |
| E2x3 | The checkout, as leaders are chased | `eb5db117` | 761060 | 182, 123 | 90% | 49,502 | 0 | ok |
| XVx3 | Growing and shrinking; checkout | `eb5db117` | 425852 | 129, 138 | 94% | 77,312 | 2 | ok |
| X4x3 | Failed syncs | `eb5db117` | 797716 | 123, 135 | 91% | 61,260 | 12 | ok |
| XFx3 | Disks fill at random; checkout | `eb5db117` | 183706 | 138, 124 | 95% | 107,640 | 10 | ok |
| F13x3 | A storm, and a stuck subscriber | `eb5db117` | 341894 | 135, 129 | 96% | 100,265 | 14 | ok |
| U2x3 | Bad days while releases are mixed | `eb5db117` | 304588 | 124, 127 | 95% | 139,461 | 17 | ok |
| I1x3 | An import through power cuts | `eb5db117` | 458878 | 129, 132 | 94% | 44,037 | 11 | ok |
| X2x3 | Power cuts during starts | `eb5db117` | 341236 | 132, 71 | 91% | 134,348 | 33 | ok |
| X1x5 | Power loss everywhere; checkout | `eb5db117` | 278689 | 127, 93 | 90% | 109,251 | 15 | ok |
| E1x3 | Checkout, consumers and scopes, with power loss | `eb5db117` | 730259 | 93, 33 | 85% | 124,207 | 11 | ok |
| B3x3 | Spoilt filters and summaries | `eb5db117` | 319268 | 71, 51 | 95% | 150,214 | 9 | ok |
| Y1x3 | The three clients | `e84062ee` | 964917 | 49, 35 | 86% | 50,578 | 12 | ok |
| E5x3 | The checkout after an upgrade | `e84062ee` | 360767 | 33, 39 | 84% | 43,771 | 9 | ok |
| X3x3 | Full disks; checkout | `e84062ee` | 775560 | 35, 39 | 95% | 61,682 | 7 | ok |
| E1x3 | Checkout, consumers and scopes, with power loss | `e84062ee` | 600664 | 39, 32 | 87% | 130,047 | 15 | ok |
| H1x3 | Hostile clients | `e84062ee` | 266125 | 39, 30 | 84% | 94,246 | 2 | **SLOW** |
| Y3x3 | The same, through one name | `e84062ee` | 711625 | 30, 115 | 87% | 49,782 | 13 | ok |
| XVx3 | Growing and shrinking; checkout | `e84062ee` | 968919 | 32, 125 | 98% | 175,672 | 13 | ok |
| D7x3 | An interrupted replacement; checkout | `e84062ee` | 411405 | 115, 130 | 98% | 70,754 | 0 | ok |
| N1x3 | Who carries on after a vouch | `e84062ee` | 418618 | 130, 92 | 95% | 117,070 | 16 | ok |
| B4x3 | Power cuts among flushes | `e84062ee` | 683996 | 92, 98 | 99% | 111,385 | 16 | ok |

H1 broke `P41`: three appends over gRPC to one node got Unknown after 3.0 to 3.1 s, with a deadline of 2 s. That was 8 s into the load, during a flood of subscribers to that node, on cores that were 100% busy.
The cause was not traced, nothing was changed for it, and it was not run again.

## The review of the changes since `1bd8f769`

Reading found no way to lose an append or answer wrongly. [The changed tests](changed-tests.md#since-1bd8f769) have their own verdicts.

| Change | What could have gone wrong | Why it does not | Runs |
|---|---|---|---|
| A folder's files are synced side by side | A failed sync goes unnoticed, or the note comes first | Every result is read, and the note comes last | X1, X2, E1 |
| A smaller table for zstd | Voters that import make different bytes | An import keeps the old table, which is set for each frame | I1, U1, U2 |
| The newest match stops at one memtable | That memtable has the tag, but not the type | The whole summary is then asked | B3, B4, E2 |
| Subscriptions pass over unnamed tags | A bucket's count falls too far, and events are skipped | A new test removes thousands of items twice | All |
| Reads wait apart from streams | The two locks wedge | They are taken in one order, each with a timeout | F13, H1 |
| A hot tag's turns | A turn never ends, or `clamp` throws in the serial step | The herd prolongs it to 250 ms at most, and a time away is at least 1 ns | F13 |
| TypeScript's refusals count in any history | An earlier Unknown is forgotten | `inDoubt` is never cleared | Y1, with no change of history |
| Clients hear each host of a name | A silent host holds them up for good | They wait a second | Y3 |

Two small limits remain. A second cluster behind a name is missed if it answers over a second after the first. The console can show an old list of parked messages
while their number and the consumer's position stay the same.

## Left open

- The load was light, and no run lasted ten minutes. So none had a filter of keys large enough for huge pages.
- Only X1 began with five voters. No run had a promotion, a view, or two clusters behind one name.
- Most schedules were not run, and no record was doctored this time.
