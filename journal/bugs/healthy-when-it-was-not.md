# Nodes and the console said "healthy" when they were not

| What happened | Fix |
|---|---|
| A follower with a full or hung disk stayed ready, and its clients' reads waited out their timeouts. | `ServingWatch` makes it not ready, and refuses those who wait. |
| A full volume under `index/` stopped commits with every status green. | The status names the folder as soon as a flush fails. A full volume under the small files is a warning. |
| A node without a leader kept `/readyz` at 200. | It answers 503 after three seconds. The node stays ready, since `any` reads are still right. |
| The console's heading looked only at readiness. | It also counts warnings, damage, views and read replicas. |
| Its live tail fetched a tag's rules once. | It fetches them each time. |

**Why not unready on any full disk?** Disks fill together, and a cluster that commits nothing can still answer every read. So a known trouble only starts
probes for a fresh head, and the node is unready while it cannot reach one in 250 ms. **Why not on any lag?** An overload would then take out every
follower at once. Both were weighed by argument.

Read replicas are in no membership, so a dead one is a count that has fallen within the hour (`FleetPeak`). One that was stopped on purpose looks the same.

**Tests.** `SickFollowerTest`, `ConsoleTest` and `ConsoleInvestigationTest`.
