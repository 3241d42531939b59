# Journal

There is one entry for each decision: the problem, the options, why one was chosen, and the wrong guesses. An entry
keeps the figures and the words of its day. [Performance](../docs/performance.md) has the figures to quote, and
[names](names.md#old-and-new-names) translates old names into present ones.

The status says whether an entry's decision still **holds,** or was **superseded** by another. A **record of runs**
decides nothing, and is true only of the builds that it names.

## Appends

| Entry | Subject | Status |
|---|---|---|
| [commit-path](commit-path.md) | Conditions are checked in a small window, and the index only follows | Holds |
| [fronts](fronts.md) | Rebuilding the request path, so that every voter resolves | Holds, but the leader [repeats every finding](bugs/commits-rested-on-one-index.md) |
| [ticks](ticks.md) | The gateway's sockets, ticks and loops | Holds |
| [client-home](client-home.md) | One home voter for a client's calls | Holds |
| [homes-in-python-and-typescript](homes-in-python-and-typescript.md) | The same in the other two clients | Holds |
| [client-call-path](client-call-path.md) | Fewer steps for a call in the Java client | Holds |
| [small-reads](small-reads.md) | A decision's read | Holds |
| [deliveries](deliveries.md) | Delivering the log's blocks as they are stored | Holds |
| [replication-cost](replication-cost.md) | What it costs to replicate a batch | Holds |
| [limits-and-rules](limits-and-rules.md) | Balances checked at the commit, and why a Declined is written down | Holds |
| [amounts](amounts.md) | Sums that cost what counts cost, and deadlines | Holds |
| [follow-ups](follow-ups.md) | Events that the store appends later | Holds |
| [where-a-purchase-waits](where-a-purchase-waits.md) | Each wait in a purchase, and what shortened it | Holds |
| [clearing-a-backlog](clearing-a-backlog.md) | A leader that was slowest when it had most to do | Holds |
| [hot-show](hot-show.md) | 50,000 buyers on one tag | Turns and groups hold. The gate and the waves were superseded by [limits-and-rules](limits-and-rules.md) and [client-path](client-path.md). |
| [turns](turns.md) | How the losers on a hot tag take turns | Holds |
| [overload](overload.md) | What happens when more is asked than can be done | Its first section holds. The later ones were superseded by it and by [client-path](client-path.md). |
| [tail-latency](tail-latency.md) | Where the slowest appends spent their time | Holds, but its figures are of earlier builds, and [memory-account](memory-account.md) has since replaced grpc-java. |
| [event-loops](event-loops.md) | How many threads serve gRPC | Holds |
| [warm-up](warm-up.md) | Why a first hot show and a new leader are slow, and how every node comes by an ahead-of-time cache | Its last choice holds. The earlier ones in it were withdrawn. |
| [cold-restart](cold-restart.md) | Why a small cluster that was restarted under load did not come back | Holds |
| [starved-cores](starved-cores.md) | Who gets the few commits of a starved leader, and why code stayed cold after a restart | Holds |
| [late-answers](late-answers.md) | Where answers waited when the cores were full | Holds, but its shedding was superseded by [overload](overload.md), and `decide` now keeps its deadline too. |
| [declined-follow-ups](declined-follow-ups.md) | Declined follow-ups | Holds |
| [elapsed-time](elapsed-time.md) | Delays count measured time only | Holds |
| [stage-times](stage-times.md) | The time of each stage is in the product | Holds |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, stage by stage, beside the hardware's limit | Record of runs |
| [bundles](bundles.md) | The append path, rebuilt around bundles, with witnesses and a window for each front | Holds |
| [crowds](crowds.md) | A crowd waits behind its own tag | Holds |
| [background-work](background-work.md) | Flushes and merges give way | Holds |
| [replicate-stage](replicate-stage.md) | Where the time between a proposal and its commit goes | Holds |
| [cost-of-an-append](cost-of-an-append.md) | Why an append still costs what it does | Record of runs |
| [rush-on-the-path](rush-on-the-path.md) | The append path's roofline, and what each saving in a rush gains | Holds |
| [client-and-gateway](client-and-gateway.md) | What a call costs in the client and the gateway, and where a crowd waits | Holds |
| [separate-machines-on-sale](separate-machines-on-sale.md) | The on-sale on five voters in three zones | Record of runs |
| [picks](picks.md) | Pools and picks: the chooser, and what "none fits" rests on | Holds |
| [garbage](garbage.md) | What an append allocates, and a cheaper refusal that gained nothing | Record of runs |
| [hot-order-keys](hot-order-keys.md) | Why a backlog on busy order keys was worked off slowly | Holds |

## Reads

| Entry | Subject | Status |
|---|---|---|
| [subscriptions](subscriptions.md) | One pass over each batch serves all live subscriptions | Holds |
| [reads-by-time](reads-by-time.md) | A range of times is a search for two positions | Holds |
| [balances-by-prefix](balances-by-prefix.md) | The present state in one call | Holds |
| [costly-queries](costly-queries.md) | A long scan keeps its thread, and shares a few cores | Holds |
| [page-cache-reads](page-cache-reads.md) | How an event loop reads the log without waiting for the disk | Holds |
| [read-replicas](read-replicas.md) | A tree that arranges itself | Holds. Its runs are from when a follower fed four replicas. |
| [scan-budgets](scan-budgets.md) | Charging a token for its scans | Holds |

## Storage

| Entry | Subject | Status |
|---|---|---|
| [small-replicas](small-replicas.md) | Keeping only the recent log, and verifying what is fetched | Holds |
| [packed-counts](packed-counts.md) | The counts that limits ask for stay in memory, packed | Holds |
| [cold-look-ups](cold-look-ups.md) | Reading cold tags in batches | Holds |
| [log-format](log-format.md) | One set of files as both Raft log and event store | Holds. [compression](compression.md) adds a second form of segment. |
| [format-4](format-4.md) | What entry format 4 holds, and what it is yet to | Holds |
| [key-filter](key-filter.md) | One filter in front of all keys | Holds |
| [tag-directory](tag-directory.md) | A directory of tag summaries | Holds |
| [index-write-side](index-write-side.md) | What indexing and flushing cost | Holds |
| [scrubbing-cost](scrubbing-cost.md) | What the scrubber costs | Holds |
| [entry-chain](entry-chain.md) | Every entry is chained, and the earlier log is anchored | Holds |
| [index-layout](index-layout.md) | A tag's history is one point look-up | Holds |
| [index-stubs](index-stubs.md) | An active tag's counts stay in memory | Holds. Stubs are now called the tail cache. |
| [index-compaction](index-compaction.md) | Why the index compacts in tiers | Holds |
| [long-log](long-log.md) | 100 million events with cold caches, and reading it all | Holds |
| [thirty-billion](thirty-billion.md) | Random keys, open files, filters and scrubbing on a log that long | Holds |
| [capacity-arithmetic](capacity-arithmetic.md) | How the sizes for 30 and 100 billion events were extrapolated | Holds |
| [cold-index](cold-index.md) | What a cold look-up reads | Holds |
| [compression](compression.md) | Old segments are replaced by one rename, and made plain again for any write | Holds. It reverses its own first choice. |
| [healing](healing.md) | Repair in place, entry by entry | Holds. [thirty-billion](thirty-billion.md) changed the order of scrubbing. |
| [exported-records](exported-records.md) | An export has a line for every kind of record | Holds |
| [importing](importing.md) | An import writes the log and the index once, and resumes by comparing | Holds |
| [backup](backup.md) | A backup is the committed batches, byte for byte | Its format was superseded by [archive](archive.md). How a restore becomes a cluster holds. |
| [archive](archive.md) | A continuous backup that any voter may write, with no lock and no manifest | Holds |
| [waiting-for-the-archive](waiting-for-the-archive.md) | No election after a reboot until the archive answers | Holds |
| [cut-suffixes](cut-suffixes.md) | Keeping what is cut from a log | Holds |
| [format-6](format-6.md) | Entry format 6 and peer protocol 6: the outline | Holds |
| [memory-is-assumed](memory-is-assumed.md) | Correct memory is an assumption | Holds |
| [audit-at-size](audit-at-size.md) | Auditing a long index on many cores, and resuming | Holds |
| [index-at-the-peak](index-at-the-peak.md) | The index's roofline at the full rate, and what each saving gains | Holds |

## Replication

| Entry | Subject | Status |
|---|---|---|
| [consensus-library](consensus-library.md) | Four libraries tried, and why SOFAJRaft | Holds |
| [rejoin-rules](rejoin-rules.md) | Coming back safely with an old or empty disk | Holds, as relaxed by [seal-and-floor](seal-and-floor.md). |
| [seal-and-floor](seal-and-floor.md) | Restarted and lagging voters that do not stop the cluster | Holds, as tightened by [who-may-vote](who-may-vote.md). |
| [who-may-vote](who-may-vote.md) | Who may vote, stand and condemn a log, and which losses no rule can prevent | Its rules for earlier voters, and its claim that those losses have no fix, were superseded by [three-to-five-voters](three-to-five-voters.md). |
| [three-to-five-voters](three-to-five-voters.md) | The leader refuses the changes that would make old disks a quorum | Holds |
| [failover](failover.md) | Changing leader quickly, and only when needed | Holds, as extended by [consensus-core](consensus-core.md). |
| [new-leader](new-leader.md) | The pause after a kill, and a new leader's first seconds | Holds |
| [paced-catch-up](paced-catch-up.md) | Pacing a copy by the buyers' waits | Holds |
| [consensus-core](consensus-core.md) | Elections and fitness to lead as state machines, their simulation and mutation tests | Holds |
| [histories](histories.md) | Accepting a loss, noticing forks, and ignoring other clusters | Holds |
| [vouch-begins-a-history](vouch-begins-a-history.md) | Every vouch begins a history, with a fork point | Holds |
| [promotion](promotion.md) | Turning read replicas into a new cluster | Holds |
| [zones](zones.md) | Zones for clients, replicas and the leader | Holds |
| [five-voters-in-three-zones](five-voters-in-three-zones.md) | The on-sale on separate machines | Record of runs |
| [versions](versions.md) | Agreeing on a protocol and a format | Holds |
| [catching-up](catching-up.md) | Feeding a voter that is far behind, without slowing commits | Holds for entries. Its choice against copying was superseded by [copying-files](copying-files.md). |
| [copying-files](copying-files.md) | Copying segments and an index from another voter, and verifying them | Holds |
| [small-nodes](small-nodes.md) | Staying within 200 MiB, and refusing work rather than dying of it | Holds, but its budgets were superseded by [memory-account](memory-account.md). |
| [cursors](cursors.md) | Cursors: a number that is never used twice | Holds |
| [no-witness-of-a-rollback](no-witness-of-a-rollback.md) | A rollback that leaves no witness | Holds |
| [one-previous-release](one-previous-release.md) | Only one release beside this one | Holds |
| [stating-what-may-be-lost](stating-what-may-be-lost.md) | A restore, a promotion or an import states what it may lose | Holds |
| [spares](spares.md) | A read replica becomes a voter with the log and index that it has | Holds |
| [slow-voters](slow-voters.md) | Finding the voter that is slow but alive | Holds |

## Clients and operators

| Entry | Subject | Status |
|---|---|---|
| [front-door](front-door.md) | A batched gRPC stream, and HTTP beside it | The protocols hold. Its budgets and its use of grpc-java were superseded by [memory-account](memory-account.md). |
| [memory-account](memory-account.md) | One account for what requests hold, and our own HTTP/2 server | Holds |
| [client](client.md) | Failing over without a storm | Failover holds. What it says of keys and of facts without positions was superseded by [client-path](client-path.md) and [shading](shading.md). |
| [driver-cost](driver-cost.md) | What is left of the load's cost | Holds |
| [cost-of-a-batch](cost-of-a-batch.md) | What each voter pays for a batch | Holds |
| [client-cost](client-cost.md) | What a call costs the client, and its own gRPC transport | Holds |
| [client-path](client-path.md) | A final "no", one limit on calls in flight, and less allocation | Holds |
| [python-client](python-client.md) | One copy of the logic for two APIs, and the scenarios that all clients share | Holds |
| [typescript-client](typescript-client.md) | The same answers from a small client, and three things that a new user met | Holds |
| [shading](shading.md) | A client and a test node that clash with nothing, records, and Spring Boot | Holds |
| [views](views.md) | Read views in the user's database, and why one row makes them exactly-once | Holds |
| [views-on-sqlite](views-on-sqlite.md) | SQLite in place of H2 | Holds |
| [view-fence](view-fence.md) | Keeping a handler inside its transaction | Holds |
| [views-follow-a-history](views-follow-a-history.md) | A view in a new history | Holds |
| [naming-a-cluster](naming-a-cluster.md) | Address lists that name a cluster, and which clients follow a fork | Holds |
| [umadb-layer](umadb-layer.md) | Serving UmaDB's clients, which send no key | Holds |
| [security](security.md) | Where tokens live, revoking them on open streams, web pages, private files and the audit log | Holds |
| [consumers-cost](consumers-cost.md) | What a consumer costs the buyers | Record of runs |
| [top](top.md) | Sampling the busiest tokens and tags | Holds |
| [tracing](tracing.md) | Carrying trace context through events | Holds |
| [scopes](scopes.md) | Tokens limited to types and a rate, and the writer's name | Holds |
| [names-and-addresses](names-and-addresses.md) | Names with several addresses, and addresses that change | Holds |
| [kubernetes](kubernetes.md) | The Helm chart | Holds |
| [monitoring](monitoring.md) | Metrics and a console that fit a small node, and how it explains an append | Holds |
| [forgetting](forgetting.md) | Why forgetting a fan is a recipe and not a feature | Holds |
| [example-application](example-application.md) | A seat map that a newcomer can open and copy | Holds |
| [address-lists](address-lists.md) | Several addresses need the cluster's id | Holds |
| [cursors-in-clients](cursors-in-clients.md) | Cursors in the clients | Holds |

## Testing and upkeep

| Entry | Subject | Status |
|---|---|---|
| [torture](torture.md) | Judging every answer against the final log | Holds |
| [sequencer-mutants](sequencer-mutants.md) | What the simulations of the sequencer missed, and why the remaining mutants are harmless | Holds |
| [benchmark-driver](benchmark-driver.md) | Holding a stated load on a stock that is selling out | Holds |
| [aged-model](aged-model.md) | A model of 30 billion events that starts cold | Holds |
| [profile](profile.md) | Where an append's time goes | Holds |
| [moving-storm](moving-storm.md) | A storm whose hot tag moves | Holds |
| [benchmarks-on-several-machines](benchmarks-on-several-machines.md) | Spreading the load over machines | Holds |
| [interfaces](interfaces.md) | Timing every interface | Holds |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The on-sale beside `d09e3105` | Record of runs |
| [intermittent-tests](intermittent-tests.md) | Why each full run had a few failures, and how they were found | Holds |
| [test-time](test-time.md) | Where the tests' time goes, and how they share the cores | Holds |
| [local-cluster](local-cluster.md) | Real processes on one machine, with no orphans | Holds |
| [names](names.md) | Folders that show the architecture, and a table of old and new names | Holds |
| [comparison](comparison.md) | The sources of the README's comparison with other stores | Holds as of January 2027 |
| [native-crash](native-crash.md) | How two builds of Zstandard corrupted memory, and why zstd-jni is held back | Holds |
| [earlier-changes](earlier-changes.md) | The changelog up to `e82adefd`, fix by fix | Record |
| [open-after-the-fronts](open-after-the-fronts.md) | An earlier roadmap, with its runs and seeds | Record of runs |
| [comparing-builds](comparing-builds.md) | Comparing builds and settings | Holds |
| [one-edition](one-edition.md) | The fault run has one edition | Holds |
| [append-simulation](append-simulation.md) | The append path on one thread, from a seed | Holds |
| [planted-scenes](planted-scenes.md) | How each planted bug is forced to show | Holds |
| [short-manual](short-manual.md) | A manual of half the length | Holds |

## Checks and reviews

| Entry | Subject | Status |
|---|---|---|
| [bugs](bugs.md) | Every fixed bug, and the test that keeps it away | Kept up to date |
| [admissions-and-contradictions](admissions-and-contradictions.md) | A verdict on each exception that the documents admitted, and each place where two disagreed | Record |
| [failed-runs-again](failed-runs-again.md) | Fault runs that had failed, repeated with their own seeds | Record of runs |
| [known-bugs-again](known-bugs-again.md) | The script of every known bug, on the latest builds | Record of runs |
| [check-at-the-peak](check-at-the-peak.md) | The independent check at the full rate on five voters in three zones, through kills, partitions and power loss | Record of runs |
| [check-after-the-intermittent-failures](check-after-the-intermittent-failures.md) | Every run of the latest independent check | Record of runs |
| [check-of-the-checkout](check-of-the-checkout.md) | Every run of the check before it, with the checkout, consumers, scopes and promotion | Record of runs |
| [reviews-since-2f8ca06c](reviews-since-2f8ca06c.md) | What each review tried, and whether each changed test is as strict | Record of runs |
| [changed-tests](changed-tests.md) | Whether each test that changed since `a69ddc4f` is as strict as before | Record of runs |
| [fault-runs](fault-runs.md) | The seeds, counts and failures of every independent check | Record of runs |
| [hung-disks-in-the-fault-run](hung-disks-in-the-fault-run.md) | Hung disks, hung reads and a leader that cannot be called, in edition `v5` | Record of runs |
| [check-after-the-redesign-of-voting](check-after-the-redesign-of-voting.md) | Every run of the independent check after voting, histories and the chain changed | Record of runs |
| [check-after-the-last-fixes](check-after-the-last-fixes.md) | Every run of the independent check after the last fixes, and an hour of faults that broke off | Record of runs |
| [check-after-the-fourth-fixes](check-after-the-fourth-fixes.md) | Every run of the independent check after the fourth fixes, and the case that first showed H1 | Record of runs |
| [check-before-the-fourth-fixes](check-before-the-fourth-fixes.md) | Every run of the independent check before the fourth fixes | Record of runs |
| [check-after-the-third-fixes](check-after-the-third-fixes.md) | Every run of the independent check before and after the third fixes | Record of runs |
| [check-after-the-second-fixes](check-after-the-second-fixes.md) | Every run of the independent check after the second fixes | Record of runs |
| [check-after-the-first-fixes](check-after-the-first-fixes.md) | Every run of the independent check after the first fixes since `a69ddc4f` | Record of runs |
| [final-check](final-check.md) | Every run of the final independent check on separate machines: an hour of faults, upgrades, views and clients | Record of runs |
| [final-check-one-machine](final-check-one-machine.md) | Every run of the final independent check on one machine, with its failures | Record of runs |
| [check-after-the-fronts](check-after-the-fronts.md) | Every run of the independent check after the request path and the index changed | Record of runs |
| [baseline](baseline.md) | The figures before the speed work, and where an append's time went | Record of runs |
| [earlier-runs](earlier-runs.md) | The figures of earlier builds, for every scenario | Record of runs |
| [figures-at-the-fronts](figures-at-the-fronts.md) | Every scenario's figures when the fronts were new | Record of runs |
| [full-runs](full-runs.md) | The full on-sale against `2f8ca06c` and the first version, with storms and kills | Record of runs |
| [gains](gains.md) | Ten steps timed against their parents, and which of them show | Record of runs |
| [first-version](first-version.md) | The first version that sold tickets, against which later ones are measured | Record of runs |
| [first-use](first-use.md) | The demo and each quickstart, tried from a fresh clone | Record of runs |
| [check-of-consumers](check-of-consumers.md) | An independent check of handlers' keys, lags, alerts and Spring's views | Record of runs |
| [check-of-cursors](check-of-cursors.md) | An independent check of cursors | Record of runs |
| [check-of-delays](check-of-delays.md) | An independent check of measured delays | Record of runs |
| [check-of-follow-ups](check-of-follow-ups.md) | An independent check of declined and large follow-ups, and of the index's merges | Record of runs |
| [check-of-guards-and-upgrade](check-of-guards-and-upgrade.md) | An independent check of ids in address lists, certificates' roles, scoped keys and the upgrade | Record of runs |
| [check-of-restores](check-of-restores.md) | An independent check of restores, promotions and imports | Record of runs |
| [check-of-the-later-changes](check-of-the-later-changes.md) | An independent check of the later changes | Record of runs |
| [check-after-format-6](check-after-format-6.md) | The check after entry format 6 | Record of runs |
| [cost-of-format-6](cost-of-format-6.md) | What entry format 6 and its fixes cost | Record of runs |
| [check-of-bundles](check-of-bundles.md) | An independent check of the rebuilt append path | Record of runs |
| [check-of-spares](check-of-spares.md) | An independent attempt to lose a sale through a spare | Record of runs |
| [check-of-speed](check-of-speed.md) | An independent check of packed counts, the gate for crowds and the syncs | Record of runs |
| [check-of-reads-and-audits](check-of-reads-and-audits.md) | An independent check of balances, reads by time and the audit in parts | Record of runs |
| [check-in-the-middle](check-in-the-middle.md) | The promises, checked under faults on the rebuilt path | Record of runs |
| [check-of-late-fixes](check-of-late-fixes.md) | An independent reading of a spare's way back, and of the last changes to the path | Record of runs |
| [check-of-slow-voters-and-recovery](check-of-slow-voters-and-recovery.md) | An independent check of slow voters, scan budgets, restores and disputed indexes | Record of runs |
| [check-of-the-index-at-the-peak](check-of-the-index-at-the-peak.md) | An independent check of the index at the peak | Record of runs |
| [check-of-picks](check-of-picks.md) | An independent attempt to sell a picked seat twice | Record of runs |
| [check-of-the-path](check-of-the-path.md) | An independent check of the append path, the client and the gateway | Record of runs |
| [the-manual-tried](the-manual-tried.md) | The rewritten manual, followed by a first user | Record of runs |
| [earlier-verification](earlier-verification.md) | The results of the checks, as the manual gave them at `f2594d53` | Record of runs |
| [review-at-the-end](review-at-the-end.md) | A second reading of the last changes, and of the shorter manual | Record of a review |
| [reproductions-at-the-end](reproductions-at-the-end.md) | Every reproduction of an earlier bug, run again | Record of runs |
| [check-at-the-end](check-at-the-end.md) | The promises, checked after the last fixes, and for ten minutes at the full rate | Record of runs |
| [one-build](one-build.md) | Every scenario on one build | Record of runs |
| [runs-after-the-consumers-fix](runs-after-the-consumers-fix.md) | Fault runs after the fixes to consumers and slow voters | Record of runs |

## Experiments and paths not taken

Nothing here is part of the build. [paths/](paths) has more than these, which the entries above describe.

- [erasure](paths/erasure/README.md): erasing data in place, which is built but not yet safe to offer
- [follow-ups](paths/follow-ups) and [scopes](paths/scopes): the probes and losing designs of those two entries
- [spikes](paths/spikes/README.md): the throwaway programs that chose the design
- [rejoin-extended](paths/rejoin-extended/README.md): a model of the rejoin rules
- [rejoin-seal](paths/rejoin-seal/README.md): that model with the seal and the floor
- [index-levelled-compaction](paths/index-levelled-compaction/README.md): the compaction that lost
- [io-uring-client](paths/io-uring-client/client.patch): the client on io_uring, which saved nothing
- [prepared-files](paths/prepared-files): a probe of what a sync costs
- [larger-stubs](paths/larger-stubs/index.patch): a larger cache of active tags, superseded by
  [one that grows](index-stubs.md#a-cache-that-holds-them)
- [fronts](paths/fronts): prefetching in the serial step, which gained nothing, and timers for a commit's stages
- [lingering-calls](paths/lingering-calls), [block-decoders](paths/block-decoders) and [index-posting-rows](paths/index-posting-rows): three more designs that lost
- [segment-copy](paths/segment-copy/README.md): catching up by copying files, as a script; superseded by
  [copying-files](copying-files.md)
- [import-source](paths/import-source/Source.java): the lines that imports were timed with
- [spare-cores](paths/spare-cores/README.md): catching up at idle priority
- [paced-copy](paths/paced-copy/README.md): copying files at a fixed rate, which doubled the time
- [h2-after-a-crash](paths/h2-after-a-crash): programs that crash an H2 file again and again, and read what is left
- [accept-loss-after-a-reboot](paths/accept-loss-after-a-reboot): the script of L4, for a laggard that keeps a seal
- [http-backlog](paths/http-backlog/pool.c): a pool of HTTP connections that is offered more than a node can do
- [one-way-partition](paths/one-way-partition/run.py): a script that repeats a slow recovery of five voters
