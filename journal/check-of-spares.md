# An independent check of spares

**Aim.** To lose an acknowledged sale through [a spare](spares.md), to sell a seat twice, or to get two leaders. None of those happened. But the leader's own swap
and the chart's default could each leave a cluster worse off than before.

## What broke

| Finding | Mend | Test |
|---|---|---|
| A spare whose swap was called off or overtaken served nothing, and fell behind for ever. | It goes back to being a read replica once every voter that answers has no use for it. Writing `replica` is the one step, after the mark of lost data. | `SpareTest`, `SpareScenariosTest` |
| The leader's own swap expelled a voter that had returned, even weeks later, when a lost spare came back. Among five that also used up one of the two old disks. | The swap is called off when the voter answers. It was only finished because the spare had no way back. | `aVoterThatReturnsBeforeItsSwapIsDoneStays` |
| `helm upgrade` from `e82adefd` added a sixth pod. With five machines it stays Pending, and so holds up the update and uses up the disruption budget. With `--reuse-values` the chart did not render. | A set that runs keeps its number of spares, which it carries as an annotation. A new release still gets one. | `HelmChartTest`, against a stand-in API server |

**A wrong guess.** The way back was first taken to be harmless on anybody's word, since a spare only ever joins as one that has lost data. Seed 84 of `RandomFaultsTest`
showed the cost: a spare that voted had just restarted, had applied nothing, and believed a voter on an old disk. With one more empty disk the cluster stopped. Now a
spare also needs its own log not to name it.

**Not cutting the log.** Cutting it to the inviting voter's checkpoint, on the way in or out, would leave no entry that only a parent has vouched for. But the inviter
may be a laggard, and the spare may hold the last copy of a sale.

## What held

| Attempt | Result |
|---|---|
| The simulation, now with the way back, late answers and uncommitted entries on a spare's disk | 2,400 seeds among three voters and 800 among five, with 3,230 changes of voters, 2,863 swaps called off and 1,868 returns. Nothing lost. |
| Real processes under 16 buyers, three voters with TLS and five without. A voter is killed or frozen. Up to 2 s after the spare joins, it is killed, loses its seal, gets its old disk or an empty one, or the leader dies, or both do. The voter returns during the swap or after it, also on an old disk, and then the leader is restarted. | Every answer matched every log, and no replaced voter served. |
| A spare of a restored cluster, and of a promoted one in which its id had voted before; then on an empty disk | It joins, with the voters' ancestors. |
| A log with a sale that never committed, beside a spare's small files, as when only one of two volumes goes back | The sale is set aside, and that seat can be sold. |
| A spare beside three voters of `e82adefd`, which are then upgraded | It serves, says why it cannot vote, and is refused by the old `member replace`. It is swapped in once the format is 6. |
| 26 bugs put into the core's classes, against `SpareScenariosTest` | 15 went unnoticed, and six new scenarios catch 10 of those. Of the rest, three remove a guard that another repeats. Two are untested: a voter that offers itself as a spare is not silent, and a spare in one swap is not taken for another. |

## A fault run that failed

`./kestrel torture --minutes 1 --seed 7 --faults kill,partition,power_loss,spare_swap` broke `HEALS_BY_ITSELF`, and no other promise, while a second cluster shared its four
cores. The spare lost power just after it had taken a copy of the index, found that index's manifest missing or damaged, and copied it again. Its start took 40 of the 60 s
allowed. The swap was called off only after the run had given up and mended the partition. Alone on those cores, the same command passed. Why the manifest did not outlast the
power cut was not traced.

## What remains

- **Zones.** With no spare in the voter's zone, the swap can give one zone a majority, so that commits may be in that zone alone. Refusing would leave three voters with no
  tolerance at all while a zone is away. The status warns, the chart refuses such counts, and the guide says so.
- A spare stays `joining` if its log names it in a change of voters that never committed, or if none of the voters that it knows is left.
- A voter counts as silent while it opens its log, though its process answers connections. With the setting at 15 s, one was replaced during a slow start.
- A spare that answers but never becomes fit holds up the leader's other swaps. An operator's still go through.
- A spare may follow a read replica. A majority confirms its log before its first joining, but not the few entries that arrive after that, nor the log with which it returns
  from an old or empty disk. So it trusts that replica further than a voter does. This is from reading, and was not tried.

**Not tried:** a swap at the peak rate or on a large log; a real API server. The model of voting
was not changed: to it, the way back is an emptied disk.

**Tests.** None had been reversed or loosened. That `RandomFaults` does not count a spare's disk as bad before it has joined is right, since it has promised nothing.
