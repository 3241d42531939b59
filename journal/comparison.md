# The comparison in the README

The README's table is from each project's own documents, read in January 2027. We measured only PostgreSQL, etcd and
UmaDB.

| Store | What we say | Source |
|---|---|---|
| KurrentDB | An append checks the expected revision of one or several streams. | "Appending events" in its clients' documents. Appends to several streams came with 25.1. |
| Axon Server | It has DCB, and clustering is paid. | "Clusters" in Axon Server's reference guide, and Axon Framework 5 |
| KronosDB | It is a replicated DCB store and a message bus in one binary. | The README of `KronosDB/kronosdb` |
| UmaDB | It is a DCB store on one node. | The repository `umadb-io/umadb`, and [our own checks](umadb-layer.md#checked-by-hand) |
| PostgreSQL | Conditions are yours to write. | [The designs that we tried](paths/spikes/peers/RESULTS.md) |

The rates are from [one run of `bench spread --peers`](earlier-runs.md#against-other-stores), on `42792f3`.
[The benchmarks' guide](../lab/harness/BENCHMARKS.md#spread) says how each peer was set up, and what it does not promise.

KronosDB's authors report 234,000 appends a second with a p99 of 1.7 ms, on three machines with NVMe disks, in runs of
8 s. That is another workload on other hardware, so the README does not set it beside ours, and does not claim that
Kestrel is the faster.
