# Changes up to `e82adefd`

The changelog as it was written then, fix by fix. [The changelog](../CHANGELOG.md) keeps the upgrade steps that still hold.

## From `d09e3105` to `e82adefd`

### Fixed

- A vouch cannot cut an acknowledged sale, and no start or failed `up` erases the proof that a disk is old.
- Damage to a voter's last writes cannot pass for an unfinished write. A read replica syncs events before it serves
  them.
- A promotion, restore, repair or salvage takes the best copy of each entry. `restore --rules` begins with the given
  rules.
- Exports, salvage and imports carry rules, closed keys and consumers.
- Slow or failing deletes do not hold the archive back.
- Follow-ups, rules and consumers stay within a node's memory, and a folder that holds a huge one comes up.
- A second voter's index confirms each append and follow-up, and a third settles a difference. In `details.fronts`,
  `confirmed` and `unconfirmed` replace `checked`.
- A step of the clocks stays held back through restarts and changes of voters. Declines do not run the log's time ahead.
- A running client stops if a vouch lost its position. `append` and `tail` take `--history`.
- An ended receipt leaves its append's key open. Changes to consumers take a key, and then take effect once. `replay`
  and `discard` take exactly what is parked.
- Axon's engine confirms only what is stored, with the events of subscribing handlers. Lazy Spring listeners run.
- A traced resend over UmaDB's protocol or /dcb gets the first attempt's answer.
- `rule set` and `rule check` name a type or tag that no event has. The example shop keeps the three rules.
- The Kafka relay gets through large appends and outages. A view is built again if its database goes back to before it.
- A read replica leaves a voter whose disk is stuck. A small one frees a full disk, and holds one large entry at a time.
- A follower with a full disk votes, and moves a long fork aside in pieces. A damaged `log/owner` or `format`, an added or
  lagging voter's damaged log, and an active segment that was deleted or replaced all heal.
- A seal proves a snapshot old wherever it is mounted. A voter that crashes in a vouch, or misses an accepted loss that
  keeps its events, returns.
- A clock that has run on outweighs rebooted ones. `confirm-clock` answers once a majority has it on disk.
- A leader that is too small for a follow-up hands over.
- `promote --rules` begins with the given rules, and `--through` keeps the records after its event. A copy of an archive
  without `histories/` fails its check. `salvage` reads `log/damaged/`. No import takes a failed export for whole.
- A message loses an attempt only if its worker got it, a crash parks only its cause, and a nack's delay outlasts a
  change of leader. A new leader deals no acknowledged message again. Handlers for one order key do not overlap, and no
  worker ends or stalls for a handler that fails or hangs. Other consumers, or one large message, do not stall a consumer.
- A lagging voter gives the leader's term. Java's `onlyIn`, `history` in Python's and TypeScript's calls, and `--history`
  in `read` and `consumer create` tie a position to its history.
- A Java client's appends that share a tag commit in the order of their calls. `inAnyOrder()` opts out.
- The Java client limits reads apart from appends, so an excess of one does not refuse the other.
- A strict consumer reads on however many keys its parked messages hold.
- Subscribers that catch up do not starve HTTP reads on a busy node.
- A node that has missed a vouch, and has no leader or has just woken from a pause, does not call the new history invalid.
  A voter that missed one rejoins also if the others have been replaced since.
- Clients wait for a large call on a slow link, and leave a frozen node. TypeScript calls an oversized request invalid,
  and uses TLS to an IP address. A gRPC subscription ends on a node with no leader.
- Only its own version can change a view's table. A true vouch stops no view or Axon processor, and a hung handler is
  given up during an outage too. A `@Transactional` method joins a view beside JPA.
- Axon commits no token for events that were rejected, and its reset works across vouches and older backups.
- A scoped token can repeat a decision, and `explain` knows receipts and follow-ups. A revoked token's calls and
  connections end. Idle connections get no read refused. Once every node is upgraded, `token add --own-keys` keeps other
  tokens from closing a service's keys.
- No index file answers before it has been checked, and most of the index's memory is checked on each use.
- A voter that gives up commits which a power cut made it forget raises the alarm. One that was silent during an accepted
  loss follows, and keeps a copy.
- Drifted or corrected clocks, or a slow one beside an absent voter, release no hold early.
- A leader that refuses calls, is starved, loses large packets or resolves nothing is replaced sooner. Costly conditions
  with short timeouts, and appends with very many contested balances, settle.
- An import refuses an export that broke off. `d09e3105` cannot restore a backup of format 5 that this build took.
- A true vouch stops no `EventSource`. A view gives up a statement that hangs in SQLite. Axon keeps null metadata.
- A missing `log/owner` is written again. Rules beyond 64 MiB are kept on the disk.
- A Java client serves the backlog of an outage. By default it holds 100,000 to a million calls, as its heap allows.
- Axon's `tokenAt` works under `--read-types`, if the engine is given those types.
- A scoped token sees only its own limit's balance. `explain` gives the figures of the rules that it judged by.
- A killed import knows if it lacks a record. A restored folder has its backup's entry format, and a copy of its lineage.
- `promote` and `restore` end when a quota is full.
- A local node does not outlive a parent that is killed as it starts.
- A switch that is both a flag and a setting is on. `up` takes relative paths from the current folder.
- The status and the console show dead voters and replicas, and a release's name ends in its protocol and format.

## From `2f8ca06c` to `d09e3105`

### Faster

[Performance](../docs/performance.md) has the figures.

- Every voter looks up its own clients' appends, so the leader does less.
- Batches are compressed, on disk and on the network: about 104 bytes for an event of the on-sale, not 394.
- A new key costs no disk read, and a cold tag one. Nodes rewrite their index files for that, in the background, so the
  archive's next checkpoint of the index is a whole one.
- A killed leader is noticed sooner, and its successor is at full speed sooner.
- Rivals for a hot tag hear sooner that it is sold out.
- After a power cut a voter syncs its files side by side, so one slow disk holds up the cluster less.
- A node that catches up paces its copy by the cluster's latency.
- When the cluster slows down, the Java client keeps its backlog instead of refusing it.

### Fixed

- **Lost or reused positions.** Disks from an earlier set of voters could elect a leader. A false vouch reused positions
  under the same history id. A rolled-back cluster served while its archive was away. A term or membership that changed
  on one disk, with right checksums, could spread.
- **Wrong effects.** A view's handler could commit behind the view, and take effect twice. An `EventSource` resumed in
  another history. Axon took new events for replays after a restore. A command could reach another cluster. UmaDB's
  `after` in a read was ignored. A retry under a new trace got `KeyReused`.
- **Names.** One name that listed two clusters led a client to the first, and is now refused. Python and TypeScript
  could stay at an unready host of a shared name.
- **Needless failures.** Stuck subscribers could get a read refused. TypeScript said Unknown of an append that was
  refused while the history changed.
- **False health.** A follower with a full or hung disk stayed ready, a full volume under the index showed nowhere, and
  the console said "healthy" beside a dead replica or a stopped view.
- **Outages.** A leader whose read of the log hung cast no more votes. With an archive, a majority that started on empty
  disks could keep the cluster down after its own disks were back. A peer that answered at another voter's address
  counted twice in healing. A restore gave up on a bucket whose answers were damaged on their way.
- **Everyday inputs.** Files and bodies may have a byte order mark. Times may be as PostgreSQL, Python and `date` print
  them. Nodes start with a `noexec` or read-only temporary folder, and with your own heap or collector flags.

## Since `a69ddc4f`

### What you must change

- A group's keys count towards its 8 MiB beyond their first 512 KiB in all.
- `member vouch` covers only the runs of a node that it has heard of, so start every voter that is left first.
- A view's instance that spends two leases on one transaction leaves it to another, and next time allows twice as long.
- After exit code 5, repeat `kestrel rule set` or `remove` with the `--key` that it printed. In Java, use
  `Admin.change`.
- A command for a cluster in a folder (`--dir`, or `./data`) exits with 4 at once if none of its nodes runs.
- Load `deploy/alerts.yml` again.

### Fixed: lost data

- An archive whose share went away during an upload could be begun again on the voter's own disk, and pass for current.
- An acknowledged position could go to another event: with a disk that its seal proved old, a disk from when its node
  voted alone, another cluster's `log/`, a replaced process that woke, an old seal in a new history, or one empty and
  one old disk of five at `--rollback-tolerance 1`. See [who may vote](who-may-vote.md).
- A disk from when two voted no longer elects a leader with the voter that was removed. So if the voter that stays alone
  reboots within that removal, or within the addition of a second, it may wait for `member vouch`.
- Disks from before a cluster grew, or a voter was replaced, could elect a leader among the earlier voters. So
  could disks from while a founder was removed, and disks that a later voter called but that could not call it back.
  So could disks that took a moved voter's former machine for it, or that it called before it had read its log.
  So could disks, also a sole voter's, that took a spare at the address of a failed addition for a later voter.
- A node's start no longer removes the seal of another on its machine whose folder is being replaced by an old copy.
- A voter whose seal proves a commit that the cluster has gone on without serves nothing, and says so.
- At the first start after an upgrade, a `log/` is held against the other voters' before its node stands, or against a
  sole voter's index.
- At the first start after an upgrade, voters tell another cluster's `log/` by its barriers, also before the first event.
- A voter whose seal folder is hidden while it enters a new history leaves nothing there that could bless an old disk.
- `--accept-loss` keeps the most complete log, and is refused beside a leader, also at a voter that is half refilled.
  Afterwards no voter leads without the log that was kept.
- A node syncs a data folder that was copied or moved before it counts, and so does a voter with no seal. A power cut
  could take its whole log.
- A repair keeps a suspect segment until its replacement is whole. It could destroy the only intact copy of an event.
- A failed write or sync stops the node also in the index, in a copy, in compression and in the scrubber.
- Damage to a compressed segment's header costs no event, in a log, an archive or a backup.
- An unreadable sector in a backup, or in an archive's folder, costs only its block and what follows, and is named.
- A cluster that its own archive shows to have lost entries
  [stops](../docs/recovery.md#when-the-cluster-is-behind-its-archive) until it is restored or the loss is accepted, and
  deletes nothing from the archive. A voter that starts waits up to ten seconds for an archive that does not answer.
  This also stops a cluster that was rolled back before the upgrade, and went on with a warning about its archive.
- Voters that are behind their archive do not condemn or outrank a right disk that is put back, and their seals do not
  keep it stopped. That also holds for one that lacks the archive's end.
- A voter that returns after an accepted loss with more events than were kept stops and keeps its log, whatever their
  terms. So does one whose further events were never acknowledged: move its folder elsewhere. So does one with
  fewer events, if the new history lacks any of them.
- A voter whose committed events a rolled-back majority lacks
  [keeps its log and says so](../docs/recovery.md#when-the-majority-may-be-wrong). With `--archive`, a forked log is replaced
  only once the archive has the majority's entries, and so not while it refuses access. A reboot does not change that.
- A voter whose log had forked in the leader's own term acknowledged later entries, so that they could commit on one disk.
- Voters that are behind their archive also give way to a voter that was added after their snapshots.
- A rolled-back voter that was down when the others found the loss is not elected over the right disks, and no loss is
  accepted from its log. A voter that starts does not stand until it has heard where its archive ends, or waited ten
  seconds, and until it has compared the two it answers no read replica.
- `--accept-loss` could begin a second history, from a shorter log, while the most complete voter restarted into the
  first. The others now wait ten seconds for that voter.
- `backup --check` and a plain `restore` refuse an interrupted backup, and a place that holds none of the log. An
  archive that vanishes is noticed while the cluster is idle too, and by a voter whose `archive-seen` is unreadable or
  damaged. That file now has a version and a checksum.
- The archive is listed, and added to, three times in each `--archive-interval-ms`, so it gets three times the requests.
  That keeps it within one interval also behind a slow follower, or beside one that rebuilds its index.
- Another voter takes the archive over from a follower that is only slow. `KestrelArchiveBehind` now goes by the
  leader's lag.
- A backup of more than 512 runs that loses a file is mended by the next run. Damage to the archive's last entry is
  repaired from it. `restore --through` saves every event before a damaged block.
- `train`, `demo`, `tickets`, `bench` and `torture` no longer give `KESTREL_` settings, such as the real archive, to
  their throwaway nodes.
- A command whose output cannot be written exits with 1. `cluster.json`, and a folder that `import --check` has passed,
  survive a power loss.

### Fixed: wrong answers

- Axon could miss one event of an entity that has over 512, and still append. A stream from `LATEST` could miss the
  caller's next append; opening one now waits for the head.
- After a restore, a reset of an Axon processor no longer takes new events for replays. Tokens hold a time for that.
  Axon 5.0.1 has no reset of its own, so [the guide](../docs/compatibility.md#spring-boot-junit-and-axon) says how to do it in the token store.
  A reset from an earlier token, which has no time, fails and says what to do.
- A leader whose commit thread had stalled could confirm a resend or an `abandon`, or call a key reused, for an append
  that never committed. After a failed hand-over it could answer Declined or Conflict from an old state. Every answer
  that writes nothing, a duplicate too, now waits for a majority to confirm the leader.
- The scrubber and `kestrel verify` hold the whole index against the log, and so find one that is wrong although its
  checksums are right. A voter whose index fails another node's check is told, and checks its own.
- In the Java client, a second `onlyIf` or `within` on an `Append`, and a second `less` on a `Limit` or `Rule`, adds to
  the first. It used to replace it, which silently dropped a guard.
- Axon's `either(x, havingAnyTag())` matches everything, and Python's `QueryItem` takes a lone string as one name.
- Java's `decide` no longer reports a neighbour's sale after logic has returned null, or fails an order for a
  neighbour's bad request or over a stale read. A blocking call on the event loop sends nothing before it throws. A
  consumer that throws `CancellationException` fails its subscription.
- In every client, a keyed decision that has committed is accepted again even if its logic throws, or its verdict is
  invalid, on the facts as they are now.
- On H2, a view parked good events if a right, a schema or a function was missing, or the database was read-only.
  It did so too if H2 could not read its file, or write a temporary one.
- Views: `retryParked` never adopts a new history, and works inside a Spring transaction. Statements on
  `sql.connection()` keep their order with `update`. On PostgreSQL a switch waits for older snapshots.
- A view no longer loses or repeats events when its transaction ends under the handler, as on H2 after a deadlock that
  the handler catches, or when it sets the isolation level. A commit after such a rollback is refused, and on H2 so is
  any other statement. That costs one more query before each, which can halve the rate of a handler of trivial ones.
- On an H2 file, neither a crash while a writer stands still nor `ABORT_SESSION` of another session undoes a view's commit.
- `discardParked` waits for its partition's transaction, so that the retry after it frees the tag.
- In the ticket example, a `Booking` holds its history, so after a restore it cannot refund another fan's seat.
- A voter that holds its entries against another's digests asks again if an answer is late, and does not stand meanwhile.
- A read replica that finds no parent stops serving if a voter says that the cluster is behind its archive.
- After an accepted loss, a read replica stops serving as soon as it reaches one voter of the new history.
- A leader whose clock is wrong stamps events with the median of the voters' clocks.
- The scrubber and `kestrel verify` compare terms, memberships and barriers with the other voters, and put them right.
  One that has changed on a disk is no longer applied or passed on first: the new file `log/digests` shows it up.
  Without that file, terms that fall and a segment's `.offsets` file do, and in the last segment the other voters'
  digests.
- Each new file of the index is checked before it is used, so a bit that flips in memory no longer stays in it. That
  takes about a third more CPU for indexing. After an upgrade, a node audits its index once before it is ready.
  That goes on after a restart, and `kestrel up` waits for as long as an audit or a rebuild gets further.
- Look-ups and `kestrel verify` are no longer slow beside tens of megabytes of rules.
- A node whose log ends with other entries than those that it last synced counts as having lost data.
- `kestrel verify --data` no longer calls a folder damaged whose node was killed while it created or merged its index.
- The index could save a rule change or a closed key before its own log had. After a crash, `kestrel verify --data` then
  called the folder damaged.
- `kestrel verify --data` fails a folder that lacks its identity, its votes, or log that its other files know of.
  It also checks `log/owner`, `archive-seen` and the other small files, and notes damage to `log/digests`.
- An archive that is back is no longer reported as failing until it has caught up.
- `kestrel abandon` says that it speaks only of appends. It never cancelled a change of the rules.
- `--dir` never reaches another cluster on the same ports, and `down` on a copy of a folder spares the original.
- The Java client's `admin()` and `status()` keep to its history. A rule could be set in another cluster that had one of
  its addresses. The `member` commands and `status` no longer take such a node for a member.
- `rule`, `append`, `read`, `backup` and the other commands refuse addresses that lead to two clusters. They went to the
  first that was ready. `status` then ends with 4, and its JSON has no `leader`, `head` or `history`.
- A locale that is not installed no longer changes tags and keys on the command line.
- An UmaDB append that ends with `UNAVAILABLE` may have committed. [Compatibility](../docs/compatibility.md#differences)
  said otherwise, and now says how to resend.
- An UmaDB resend is known whatever the order of its metadata, which the Python client changes by itself.
- An UmaDB resend that met a tracking marker could be told that its own event broke its condition.
- On `/dcb`, a resend whose events have ids is stored once.
- A read that waited for a position no longer shows it to a token that was revoked meanwhile.
- `kestrel rule` and Java's `Admin.change` called a change Invalid, as for a revoked token, although an earlier attempt
  could still take effect.
- `EventTypes` reads a number in an `Object`, a `Number` or a `JsonNode` as a `BigDecimal` if a double would change its
  value.
- In Java, `decide` called a sound order Invalid if its logic had made bad events from a lagging read.

### Fixed: clients that could stop a node

- Appends of many short names, sent through several followers at once, no longer exhaust the leader's heap. A request
  that a node could never hold is refused with the remedy, and not as overloaded.
- A caller with no token can no longer stop a node with many headers, or use up its open files by connecting. An HTTP
  request may have 128 headers.
- `token` commands that run at once no longer undo each other, and `token add` fails if it cannot print the secret.
  Padding cannot hide arguments from the audit log.
- A node no longer runs out of heap for appends with very many tags, wide counts, conditions or subscriptions, reads with
  many selections, or readers of large batches.
- A small voter among larger ones takes, applies and hands on the largest batches. It died of them at each start.
- Rules may have over 2 GiB in all. Those of over 64 MiB are stored in parts, and an earlier release that finds such an
  index rebuilds it.
- Unfinished or unread HTTP/2 frames, and unfinished lines of HTTP/1.1, can no longer exhaust the memory outside the heap.
- Answers that a client leaves unread can no longer exhaust a node. The status cuts long names of contested tags short.
- Long URLs, unknown fields and the threads of cancelled calls are charged for as long as a node holds them.
- Subscribers over HTTP no longer keep buffers that the memory account does not see.
- One UmaDB append can no longer exhaust a node's heap, or hold its threads.
- One token can no longer take every connection, and a revoked token loses those that it has.
- On a small node, one token's idle calls could leave no room for anybody's streamed reads.
- A reader that asked a follower for `/v1/cluster` on thousands of connections held up the appends that it forwards.
- One token can no longer hold every place for costly conditions, or all the memory for appends that other nodes
  forward.
- A group whose closed keys have more reasons than a small node can hold is Refused with the remedy, not Unknown for
  ever.
- Groups, metadata, wide text, pages and TLS connections are charged what they hold, so a node takes fewer of them at
  once.
- One writer could stall all commits with a wide clause, fill the heap with clauses that had lost, hold up all large
  appends with a costly condition, or leave costly conditions running on the leader after it had gone.

### Fixed: hangs and outages

- A change of members spent all of its `--timeout` on a frozen voter before it began.
- Voters that need the vote of one whose read hangs name it. They used to say that no action is needed.
- Many large rules that were set at once could make one batch far larger than its limit.
- `kestrel rule` and the Java client's calls for rules could stay at a node that was not ready.
- Events with much metadata could fill the heap of an application that runs a view.
- A removed node that still runs is not elected when the one voter that is left restarts.
- `kestrel up` resumes a cluster from which a voter was removed. It waited five minutes, and then killed it.
- Going back to `a69ddc4f` does not count as a reboot, and a loss that is accepted there does not block the next
  upgrade.
- Appends with costly conditions could miss their deadlines for ever, even on an idle cluster. A resend now goes on from
  where the last attempt ran out of time.
- A walk over a rare type of a common tag could take twenty times as long as it had to.
- A leader gives way when the other voters cannot call it, when no large packet reaches it, and when a read of its disk
  hangs. Each follower sends its leader about 33 kB a second to find that out.
- A sick leader gives way within two seconds also if the other voters have given way shortly before.
- On very slow or starved machines, one huge append no longer unseats each leader in turn without ever committing.
  A leader is waited for only if another has stalled in such an append too.
- No commit waits for an empty voter when a voter that was added later leads.
- An addition that waits for its new voter blocks no other change of members. `member remove` calls it off.
- A follower that restarts beside one whose disk hangs or is full no longer stops commits. If commits must wait for such
  a disk, the status says so.
- A voter whose log named it alone no longer counts as having lost data because it was refilled at an unlucky moment.
- An accepted loss need not be accepted again if a process restarts just then. After a vouch that came too early, the
  status names the command that repeats it.
- A voter that catches up goes on counting after each round of copying, and when its process restarts, so commits go on
  beside a dead one.
- A copy of the log outlasts answers that come late, and its source compresses nothing while the copier is slow.
- A node that forked and was then emptied no longer stops a cluster whose other processes restart.
- If a voter that is behind stands and so deposes the leader, the others elect another at once.
- `member remove` is refused if the voters that would remain cannot store entries. `member add` fails if the new node's
  disk is full. These commands and `verify` no longer wait for a node that has gone silent.
- A founder whose disk goes back to the state that `restore` or `import` left it in rejoins by itself.
- Setting tens of thousands of rules no longer stalls the index.
- A node that is paused or starved while it warms up no longer exits.
- Nor does one whose unpacked copy of RocksDB is deleted from the temporary folder before it is loaded.
- A bad line among good ones in the tokens file no longer stops a start, nor a stray byte `token revoke`.
- A subscription over HTTP or UmaDB's protocol ends when its node has lost the cluster, so that it can resume elsewhere.
- Clients notice a restore beside a node of the old history, and may have over 4,096 subscriptions. A Java scan keeps
  its timeout. A view carries on after its own lost connection, after its database has gone back, and beside a namesake
  in another schema.
- A bucket that is slow, far away or gives empty pages restores, repairs and takes uploads. An archive's share that
  hangs no longer hangs a node's reads. `restore` and `import` write segments on which the smallest voter can start.
- Over HTTP, data of millions of short JSON values is no longer refused for ever, or called too large.
- A node with 512 MiB takes the most tags under two rules. A resend gets its answer however many rules now cover it.
- Java and Python clients whose calls are short and rare notice a restore beside machines that are lost.
- Under a lasting overload a large pool of HTTP connections is refused, so its backlog drains. It was hardly ever.
- A read that fails for a moment on the leader no longer strands a follower.
- A read replica takes appends while its parent rebuilds its index, and slow replicas no longer keep healthy ones out of
  the tree.
- A read replica with the smallest heap follows, hands on and repairs the largest batches, and holds 100,000 rules.
  Large batches reach it in pieces, so they also cross a slow link.
- A node frees itself if the JDK hangs while many of its virtual threads load classes.

### Fixed: damage that did not heal

- A real bad sector is repaired, and no longer passes for a dying disk.
- Damage just before an entry that never committed is repaired, and no longer stops the node.
- A node that meets damage at start also asks voters that were added later, and a sole voter asks its archive.
- An event whose data looks like a record's header no longer hinders the repair of the real header before it, and no
  longer stops a node whose write of it was torn by a power cut.
- A node whose last write lies on a bad sector starts, and fetches that write from the other voters.
- A bad sector in `log/synced` no longer keeps a node down. Nor does a stray segment, or a small file with another's
  bytes.
- A full disk and a bad sector are recognised whatever the machine's language.
- Nor do a stray segment that sorts last, another file's bytes in `log/redo`, `log/lost`, `replica` or a restore's mark,
  or a damaged `behind-archive`. A restored folder whose mark is damaged can be founded on. Damage to a small file or to
  a segment's offsets is reported, and its bytes are kept.
- A read replica that has lost its file `format` learns it again, and goes on compressing.
- A restore uses the archive's checkpoints of an index that `4f49d9d` has written to.
- Copied segments arrive in `log/incoming/`, so `log/` may be a mount point, or a link to a disk that nodes share.
- An `index/` that is a mount point can be rebuilt, and replaced by a copy.
- A trial upgrade from `4f49d9d` under `--max-entry-format 1` can be undone.

### Added

- `torture` has an edition `v4`, which stalls single threads, and `--edition v5` adds hung disks, hung reads and a leader
  that cannot be called. Every edition now fails on a crash on a full disk, and on a healed cluster that fails most reads.

## Since `4f49d9d`

### What you must change

- **Upgrading from `4f49d9d` needs one full stop.** Later builds allow [rolling upgrades](../docs/operations.md#upgrading). Data
  folders and backups open as they are.
- `kestrel backup` writes the archive's format. Earlier backups can be checked and restored, but not added to.
- `--tokens` needs `--tls`. A node without tokens checks `Host` (see `--allow-host`), and every node checks `Origin`.
- Data folders and backups are private to their owner.
- A misspelt `KESTREL_` variable stops a command, and a URL in place of a path is an error.
- An operator's request that the cluster turns down has the HTTP error `rejected`, since `declined` now means a limit or
  a rule.
- The metric `kestrel_append_queue_bytes` is gone; use `kestrel_in_flight_bytes`. Many classes, and so loggers, have
  [new names](names.md#old-and-new-names).
- A release holds only the server, the operator's commands, the API's definitions and the documents. `demo`, `bench` and
  `torture` need a checkout.
- In the Java client:
  - `decide` sends limits to the store, and reads nothing for them. Import `Limit` from `io.kestrel.model`.
    `withPlainCondition` is gone, so count with facts instead.
  - A "no" closes the caller's key. A key that has committed other events gives the new `Outcome.KeyReused`.
  - `forEach` no longer runs on the event loop, unless it is given `Runnable::run`.
  - A subscription that begins beyond the head fails.
  - A token without TLS is refused when the client is built, as in the other clients. The `kestrel` command no longer
    sends one in the clear to loopback.
  - One adaptive limit on calls in flight replaces the earlier flow control.
    [The journal](client-path.md#one-limit-on-calls-in-flight) says what that gave up.
- `kestrel-axon` no longer brings a client, so add `kestrel-client-shaded`. Its tracking tokens carry the history id,
  and are refused after a restore.

### Added

- **[Limits and rules](../docs/modelling.md),** which the store checks at the commit, with the new answer Declined (HTTP
  412, exit code 6). See `kestrel rule`, `append --limit` and `/v1/rules`.
- **`abandon`** cancels an append whose outcome is unknown. An `Idempotency-Key` header is an append's key.
- **[The seal](../docs/membership.md#the-seal)** lets a restarted process count at once. `member vouch --all` ends the wait
  after a power cut.
- **[The archive](../docs/archive.md)** is a continuous backup in a folder or an S3-compatible bucket. `restore` can stop
  at a time, with `--until`. Entries that are damaged on every voter are repaired from it.
- **[Catching up by files](../server/node/CATCHING-UP.md):** a node that is far behind copies segments and an index from another
  voter or the archive.
- **[Compression](../docs/capacity.md#compression)** of old segments, and a forecast of when the disk will be full.
- **[`kestrel import`](../docs/importing.md)** makes a cluster from an existing history, and `kestrel read --export` prints
  one.
- **Clients for [Python](../clients/python/README.md) and [TypeScript](../clients/typescript/README.md).** One list of
  scenarios runs every client through kills, freezes and lost replies.
- **[Read views](../docs/views.md)** keep tables in PostgreSQL or H2 up to date, exactly once.
- **[A starter for Spring Boot](../integrations/spring/README.md)** 3.5 and 4, and `kestrel-client-shaded`, which cannot clash with an
  application's libraries. `kestrel-junit` is shaded too.
- The Java client has [events as records](../docs/client.md#events-as-records), facts with positions and times,
  `whenDeclined` and `async().follow`. A subscription has `next(timeout)` and `problem()`.
- The console [goes to a position, key or time](../docs/monitoring.md#the-console), shows rules, balances and views, and
  explains an append, as `POST /v1/explain` does.
- `/healthz` and `/readyz` need no token, and `/metrics` needs only the new `metrics` grant. Admin calls and denials go
  into [an audit log](../docs/security.md#the-audit-log).
- A release comes with [an ahead-of-time cache](../docs/operations.md#the-ahead-of-time-cache), which shortens a new leader's
  warm-up. On another JDK a node makes its own.
- `./kestrel tickets` runs [an example application](../examples/stadium/README.md), and there is a recipe for
  [forgetting a fan](../docs/modelling.md#forgetting-a-person).
- Over HTTP, `data` may be an object or a list. The gRPC server accepts `gzip`.
- `./kestrel test --quick` runs only the tests that take seconds.
- The benchmarks have `views`, `--rules`, `storm --returns`, `catchup --empty`, `history --aged`, and `overload --unary`
  and `--http`.
- `torture` checks limits, rules, Declined, `abandon`, copies and the archive. `--edition` replays the seeds of earlier
  builds.

### Changed

- Peers use BoringSSL where it loads, and a node with few cores has more compiler threads. So a secure cluster recovers
  sooner from a restart under load.
- `kestrel member add` and `replace` carry on through changes of leader, however long the copy takes.
- A second repair of the same segment is reported too.
- A leader whose index lags no longer cuts its batches down to a few appends.
- HTTP has twice as many event loops, so a crowd that reconnects after a restart on full cores is answered sooner.
- A voter lets only a few read replicas copy its files at once. A hundred that started together could exhaust a small
  heap.
- A voter that was wiped or rebooted goes on counting while it puts copied segments in place.
- A node with a machine of its own has a gRPC event loop for every two cores, up to eight, and not for every four.
- The Java client no longer takes a short slowdown of the cluster for an overload.
- A disk's reserved blocks no longer count towards its size, so a half-empty disk is not taken for nearly full.
- No commit waits for a voter that is catching up, while a majority has the log.
- A node that cannot serve appends leaves leadership to one that can. A leader under which nothing commits steps down
  within two seconds. `member add` waits for the new voter's index.
- Accepting a loss [begins a new history](../docs/recovery.md#accepting-a-loss), as a restore does.
  `verify` passes a node only if the voters confirm its log at that moment.
- One account bounds the memory of all requests, by token and by connection. An `Exchange` message may hold 100,000
  requests.
- Unary calls and forwarded appends are shed by their waiting time, like those on streams. In an overload, work that has
  waited an eighth of its timeout for a thread is Refused.
- Rivals for a hot tag take exclusive turns, and so win equally often.
- An idle subscription costs nothing for events that it does not match. A costly query slows only other costly queries,
  and a scan that changes node resumes where its search had got to.
- On a long log, the index keeps more files open and loads their filters in the background. The scrubber resumes after a
  restart.
- A small cluster that is restarted under load recovers sooner, and a restored one no longer replays its log through
  Raft.
- A voter feeds one read replica, not four.
- The default heap is up to 6.25 GiB, and holds the counts of about 40 million active tags.
- `kestrel status` and the log warn when voters differ in `--rollback-tolerance`, and when events are stamped ahead of
  the clock. A command that gets no answer says why.
- The benchmarks measure a cluster's first rush, so `--no-rehearsal` is gone. They audit every refusal.

### Fixed

- A node could [corrupt its native memory](native-crash.md) and crash. zstd-jni has gone back to 1.5.7-17.
- Two faults among five voters could pause commits for over two seconds.
- The Java client loads its classes as it starts, since many first calls on virtual threads could
  [hang the JVM](../docs/client.md#threads) in loading them.
- A node could crash in native code, because Zstandard took some of its functions from RocksDB's library.
- An import that was resumed after a power cut could finish with a damaged index.
- A client with only a read token could make a node run out of memory.
- A leader that was rebuilding its index refused every append and went on leading.
- Another cluster, on machines that had left this one, could stop its nodes.
- `kestrel up` sometimes failed with "Address already in use", because its own polling had taken a node's port.

## From the first version to `4f49d9d`

### Added

- [Read replicas](../docs/membership.md#read-replicas), in a tree that arranges itself
- [TLS, mutual TLS between peers, and tokens](../docs/security.md)
- [Backup and restore](../docs/operations.md#backups)
- [Prometheus metrics, alerts and a console](../docs/monitoring.md)
- [UmaDB's protocol and the DCB suite's routes](../docs/compatibility.md), gRPC health and reflection, and OpenAPI
- [A JUnit extension and a storage engine for Axon](../docs/compatibility.md#spring-boot-junit-and-axon)
- A release archive, and deployment files
- `bench history`, `bench catchup`, `bench fleet`, `bench overload` and `torture --secure`

### Changed

- The Java client has its own gRPC transport, and takes `Credentials` in place of gRPC's `ChannelCredentials`. Its reads
  leave a slow node.
- A node that listens beyond loopback does not start without `--tls` and `--tokens`, or `--insecure`.
- `member vouch` on a node that knows it has lost data needs `--accept-loss`.
- With fewer than three voters, or `--rollback-tolerance 0`, each write is synced twice.
- An unreadable sector is repaired from the other voters. A disk with many of them stops its node.
- A burst waits, and a lasting overload is refused, both in the client and at the node. Large appends are rate-limited,
  so that small ones pass.
- A leader whose links are slow hands over, if another voter is better placed. A planned handover is quicker, and goes
  to the voter that has run longest.
- Deadlines hold when the cores are full, and an expensive query ends at its deadline. `Scan` sends a page each second
  of a long search.
- Catching up yields to commits, and shows its progress. Large messages between machines are compressed.
- On a long log, a first look-up reads one small value, and waits for the disk without holding up others.
- Flushes and compactions are rate-limited while a node is busy. The scrubber speeds up in the quiet after a start or a
  rush.
- A node that starts on a full disk waits for room.
- `up` and `demo` take memory only as they need it. `up --full-speed` runs the nodes as before.
- The on-sale no longer collapses at its full rate. See [performance](../docs/performance.md).

### Fixed

- A deposed leader could answer Conflict to a key that its successor had committed. A Conflict now waits for a majority
  to confirm the leader.
- A segment that was swapped for another log's could be read. The `.offsets` files have a new layout, and old ones are
  rebuilt when first read.
- One kind of damage to the index's manifest kept a node from ever becoming ready. A power loss that cuts the manifest's
  last record short no longer costs a rebuild.

## The first version, `0ab8097`

It had a log replicated by Raft, with conditional appends, groups, idempotency keys, reads and subscriptions over gRPC
and HTTP. Nodes returned safely from an old or empty disk, and healed. It came with the Java client, Kestrel Tickets,
the `kestrel` command, benchmarks and fault runs.
