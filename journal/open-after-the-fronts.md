# What was open after the fronts were built

The roadmap at `adb63f2d`, with the runs and seeds behind each entry. [The roadmap](../README.md#known-issues) has what is open now.

## Known bugs

None is known to lose data or give a wrong answer, within [the promises](../docs/guarantees.md#assumptions).
[lab/known-bugs](../lab/known-bugs/README.md) has scripts for some.

| Bug | Meanwhile |
|---|---|
| A restart ends the distrust of a front whose index differed from the leader's. If the leader's is the wrong one, it goes on using it until its audit ends. Both need [wrong memory](../docs/guarantees.md#assumptions) first. | Run `kestrel verify` when the status warns of it. |
| A follower with a full or hung disk stays ready, and HTTP reads there wait until their timeout. | Stop that node. |
| A full volume other than the log's stops all commits while every status is green. | Watch the free space of each volume. |
| The console says "healthy" beside a dead read replica, a failing archive or a stopped view. | Use [the alerts](../docs/monitoring.md). |
| After a vouch, a rebooted voter that holds an uncommitted event beyond the fork point exits. | Move its folder away, and start it again. |
| A fork is copied aside uncompressed, so a voter with a long one and a full disk does not heal. | Empty that voter. |
| A leader whose read of the log hangs casts no more votes. If the others need its vote, they wait until the read returns. | Their status names that node. |
| A sole voter, or a cluster that is stopped as a whole, serves nothing after an upgrade from `a69ddc4f` until its index has been [audited](../docs/operations.md#upgrading). That takes hours on a long log. | Roll through `2f8ca06c`, one voter at a time. |
| An append with the most tags, 640,000, each under three rules, is always refused by a node with 512 MiB of heap. | Split it, or raise the heap. |
| Commits pause for six seconds, not two, if a starved leader judges an append of 1 MiB or more, and another leader gave way for that in the last ten minutes. | |
| On full cores, healing can take over its 90 or 120 seconds, and answers can be seconds late. After an overload, unary calls stay slow for up to 10 seconds. A large pool of HTTP connections gets refusals for as long as the load is near the cluster's limit. | Leave cores spare, and use the clients' streams. |
| A condition whose timeout is far below its cost settles only after very many resends: 1,700 for two seconds of work with 100 ms. | Give it a longer timeout. |
| A crowd slows other appends by 1.7 to 7 times, and buyers who read and then append win only loosely in their order of arrival. | Use a rule, which needs no read. |
| Catching up at the full rate slows commits fourfold. | |

## Open failures of the fault run

- The hour of faults in which [some appends did not settle](final-check.md#calls-that-did-not-settle) has not
  been repeated in full since [its cause](bugs/H1-costly-conditions-never-settle.md) was fixed. The one try
  [ended after 41 minutes](check-after-the-last-fixes.md#the-hour). `lab/blackbox/run --only L1x5` runs it.
- Edition `v5`, with hung disks and reads and a leader that cannot be called, is not the default: giving way takes up to
  1.3 of the 2 seconds allowed, which is [too little slack](hung-disks-in-the-fault-run.md) for busy cores.
- **Two clusters of five voters on 8 cores heal only narrowly.** On three builds, one of the seeds 314124777 and
  778909999 broke `HEALS_BY_ITSELF`. The starved leader commits about 250 appends a second and refuses the rest, so a
  probe through a follower rarely gets its turn. No answer was wrong. Larger batches
  [help modestly](starved-cores.md#the-pair-fails-again), but too few runs have followed to call it cured.
- Seed 965919537 of `v2` (TLS, 10,000 a second, 8 cores) used to answer late in one run of three. It has
  [passed ten runs](fault-runs.md#seed-965919537-with-every-slow-append-traced) since HTTP got more event
  loops, but an answer has still come 2.1 s past its deadline, of the 3 s allowed.
- Starved leaders [can still give way](consensus-core.md#giving-way-in-vain) to each other. A change of
  leader breaks off the addition of a voter; `kestrel member` then asks again, but a caller of the API must do so itself.

## The hot show and overload

1. With a killed leader, overload commits [73% of the survivors' peak](figures-at-the-fronts.md#faults-and-overload), not 80%, and
   takes 3.5 s to recover. The new leader is [still compiling](overload.md#after-a-kill). Clients also resend
   up to 200,000 calls a second then.
2. Unary calls collapse after a kill under overload, to 11% of their peak. They recover once the load falls. A refusal
   over HTTP costs over half as much as a small append, so little is committed while a backlog is shed.
   An append of 8 MB holds others up for about 45 ms.
3. In a first storm, bystanders' p99 is [3 to 7 times](figures-at-the-fronts.md#storms) the usual, not 2. The crowd is answered in
   0.35 to 0.44 s, not 0.25. See [the journal](client-path.md#one-limit-on-calls-in-flight). The storms miss
   their targets on 8 cores too, and nothing but that limit paces a crowd that arrives over a second, as in `onsale`.
4. Voters with 4 cores that all restart under load needed 16 s to be back at their rate, not one second.

## What the Java client no longer guarantees

Its [one limit on calls in flight](client-path.md#one-limit-on-calls-in-flight) gave these up, and its tests no longer assert them.

- An outage used to hold no call back. Now 5,000 calls take up to 0.8 s to be sent, or 2.5 s if the cluster was congested before.
- An append that waits for its turn used to give up its place as soon as a later one was answered. Now that takes reviews of the limit, 100 ms each: up to five for 125 calls.
- A client whose cluster had moved further away used to send a burst of 500 calls at once. Now it sends 20, and needs up to five more round trips to have 500 in flight.
- A slight but lasting excess used to be met by refusing new calls alone. Now calls that have already waited in the queue are refused too, unsent.
- Fifty decisions on one fact used to share 3 reads and 4 appends. Now each that starts before the first answer reads for itself: 11 reads and 5 appends, and no test bounds the reads.

## Recovery

- Clients and readers are judged by position alone, so [a false vouch can miss one](../docs/recovery.md#histories). Closing that needs a hash beside each position, in answers and checkpoints.
- The seal has not been tried under systemd, in a container, or across a real reboot.
- Nothing notices a peer message that changes without a new protocol version.
- After power loss on every node, a cluster under full load commits a tenth of its rate for about 35 s: its code is cold, and on a long log its look-ups too.
- On full cores, a voter that leads for the first time needs [tens of seconds](consensus-core.md#five-voters-after-a-one-way-partition) to reach its predecessor's rate.
- A leader does not notice appends that hang before its sequencer.
- Calls made on the client's own thread keep their deadline only as well as that thread does.
- A streamed count is silent until it ends.

## The main job

- With its ahead-of-time cache, JDK 25 [sometimes compiles one method over and over](warm-up.md#a-compiler-that-never-finishes). Less inlining should make that cheap, but does not end it.
- Every group's p99, and `spread`: see [performance](../docs/performance.md) and the next steps in [the journal](tail-latency.md).
- Both 60 s runs of `onsale` on the final build, on a busy host, slowed down near their end, and one refused half a million calls. Whether the host alone did that is not known. Twice the peak is [not carried](figures-at-the-fronts.md#the-main-job).
- When the host takes about half of the cores, the on-sale [commits 51,000 to 92,000 a second](page-cache-reads.md#at-full-size) and leaves up to 1.2 million calls unanswered.
- `failover` has up to 10 slow seconds, not 1, and one polite stop in five paused commits for 140 ms, not 100. `spread` has had no full search on a quiet host since `42792f3`, and the limits of etcd and UmaDB need a new one.
- The ten-minute run has not been repeated with the tag summaries.
- From files, an AND of tags costs twice what it does from memory while the large tag's blocks are [cached](costly-queries.md#a-cache-of-decoded-blocks). The first time, or beyond about 7 million events in that tag, it costs 25 times as much.
- An append costs about twice its target, and allocates 15 KB, not 4. [A third of the time](fronts.md#where-the-time-goes) goes to each message in the kernel, in Netty and in waking threads.
- The serial step caps `spread` near 330,000 a second. Copying and hashing a batch could leave that thread. Bundles are not compressed.
- A new leader is slow while it compiles, and clients then shed calls. [The ahead-of-time cache](warm-up.md) shortens that. It made no measurable difference to the first rush.
- On another JDK than the release was built with, a node has that cache only from its second start. A release that brought its own Java runtime would close that gap.
- On separate machines the on-sale has run at 45,000 a second, with a worst p99 of 0.9 s. Beyond that their network was full.
- The request path (client, gateway, commit and admission) should be shorter, and [has grown](fronts.md#what-it-missed).
- Hold it for ten minutes with full-size events, on a disk that has room. Run the full rate on a real network.
- The rate limits of flushes and compactions were each measured in one run or a pair, not three times alternately.

## Scale

- At the full rate on one machine, catching up [misses its targets](copying-files.md#at-the-full-rate), because three voters and the copy share one disk.  No full-size run there has
  been taken to its end. On separate machines, at 7,200 appends a second, the targets were met. A copy has no pace: a fixed one [lowered the p99 and doubled the time](copying-files.md#a-pace).
- A copy's source is a voter or the archive, and not yet a replica's parent. A voter that is needed for commits gives up the segments that it has not yet put in place. If its log
  has passed its floor, it counts again after putting them there only once a barrier has committed. An index without a digest gets one only by a rebuild.
- `history --aged` [does not carry the full rate](figures-at-the-fronts.md#scale) with three voters on 32 cores. Each cold look-up is handed to a pool's thread by itself.
- After a burst of writes, new keys read files until the filter of keys has grown.
- Saving the filter of keys ignores the free space, and an audit of tags keeps replaced files on a full disk. Segments of backups and archives are cut by stored bytes, so very compressible ones are slow to hash.
- The filter of keys and the tag summaries are built anew after an index is copied or restored, and a restart begins the summaries' build again. That takes about six hours at 30 billion events, by extrapolation, and the node may lead meanwhile.
- `history` has not run on a long log at the full rate. At that rate with 4 GiB a node, a killed one took 24 s to be ready. Nothing has run on a file system that compresses.
- With 595 read replicas on 14 machines, their lag's p99 was 9.6 s, where an earlier build on 23 had 88 ms. Whether the fuller machines or the deeper tree did that is not known. While a tenth of them fail, subscribers' p99 is 2 to 4 s.
  Read replicas slow buyers down when they share the voters' machine. That they no longer slow three voters at the full rate has not been measured.
- A small voter peaks at 189 to 197 MiB of its 200, and has not been watched beyond a few gigabytes of log.

## Import, archive, views and clients

- [An import](../docs/importing.md) cannot take events back, carries no rules or closed keys, and leaves copying its folder to other tools. It has not run beyond 26 million events, or 8 million
  with random keys, whose filters then still fit in memory, and fault runs do not start from one. `read --export` fetches one megabyte at a time.
- [The archive](../docs/archive.md) has run against one S3 server, on the same machine, at 20,000 appends a second and 8 million events at most. There its index checkpoint saved a restore next to no time, and its effect on
  the tail was below the noise. Nothing rereads it by itself, limits its bandwidth, or takes a Kubernetes web identity. A restore cannot resume, writes on one thread, and cannot stop within a batch of
  imported events. `kestrel backup` takes no index. Index files that a voter was uploading when it left for good stay in the bucket. A small node's memory with the S3 library is unmeasured.
- No fault run damages an entry on every voter on purpose.
- The console explains an append only as of now, and no groups; the Java client and the command line cannot ask for that. It is tested in Chromium only.
  [The recipe for forgetting](../docs/modelling.md#forgetting-a-person) reads a key from SQL for each field, has no key rotation, and is not used by the example's box office.
- [Compression](../docs/capacity.md#compression) has run on 4 GB a node. Its cost to the latency of appends has been measured in quiet times, and not in a rush on a disk that is nearly full. A node compresses one segment at a time. The console does not show when the disk will be full.
- [The TypeScript client](../clients/typescript/README.md) is in no registry and has no licence field. Its throughput is unmeasured, and it is not in `torture`. It has no groups, flow control
  or admin calls, and uses a read replica only if it is given its address. With TLS to an IP address, grpc-js makes Node print a deprecation warning.
- [The Spring Boot starter](../integrations/spring/README.md) has no timers for calls and no metadata for editors, and JPA cannot join a view's transaction. Its tests run on SQLite and on Java 25 only, and none checks that the launcher's build fetches no Spring.
  The shaded jars come with no sources, and are untried in a native image. Records cannot be migrated from an older shape, except by a mapper of your own.
- [Read views](../docs/views.md) run on PostgreSQL and SQLite only, and are not in `torture`. Nobody takes over from a retry of a parked event that hangs, or from a statement that hangs inside SQLite.
  Each instance receives the whole query, and at the full rate `bench views` [falls behind](figures-at-the-fronts.md#scale), as PostgreSQL takes fewer events than arrive.
  Parked events can be retried only from Java. A read replica's console shows no views.
  A rebuild that is given up keeps its tables until a later version goes live.
- The repository has no licence, so no client can be published yet.
- [The Python client](../clients/python/README.md) is in no registry and has no licence field. Its throughput is unmeasured, and it is not in `torture`. It has no admin calls, groups
  or streamed reads. A search that is slow is begun again with twice the time.

## The house

- `PlantedPauseTest` fails on two cores, where the checker excuses too much of its planted pause as starvation.
- No test holds the memory of forwarded appends, or of the JDK's own TLS, against the memory account.
- zstd-jni is [held at 1.5.7-17](native-crash.md), since later releases can mix their functions with RocksDB's. Its authors have not been told.
- The fault run does not notice an archive that has no checkpoint of the index at all. No test in the suite has a replacement of a voter fail, since that takes minutes.
- `fleet` on one machine and with `--large`, and `failover` of followers, last ran on earlier builds.
- No test covers a client with read replicas leaving a slow follower.
- The fault run's file system takes no direct reads, and its loopback never compresses frames.
- No test runs the example for UmaDB's Python client, the systemd unit, or the commands for benchmarks and fault runs in the documents.
- The suite takes 96 minutes on two cores, and two of its tests failed there on `c71b6844`. Their probable causes
  have [since](bugs/K6-planted-bug-missed.md) been [removed](bugs/K5-K6-archive-test.md), but it has not run there again.
- The fault run, consensus and the archive still have words of our own, such as `Door`, `mend`, `witness` and `patience`.
- The archive has not run against Amazon S3. No test evaluates the example alerts, or runs the DCB project's suite or those of UmaDB's clients. Nothing has run on another system than Linux.
- A first `kestrel backup` runs at about 100 MB/s. The Dockerfile is untested. There is no licence file yet.
