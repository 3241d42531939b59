# An independent check of the rebuilt append path

It covers [the rebuild](bundles.md) and its later steps, through `1d1d9cf3`. Each was read whole. The runs on real processes had three cores of a busy machine.

## What broke

| What | Found by | Now |
|---|---|---|
| Two epochs of one term sealed the same batch, and both answered as the first: Committed with no `duplicate`, or Declined with none | [The simulation](append-simulation.md): after a failed hand-over, and in seed 10501 of `a400651f` after a dropped proposal | Fixed in `1d1d9cf3`. That seed passes with only that fix put in. |
| With a witness, the position that a Conflict names rested on the front's index alone | Reading | Fixed: notes have an exact digest |
| A refusal could stay unsent until its bundle's next answer | Reading | Fixed |
| At entry format 5, a follow-up of 63 ms committed 62 ms after its append was sent | Seed 40467 of `694b0369` | **Open.** The round's timestamp was fixed 11 ms before that append came, and the commit thread then waited for a core. By the log's time it was not early. By reading, `e82adefd` does the same, and format 6 does not. |
| Commits paused for 2.2 s, against promise 12, when the leader began to lose 27% of its packets | The fault run, seed 697330894, on `fccf5763` | **Open.** The leader gave way after 1.0 s, and the election took 1.3 s. The winner waited for a core over half of that time. It was not tried on `e82adefd`. |
| With timeouts under 400 ms, a front does not learn that its reads hang, and sheds cold appends | Reading | A known limit |

## What held

- About 9,400 seeds beyond the suite's, on three builds of the path, with no failure but those two. About one in 200 was excused, since its wrong index had rightly gone on alone.
- The fault run above, with 16 kinds of fault: no loss and no wrong answer.
- Two voters of this build beside one of `e82adefd`, with the lead passing among them, and kills and freezes: every promise held at 300 errands a second. At 3,000, which overloads
  three cores, every promise held too, but the run failed its own test of having offered a quarter of the load.
- Appends of up to 7 MB, of 18,000 tags, and on both sides of the 16 KiB and 64 KiB limits, through voters with 60 MiB of heap, under a small leader and a large one. No node stopped,
  and no seat sold twice. What was too large for a small node was refused with the remedy.
- The fault run still catches the planted bugs of the path: the window's, the late rule, the wrong index, and both ended epochs.
- Forged notes (`WitnessTest`), and a busy and a hung disk (`BusyDiskTest`). Those on notes, on a full window and on a busy disk were seen to fail without their guards.

## Changed tests

| Test | Verdict |
|---|---|
| `InboxTest`, deleted | Its rule is gone, and `FrontQueueTest` asserts shares where the queue now is. Fronts of `e82adefd` have no window, so their clients have no shares at a new leader until they are upgraded. |
| `FrontsTest` follows the ticket, and sets the scene of hung reads again if the seat returns to memory | As strict |
| `CommitPathTest` waits until the append is held | As strict |
| `IntakeTest`, `LargeAppendsTest` | Names and constructors only |
| `Groups.throughAFront` returns adopted findings | Stricter |
| The planted bug in `letGo` | It is now the opposite mistake, `REFUSED_MAY_COMMIT`. An answered append that goes on is no longer planted. |

## Not tried

The full rate, five voters on real processes, TLS, and a change of membership under the simulation. Receipts ran only in the fault runs.
