# Which consensus library

**Problem.** One replicated log must take 120,000 appends a second, and that log is also the event store, so the library has to run on
our files. Writing Raft ourselves would put the least tested code in the most dangerous place.

**Options.** Each was built and run as three processes on one machine, with sync on. Single runs; the code and every figure are in
[paths/spikes](paths/spikes/README.md).

| Library | p99 at 120k events/s | Top events/s | Runs on our log | Against it |
|---|---|---|---|---|
| SOFAJRaft 1.4.1 | 4.9 ms | 1.94M | yes | Old dependencies; several traps |
| Ratis 3.3.0 | 8.2 ms | 780k | no | Acknowledged entries it lacked, on hand-made resends |
| Aeron Cluster 1.51 | 2.9 to 9.1 ms | 1.10M | no | Lost committed data in one forced scenario; no membership change |
| MicroRaft 0.9 | 6.4 to 8.6 ms | 672k | yes | No pipelining; log on the heap; wedges on a wiped follower |

All four let a wiped node vote at once, and all four then lost acknowledged data. See [rejoin-rules.md](rejoin-rules.md).

**Choice.** SOFAJRaft, for replication, the count of votes and joint membership changes. We supply the log, the vote file and the transport.

**We use less of it than we planned.** Reading its source closely turned up these:

| In JRaft | What we do |
|---|---|
| Its pre-vote is refused by a node with an empty log, and for a whole timeout after the leader dies | Our own canvass; its pre-votes always lose |
| Its read index asks only the new voters during a change, and takes the node's lock | Our own round of pulses |
| Followers hear of a commit only with the next entry or heartbeat | The pulse carries the commit index, and is sent when the pipeline drains |
| A learner's replicator keeps its type when promoted, so its acknowledgements would never count | The newcomer is fed by a plain replicator that no configuration names |
| It reads a whole entry to learn a term, at every heartbeat | An entry that loads its payload only when asked |
| One unreadable entry stops the node for good | Applying waits for the repair; replication fails that send and retries |
| Its limit on entries in memory would also refuse the one entry that lets them commit | We refuse entries only while committed ones wait to be applied |
| It writes every new term under its lock | Only votes are written |
| It knows a peer by its address | It gets node ids; addresses live in our own book |

Only the consequences for our code were tested; the left column is from reading.

**The price.** `OpenNode` reaches five private fields and one private method, because the public getters take a lock that a stalled disk can hold
for ever. The version is pinned, and a change to those names fails every test at once. Its generated protobuf code has a known denial-of-service
flaw, so Raft bytes are parsed only from a peer that has shown the cluster's name and history id. That is no substitute for TLS, for which
`Sockets` is the seam.

**The transport** is blocking sockets, a reader and a writer thread each, with four connections to a peer so that votes never queue behind entries.
In the spike, platform threads gave a p50 of 2.0 to 2.7 ms against 3.0 to 5.9 for virtual threads and 3.4 for the stock transport.
An event loop was not tried: JRaft's handlers can block on its lock, and would stall every other connection on that loop.
