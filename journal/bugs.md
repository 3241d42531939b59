# Bugs

Each bug that was fixed after `a69ddc4f` has a file in [bugs/](bugs): how it showed, its cause, the fix and its test.
Earlier ones have [a line each](#up-to-a69ddc4f). [The README](../README.md#known-issues) has those that are open.

## Since `e82adefd`

- [FIX1. A position of a lost history passed for one of the present](bugs/FIX1-lost-position-passes.md)
- [FIX2. Steps of the clocks ended holds early, or never](bugs/FIX2-clocks-end-delays-early-or-never.md)
- [A list with no id reached another cluster](bugs/FIX5-list-with-no-id-reaches-another-cluster.md)
- [FIX6. Handlers of one key overlapped although their worker was alive](bugs/FIX6-handlers-of-one-key-overlap.md)
- [FIX7. A Spring view dropped JPA's writes, stood still, or committed half of a failed method](bugs/FIX7-spring-views-lose-or-keep-the-wrong-writes.md)
- [A read replica's certificate could vote, unless it was made with `--replica`](bugs/FIX9-certificate-with-no-role-votes.md)
- [A scoped token could close another service's key](bugs/FIX9-scoped-token-closes-another-services-key.md)
- [FIX14. Through `eventsourcing-umadb`, a card of 30 showed 50](bugs/FIX14-umadb-read-gives-no-head.md)
- [FIX15. A follow-up that a later rule declined stranded its seat, and nobody was told](bugs/FIX15-declined-follow-up-strands-its-seat.md)
- [FIX16. Bounds passed for figures, and stale nodes silenced alerts](bugs/FIX16-false-reports.md)
- [FIX17. On a later Axon, a command's events would be stored and its commit then fail](bugs/FIX17-unsupported-axon.md)
- [FIX18. A large follow-up killed a leader with a small heap, again](bugs/FIX18-large-follow-up-kills-a-small-leader.md)
- [FIX19. Index files grew without bound, until a checkpoint outgrew one PUT](bugs/FIX19-index-files-grow-without-bound.md)
- [Full links unseated sound leaders (partly fixed)](bugs/FIX20-full-links-unseat-leaders.md)
- [A proxy cut calls that had nothing to say](bugs/FIX21-proxies-cut-quiet-calls.md)
- [Stock tools met unknown names](bugs/FIX22-stock-tools-met-unknown-names.md)
- [A restore, a promotion or an import lost rules or events in silence](bugs/copies-lose-rules-or-events-in-silence.md)
- [A node died at every start of an entry that was larger than its heap](bugs/entry-larger-than-the-heap.md)
- [An export could lack the last rules and closed keys](bugs/export-lacks-the-last-records.md)
- [Faults that needed `d09e3105` beside this build](bugs/faults-beside-an-older-release.md)
- [A read from another history's cursor was empty, and had a head](bugs/foreign-cursor-looks-up-to-date.md)
- [An Axon token that was made by hand compared wrongly beyond a fork](bugs/handmade-axon-token-out-of-order.md)
- [A lost `lineage` file stopped a sole voter, and a restore without it let lost positions pass](bugs/lost-lineage-file.md)
- [Old voters ignored their archive's mark, and sold the seat again](bugs/old-voters-ignore-the-archives-mark.md)
- [A waiting `receive` could hand out messages of another history](bugs/receive-across-a-new-history.md)
- [A resumed import skipped a retry's record, so a release was appended twice](bugs/resumed-import-skips-a-retry.md)
- [A change of a rule was called doubtful, though it was never sent](bugs/rule-change-in-doubt-though-never-sent.md)
- [A rule's check missed the effect of follow-ups that fired during it](bugs/rule-check-misses-what-fires-meanwhile.md)
- [The shop misled its buyers about holds and outages](bugs/FIX25-the-shop-misled.md)
- [An archive could be restored again, after its successor had sold](bugs/an-archive-was-restored-twice.md)
- [One seed in 32 made a benchmark's past look like a fork](bugs/a-seed-looked-like-a-fork.md)
- [A payment could pass its own hold, in the Java client's queue](bugs/a-payment-passed-its-hold.md)
- [A planted bug was no valid byte code](bugs/planted-bug-did-not-verify.md)
- [A sale and its resend were both told that they had written it](bugs/two-epochs-seal-one-batch.md)
- [A segment's roll hid the planted acknowledgement before a sync](bugs/planted-sync-at-a-roll.md)
- [A restart audited an index that had just passed an audit](bugs/needless-audit-after-an-unreadable-table.md)
- [Two answers sent an operator the wrong way](bugs/FIX23-misleading-refusals.md)
- [A slow voter failed its health check for good](bugs/slow-voter-fails-its-health-check-for-good.md)
- [Scans lost their place in line](bugs/scans-lose-their-place-in-line.md)
- [An interrupted restore was refused](bugs/interrupted-restore-is-refused.md)
- [A kill left a copy of LZ4's library](bugs/a-kill-left-a-copy-of-lz4.md)
- [The fault run's forgeries had no salt](bugs/forgery-without-a-salt.md)
- [Made-up names of pools shut other tokens out](bugs/made-up-pools-shut-others-out.md)
- [Picks hold memory that nobody is charged for](bugs/picks-hold-uncharged-memory.md)
- [A pool of many rows is Invalid](bugs/pool-of-many-rows-is-invalid.md)
- [A resent pick passed over its own seats](bugs/resent-pick-passes-over-its-own-seats.md)
- [A stalled round gave its old timestamp to later appends](bugs/stalled-round-keeps-its-timestamp.md)
- [A refill between two looks at the log passed for a fork](bugs/refill-between-two-looks-passes-for-a-fork.md)
- [Copied segments were announced before their checkpoint](bugs/copied-segments-announced-early.md)
- [A test used a token before its read replica had it](bugs/test-used-a-token-before-a-replica-had-it.md)

## From `d09e3105` to `e82adefd`

- [A scoped token learnt tags and balances of other types](bugs/CRASH5-scoped-token-learns-other-types.md)
- [Revoking a token did not end its access](bugs/CRASH6-revoking-did-not-end-access.md)
- [The audit log showed another call than was made](bugs/CRASH7-audit-log-showed-another-call.md)
- [`token add` in the wrong folder locked everyone out](bugs/CRASH8-token-add-in-the-wrong-folder.md)
- [HANG1. A follower with a full disk did not vote](bugs/HANG1-full-follower-cannot-vote.md)
- [HANG1. A voter with a long fork and little room never healed](bugs/HANG1-long-fork-on-a-full-disk.md)
- [HANG2. One flipped bit kept a voter down, or stopped the cluster or its follow-ups](bugs/HANG2-one-flipped-bit.md)
- [HANG3. A base that crashed in a vouch never returned](bugs/HANG3-base-alone-in-its-history.md)
- [HANG3. A voter was left between two sibling histories](bugs/HANG3-sibling-histories.md)
- [HANG3. A voter that was silent during an accepted loss stopped](bugs/HANG3-silent-during-an-accepted-loss.md)
- [Two nodes that were never ready](bugs/HANG7-nodes-that-are-never-ready.md)
- [Connections that a firewall forgot paused commits](bugs/HANG8-forgotten-connections-pause-commits.md)
- [HANG8. Some sick leaders keep their office (open)](bugs/HANG8-sick-leaders-stay.md)
- [Idle connections got calls refused](bugs/HANG9-idle-connections-get-calls-refused.md)
- [LOSS1. A true vouch beside a working leader cut an acknowledged sale](bugs/LOSS1-vouch-beside-a-leader.md)
- [LOSS10. After a rollback, the evidence was ignored](bugs/LOSS10-evidence-of-a-rollback-is-ignored.md)
- [LOSS11. A founder that had forked went on serving its fork](bugs/LOSS11-forked-founder-serves-its-fork.md)
- [LOSS13. The last quarter of a second](bugs/LOSS13-the-last-quarter-second.md)
- [LOSS2. A start erased the seal that proved its disk old](bugs/LOSS2-a-start-erases-the-seal.md)
- [LOSS5. A promotion gave up sales that it could keep](bugs/LOSS5-promotion-gives-up-intact-sales.md)
- [Five more ways in which a promotion, a repair or a check went wrong](bugs/LOSS5-what-was-left.md)
- [Export, salvage and import dropped rules, closed keys and consumers](bugs/LOSS6-export-drops-records.md)
- [Salvage missed intact sales, and said nothing](bugs/LOSS7-salvage-misses-intact-sales.md)
- [LOSS8. The archive was 12 to 25 seconds behind while the bucket took every upload](bugs/LOSS8-deletes-hold-the-archive-back.md)
- [`top` miscounted calls](bugs/TELL1-top-miscounted-calls.md)
- [Trouble showed as health](bugs/TELL1-trouble-shows-as-health.md)
- [The console showed an old error, hid characters and lost labels](bugs/TELL3-console-details.md)
- [A promoted cluster sold before a lost rule could be set again](bugs/WRONG1-promotion-sells-before-the-rules.md)
- [WRONG1. The restore runbook founded two clusters, and sold before the rules were back](bugs/WRONG1-restore-founds-two-clusters.md)
- [A token with a read scope could not repeat a decision](bugs/WRONG13-scoped-token-cannot-repeat-a-decision.md)
- [`explain` was a second judge](bugs/WRONG14-explain-was-a-second-judge.md)
- [The OpenAPI file put `sum` on the consumer](bugs/WRONG15-openapi-put-sum-on-the-consumer.md)
- [A resend was stored twice if it lacked the trace, or began before an upgrade](bugs/WRONG6-resend-with-no-trace-or-from-before-an-upgrade.md)
- [The box office paid for a booking that a vouch had lost](bugs/append-follows-its-client-into-another-history.md)
- [Java's asynchronous appends on one tag committed out of order](bugs/appends-on-one-tag-commit-out-of-order.md)
- [Axon committed a processor's token although its handler's event was rejected](bugs/axon-commits-its-token-before-its-events.md)
- [Through Axon, events that were never stored were confirmed](bugs/axon-confirms-what-was-not-stored.md)
- [A segment that Axon claimed later carried on beyond the fork](bugs/axon-late-segment-passes-the-fork.md)
- [A position with no history passes for one of the present](bugs/bare-position-of-a-lost-history.md)
- [`BoxOffice` refused every earlier booking after a true vouch](bugs/box-office-refuses-bookings-after-a-vouch.md)
- [A changed term in a copied segment spread, before format 4](bugs/changed-term-in-a-copied-segment-spreads.md)
- [A checkpoint was skipped if other work on the folder was under way](bugs/checkpoint-is-skipped-behind-other-work.md)
- [Clients gave up a large message on a slow link](bugs/clients-give-up-a-large-message.md)
- [A step of the clocks during a reboot was believed, and a confirmation could be forgotten](bugs/clock-step-during-a-reboot.md)
- [Three more ways in which a wrong time was believed](bugs/clocks-trust-the-wrong-witness.md)
- [Four ways in which a command misread its settings or its folder](bugs/commands-misread-their-settings.md)
- [WRONG8. One voter's wrong index sold a seat twice](bugs/commits-rested-on-one-index.md)
- [Three recipes of the consumers' guide lost work (LOSS9, LOSS4, WRONG7)](bugs/consumer-guide-loses-work.md)
- [A consumer stood still for good (HANG4)](bugs/consumer-stands-still.md)
- [Idle consumers' queries killed small nodes (CRASH3)](bugs/consumers-queries-fill-the-heap.md)
- [HANG5. Costly work never ended while others appended](bugs/costly-work-never-catches-the-window.md)
- [A decision that was Declined for its receipt committed later](bugs/decision-declined-for-its-receipt-commits-later.md)
- [WRONG5. Batches without events ran the log's time ahead](bugs/declines-run-the-logs-time-ahead.md)
- [A voter whose active segment was deleted went on acknowledging](bugs/deleted-active-segment-goes-on-acknowledging.md)
- [A node of `2f8ca06c` took vouches and changes of voters without their guards](bugs/earlier-release-takes-calls-without-their-guards.md)
- [A seal of an earlier release let an outgrown disk lead alone](bugs/earlier-seal-elects-an-outgrown-disk.md)
- [An early `member adopt` blessed every later snapshot](bugs/early-adoption-blesses-later-snapshots.md)
- [A failed export passed for a whole one](bugs/failed-export-passes-for-whole.md)
- [After a false vouch, a client's old `after` sold a seat twice](bugs/false-vouch-lets-an-old-after-pass.md)
- [Turning the archive on without seals waited for ever](bugs/first-start-with-an-archive-waits.md)
- [CRASH1 and CRASH3. One follow-up under many rules killed every leader, for good](bugs/follow-ups-under-rules-kill-every-leader.md)
- [A few garbled answers ended a copy from a sound archive](bugs/garbled-answers-get-too-few-tries.md)
- [A getter that converts changed the stored value](bugs/getter-changes-the-stored-value.md)
- [After a true vouch, a client with `history` refused its own positions](bugs/given-history-refuses-its-own-positions.md)
- [A plain gRPC subscription on a node with no leader went on reporting progress](bugs/grpc-subscription-on-a-cut-off-node-looks-alive.md)
- [The guide's checkout sold a seat twice](bugs/guides-checkout-sells-a-seat-twice.md)
- [A restore among imported events issued tickets twice](bugs/import-parts-a-ticket-from-its-acknowledgement.md)
- [Java's consumer and admin calls waited too long (HANG6)](bugs/java-unary-calls-wait-too-long.md)
- [A transactional method failed in a view if JPA was on the class path](bugs/jpa-refuses-a-views-transaction.md)
- [A lagging voter gave a client too old a term](bugs/lagging-voter-gives-too-old-a-term.md)
- [A late copy of a delete wiped the new consumer (LOSS9)](bugs/late-copy-of-a-consumer-call.md)
- [A list with no id reached an unrelated cluster while its own voters were paused](bugs/list-with-no-id-reaches-an-unrelated-cluster.md)
- [An address list with no id refused the only cluster there was](bugs/list-with-no-id-refuses-a-healthy-cluster.md)
- [A lost checkpoint was refused at first, and accepted on a retry](bugs/lost-checkpoint-passes-on-a-retry.md)
- [A listener bean that is null stopped a Spring application](bugs/null-listener-stops-the-application.md)
- [A null position in Java stalled the appends beside it](bugs/null-position-stalls-other-calls.md)
- [An older export of d09e3105 undid a newer one's rules](bugs/older-export-undoes-newer-rules.md)
- [CRASH4. One writer froze everyone else's calls or holds](bugs/one-writer-holds-up-the-others.md)
- [A database's only view stayed `LIVE` without its tables](bugs/only-view-is-not-built-again.md)
- [One append's order keys killed leaders and small replicas (CRASH2)](bugs/order-keys-fill-the-heap.md)
- [Any other event with a seat's tag stranded or freed that seat](bugs/other-events-strand-a-seat.md)
- [A pause of four seconds sent new clients to a restore drill](bugs/pause-sends-new-clients-to-a-drill.md)
- [`promote --through` dropped the last rule and closed key](bugs/promote-through-drops-the-last-records.md)
- [A replica that missed a vouch kept a promoted cluster from being founded](bugs/promoted-replica-that-missed-a-vouch.md)
- [Java's client stored a record in part](bugs/record-loses-a-collections-field.md)
- [A record lost the private fields of a subclass that was declared as `List`](bugs/record-loses-a-subclasss-private-field.md)
- [A record with a library's list or map was refused](bugs/record-with-a-librarys-list-is-refused.md)
- [A reader of the Kafka relay dropped new sales after a restore](bugs/relay-reader-drops-sales-after-a-restore.md)
- [The Kafka relay never finished a large append, and lost records beside a bad one](bugs/relay-sends-an-append-one-record-at-a-time.md)
- [The Kafka relay stood still for five minutes after Kafka was back](bugs/relay-stands-still-after-kafka-is-back.md)
- [`replay` and `discard` missed a message, or took one too many (WRONG11)](bugs/replay-misses-or-takes-too-many.md)
- [A read replica stayed under a voter whose disk was stuck, or kept returning to it](bugs/replica-stays-under-a-stuck-voter.md)
- [Restarted and new voters believed a step of the clocks](bugs/restarted-and-new-voters-believe-a-step.md)
- [A restore lost the cluster's id, and no check said so](bugs/restore-loses-the-clusters-id.md)
- [`rule check` passed a rule with a misspelt type](bugs/rule-check-passes-a-misspelt-type.md)
- [Salvage overlooked what healing had set aside](bugs/salvage-overlooks-what-was-set-aside.md)
- [The same consumer was refused at the next start (WRONG13)](bugs/same-consumer-is-refused.md)
- [A second `unless`, `notAfter` or `followedBy` dropped the first](bugs/second-unless-drops-the-first.md)
- [The example shop told a fan what was not so](bugs/shop-tells-a-fan-what-is-not-so.md)
- [A small replica sometimes held two copies of a large entry, and died](bugs/small-replica-holds-two-copies.md)
- [A snapshot from before a vouch found no seal at another path](bugs/snapshot-at-another-path-finds-no-seal.md)
- [A sound reader got 422 just as its node became ready](bugs/sound-reader-gets-422-as-a-node-gets-ready.md)
- [A Spring listener was acknowledged before it ran, or never ran](bugs/spring-listener-loses-its-work.md)
- [LOSS4. A stale receipt closed the order's key for good](bugs/stale-receipt-closes-the-key.md)
- [Standing tickets did not count towards a fan's six](bugs/standing-tickets-pass-six-a-fan.md)
- [A true vouch stopped views, and Axon's reset went wrong (WRONG13, WRONG7)](bugs/stored-checkpoints-have-no-proof.md)
- [A leader that was too small for a follow-up kept its office (CRASH1)](bugs/too-small-a-leader-keeps-a-follow-up.md)
- [Over UmaDB's protocol and /dcb, a resend had another key, and two rivals had the same](bugs/traced-resend-has-another-key.md)
- [TypeScript rounded a balance, called an oversized append unknown, and could not use TLS to an IP address](bugs/typescript-misreads-sizes-and-addresses.md)
- [With an outdated `history`, TypeScript refused its own positions](bugs/typescript-refuses-its-own-positions.md)
- [Messages that no handler saw were parked (WRONG9)](bugs/undelivered-messages-are-parked.md)
- [An unreadable list of histories stopped all uploads](bugs/unreadable-lineage-stops-uploads.md)
- [After an upgrade, an unrelated cluster's seal passed for a later history's](bugs/unrelated-seal-passes-for-a-later-history.md)
- [A running view retired itself when its database went back](bugs/view-retires-itself-when-its-database-goes-back.md)
- [Another view's handler could change a view's table (WRONG12)](bugs/views-fence-admits-other-views.md)
- [A hung handler locked an SQLite file throughout an outage (HANG6)](bugs/views-watchdog-needs-the-cluster.md)
- [A worker ran two messages of one key at once (WRONG10)](bugs/worker-runs-one-key-twice.md)
- [Workers' processes died (CRASH9)](bugs/workers-die.md)
- [A small replica outgrows 200 MiB with a bucket](bugs/HANG7-small-replica-with-a-bucket.md)
- [Axon's metadata lost its entries with a null value](bugs/axon-drops-null-metadata.md)
- [A stored Axon marker passed over a sale after a restore (WRONG7)](bugs/axon-marker-passes-over-a-sale.md)
- [Axon's `tokenAt` was forbidden to a token with `--read-types`](bugs/axon-token-at-needs-every-type.md)
- [A message could be dealt again after its acknowledgement](bugs/commit-loop-takes-a-loaders-deferrals.md)
- [A cut during a look at other histories stopped a voter](bugs/cut-during-a-look-at-histories-stops-a-voter.md)
- [Clocks that had drifted, or were corrected, released holds early](bugs/drifted-or-corrected-clocks-release-holds.md)
- [An explanation mixed two sets of rules](bugs/explanation-mixes-two-sets-of-rules.md)
- [The recipe for erasing a log had every ticket issued again](bugs/forgetting-recipe-issues-tickets-again.md)
- [Nobody took over from a statement that hung in SQLite](bugs/hung-statement-locks-sqlite.md)
- [A new leader delivered an acknowledged message again](bugs/new-leader-delivers-an-acknowledged-message.md)
- [A promoted disk from before the founding named a false fork point](bugs/promoted-disk-names-a-false-fork-point.md)
- [A removed voter counted against a damaged suffix](bugs/removed-voter-counts-against-a-damaged-suffix.md)
- [HANG8. After a majority restarted under load, many calls got no final answer](bugs/restarted-majority-leaves-calls-unanswered.md)
- [A cut of the log stopped a voter that was comparing histories](bugs/a-cut-stops-the-history-monitor.md)
- [After a vouch, a Java append that had lost its seat never got an answer](bugs/convoy-rival-names-an-old-predecessor.md)
- [After a restore, a new client takes a lost position for one of the present](bugs/new-client-takes-a-lost-position.md)
- [A node that had not followed a vouch turned callers of the new history away for good](bugs/node-left-behind-turns-away-the-new-history.md)
- [An ordered append with an `after` beyond the head got Unknown in place of Invalid](bugs/ordered-append-beyond-the-head-is-unknown.md)
- [A Java client whose appends overloaded the cluster refused most of its reads](bugs/overloading-appends-refuse-reads.md)
- [The previous release restores its own backup of a cluster of format 5](bugs/previous-release-restores-its-own-backup-of-format-5.md)
- [A parent with a replica's certificate hid a restore from its child](bugs/replica-certificate-hides-a-restore.md)
- [Salvage took a half-promoted folder for an empty one](bugs/salvage-of-a-half-promoted-folder.md)
- [A node of the training outlived its trainer](bugs/a-training-node-outlives-its-trainer.md)
- [A leader stayed although no large append could be confirmed](bugs/leader-stays-whose-large-questions-hang.md)
- [Two costs of the second voter's check, on bad links (open)](bugs/questions-on-narrow-links.md)
- [A `@TransactionalEventListener` never ran for a view's handler](bugs/after-commit-listener-never-runs.md)
- [A damaged `restore-id` dropped the rules and the ancestors](bugs/damaged-restore-id-drops-the-lineage.md)
- [An import of small batches ran out of memory](bugs/import-of-small-batches-runs-out-of-memory.md)
- [With Hibernate, every use of JPA failed in a view's handler](bugs/jpa-fails-in-every-handler.md)
- [A batch's JPA writes were rolled back while the view's checkpoint moved on](bugs/jpa-writes-of-a-batch-are-lost.md)
- [Founders that are killed wait for their own empty archive folder](bugs/killed-founders-wait-for-their-empty-archive.md)
- [A killed import forgot that a record was due](bugs/killed-import-forgets-a-record-is-due.md)
- [The memory test stored its loads](bugs/memory-test-stored-its-loads.md)
- [A rehearsal erased the mark of a history that was given up](bugs/rehearsal-erases-what-bars-a-promotion.md)
- [A restore of a backup of format 5 made a folder that said format 4](bugs/restored-folder-names-too-old-a-format.md)
- [Slow clocks released holds early](bugs/slow-clocks-release-holds.md)
- [A voter that missed a vouch and the replacement of the others never rejoined](bugs/voter-that-knows-nobody-misses-a-vouch.md)
- [The events of a batch shared one Spring transaction](bugs/events-share-a-spring-transaction.md)
- [A frozen instance's JPA transaction overwrote newer values, or blocked its successor](bugs/frozen-instances-jpa-transaction.md)
- [What an after-commit listener published in a view was not heard](bugs/listeners-event-is-not-heard.md)
- [A lock wait in an after-commit listener parked sound events](bugs/listeners-outage-parks-sound-events.md)
- [A promotion waited for ever on a disk that showed room](bugs/promotion-waits-for-ever-on-a-quota.md)

## From `2f8ca06c` to `d09e3105`

- [A message that crashed its workers had their other messages parked too](bugs/a-crashing-message-parks-its-neighbours.md)
- [A segment could hold any amount of plain data](bugs/a-segment-holds-any-amount-of-plain-data.md)
- [The Java client left appends at a cut-off home until their deadline](bugs/appends-stay-at-a-cut-off-home.md)
- [An audit that began before the first event could condemn a sound index](bugs/audit-before-the-first-event.md)
- [An audit kept the memory of runs that were merged away](bugs/audit-keeps-merged-runs-on-the-heap.md)
- [The audit of the index took a third of a core](bugs/audit-takes-a-third-of-a-core.md)
- [A backslash joined the next setting to a folder's name](bugs/backslash-joins-two-settings.md)
- [A name's bad first address hid its others](bugs/bad-first-address-hides-the-others.md)
- [A bucket's errors were classed wrongly, and no role could be assumed](bugs/bucket-errors-were-classed-wrongly.md)
- [Building the tag summaries could fill the disk, again and again](bugs/building-tag-summaries-fills-the-disk.md)
- [A certificate's expiry showed only in the log, and an intermediate's nowhere](bugs/certificates-expire-unseen.md)
- [`verify --data` passed a changed term in a folder that is not anchored](bugs/check-of-a-folder-ignores-its-digests.md)
- [Clients failed in other people's projects](bugs/clients-in-other-peoples-projects.md)
- [The Python and TypeScript clients kept returning to a home that answered no read](bugs/clients-return-to-a-stuck-home.md)
- [Clients stored something other than they were given](bugs/clients-store-something-else.md)
- [A command or a new client went to another cluster](bugs/command-believes-a-stranger.md)
- [Very compressible events filled a read replica's heap](bugs/compressible-events-fill-a-replicas-heap.md)
- [A burst of damaged answers condemned a sound archive](bugs/damaged-answers-condemned-a-sound-archive.md)
- [A front with a disputed index was trusted by the next leader](bugs/disputed-front-is-trusted-by-the-next-leader.md)
- [A disputed index went on answering](bugs/disputed-index-goes-on-answering.md)
- [The interfaces of PostgreSQL's driver could commit behind a view](bugs/drivers-interfaces-commit-behind-a-view.md)
- [Disks of an earlier membership elect a leader](bugs/earlier-voters-elect-a-leader.md)
- [Two empty disks condemned an intact laggard](bugs/empty-disks-condemned-a-laggard.md)
- [An `EventSource` resumed in another history, and Axon told replays by the clock](bugs/event-source-resumes-in-another-history.md)
- [A false vouch missed a reader, and a true one stopped a voter](bugs/false-vouch-misses-a-reader.md)
- [The fault run's read replicas lacked the bucket's credentials](bugs/fault-run-replicas-lack-the-buckets-credentials.md)
- [Files and times were refused as the usual tools write them](bugs/files-and-times-as-tools-write-them.md)
- [A follower whose reads hung held its clients' appends](bugs/follower-whose-reads-hang-holds-its-appends.md)
- [A header in a client's data could become the end of the log](bugs/forged-header-becomes-the-end-of-the-log.md)
- [The fault run's forgery searched in vain](bugs/forgery-searched-in-vain.md)
- [A look-up in a fresh file read the first rule whole](bugs/fresh-file-holds-a-rule-uncompressed.md)
- [H2 could lose a view's file, and apply an event twice](bugs/h2-loses-a-views-file.md)
- [A handler that committed behind the view's back took effect twice](bugs/handler-commits-behind-the-views-back.md)
- [Nodes and the console said "healthy" when they were not](bugs/healthy-when-it-was-not.md)
- [A retry of a parked event that hung held its partition for good](bugs/hung-retry-holds-its-partition.md)
- [A client that was idle during a vouch refused every later position](bugs/idle-client-refuses-positions-after-a-vouch.md)
- [A stopped replica dropped its newest entries](bugs/stopped-replica-drops-its-newest-entries.md)
- [An imported follow-up escaped the rules](bugs/imported-follow-up-escapes-the-rules.md)
- [A copy of a running node could forget idempotency keys](bugs/key-journals-ahead-of-rocksdb.md)
- [Usual keys were refused, and some unusable ones accepted](bugs/keys-as-usual-tools-write-them.md)
- [A right disk that only lagged took a wrong disk's verdict](bugs/lagging-right-disk-takes-a-verdict.md)
- [An operator's command followed its address to another cluster](bugs/member-command-follows-its-address.md)
- [Consumers could crash a small node, or get nothing from it for ever](bugs/messages-outgrow-a-small-node.md)
- [A misread setting started a node on another folder](bugs/misread-setting-names-another-folder.md)
- [A voter at a new address stayed out for 25 s](bugs/moved-voter-stays-out.md)
- [After a burst, new keys read files until the whole filter had grown](bugs/new-keys-read-files-after-a-burst.md)
- [A new `traceparent` made a retry a reuse of its key](bugs/new-trace-made-a-retry-a-reuse.md)
- [A temporary folder mounted noexec was blamed on the disk](bugs/noexec-tmp-is-blamed-on-the-disk.md)
- [One call's long header ended every call on its connection](bugs/one-calls-headers-end-its-neighbours.md)
- [One voter answered for two](bugs/one-voter-answers-for-two.md)
- [An operator's JVM flags stopped the start](bugs/operators-jvm-flags-stop-the-start.md)
- [A voter offered the outline of entries that it had given up](bugs/outline-of-entries-that-were-given-up.md)
- [A foreign log with no owner passes for a sole voter's](bugs/ownerless-log-passes-for-a-sole-voters.md)
- [The pages failed as people use them](bugs/pages-as-people-use-them.md)
- [Proxies and browsers lost subscriptions, and balancers failed their probes](bugs/proxies-and-browsers-lose-subscriptions.md)
- [Python overlooked a second cluster in its list when both were slow](bugs/python-overlooks-a-slow-second-cluster.md)
- [A frozen leader cost a Python client three seconds](bugs/python-waits-for-a-frozen-leader.md)
- [Short reads waited behind subscribers that were catching up](bugs/reads-queue-behind-subscribers.md)
- [`EventTypes` refused whole objects, and changed a path and a pattern](bugs/records-refused-by-field-names.md)
- [Importing follow-ups' ends a second time blocked the folder](bugs/repeated-import-of-ends-blocks-the-folder.md)
- [A read replica gave up the archive after one failed listing](bugs/replica-gives-up-the-archive-at-once.md)
- [A restart began the build of the tag summaries again](bugs/restart-begins-the-summaries-again.md)
- [A voter that restarted could miss a step that the others held back](bugs/restarted-voter-misses-a-held-back-step.md)
- [A right disk gave way when the wrong ones had kept a leftover entry](bugs/right-disk-gives-way-behind-a-leftover-entry.md)
- [A test's right disk lacked an archived election](bugs/right-disk-lacked-an-archived-election.md)
- [A right disk that returned lost its last events](bugs/right-disk-lost-its-last-events.md)
- [A rolled-back cluster served while its archive was away](bugs/rolled-back-cluster-served-while-its-archive-was-away.md)
- [Running beside `a69ddc4f` could lose a sale](bugs/running-beside-protocol-2.md)
- [Sampled appends waited for the leader's index](bugs/sampled-appends-wait-for-the-leaders-index.md)
- [Saving the filter of keys could fill the disk](bugs/saving-the-key-filter-fills-the-disk.md)
- [A handler's text for SQLite was read by PostgreSQL's rules](bugs/sqlite-text-read-as-postgresql.md)
- [A voter with a stale event was shut out of a history that needed it](bugs/stale-voter-is-shut-out-of-a-history-that-needs-it.md)
- [The status asks to adopt a disk that is known to be old](bugs/status-asks-to-adopt-a-disk-known-to-be-old.md)
- [An audit of tags kept replaced files on a full disk](bugs/tag-audit-holds-a-full-disk.md)
- [A token from a pipe was read twice](bugs/token-from-a-pipe-is-read-twice.md)
- [Trace context made a valid append Invalid](bugs/trace-context-makes-an-append-too-large.md)
- [A retry under a new trace was stored twice if it had no condition](bugs/traced-retry-without-a-condition.md)
- [The head of an UmaDB read was no safe `after`](bugs/umadb-head-was-no-safe-after.md)
- [`kestrel up` does not resume a folder of `2f8ca06c`](bugs/up-does-not-resume-an-earlier-folder.md)
- [A voter that followed a vouch on the previous release took it for a loss, for good](bugs/upgraded-voter-takes-a-vouch-for-a-loss.md)
- [A view behind PgBouncer got rows that no event made](bugs/view-behind-a-pooler-runs-other-statements.md)
- [After a restore, a view was live until it heard the cluster](bugs/view-is-live-before-it-hears-the-cluster.md)
- [A change of a view's columns went unnoticed](bugs/view-misses-a-change-of-its-columns.md)
- [A vouch could reuse positions under the same history id](bugs/vouch-reuses-positions-in-one-history.md)
- [Wide clauses were held twice, and charged once](bugs/wide-clauses-are-held-twice.md)

The other files in [bugs/](bugs) are from between `a69ddc4f` and `2f8ca06c`.

## Up to `a69ddc4f`

- A client that knew only the first voter was stranded when that voter died just after two others had joined, because it asked for the members only every 10 s. Nodes now say on the stream when the members change. `MembershipTest.oneVoterGrowsToThreeAndThenOutlivesTheFirst`
- A disk from an earlier cluster of the same name was rejected, but only after its log and index had been opened and written to. The other voters are now asked first. `StartupRefusalTest.theDiskOfAnEarlierClusterOfTheSameNameIsRejectedUntouched`
- One flipped bit in a segment's offsets file made a read return an event that never committed: the offset landed on a valid event, with the same position, in a batch that had not chained. The sidecar now holds each event's checksum too. `LogRepairTest.noFlippedBitOfAOffsetIndexLeadsToTheEventOfABatchThatDidNotChain`
- Recovery rewrote the log's last write in place, in case its sync had failed; a second power loss could then tear acknowledged entries. It now goes through a redo note. `LogSimulationTest`
- A repair killed before its sync left a segment that looked whole from the page cache, and was damaged again after a power loss. Repairs use the same redo note. `LogSimulationTest`
- A damaged header just before a torn write made the log impossible to open, because it would have ended on an entry of unknown term. It is cut further back, and reports the loss. `LogSimulationTest`
- A segment that was being set aside when the process died could come back after a later power loss, because the move was never synced. Opening the log syncs it. `LogSimulationTest`
- A record header with a good checksum and an absurd length made a read allocate 2 GB. Lengths are checked against the file. `DecoderFuzzTest`
- When a Conflict's missed events were cut short, they had holes: each clause was limited by itself and the results merged, so a client that read on from the last one skipped events. The list now ends where the first clause was cut. `CommitPathTest.missedEventsThatAreCutShortHaveNoHoles`
- After a power loss, hundreds of offsets files were reported as damaged and rebuilt, because they were never synced. The log's own thread now syncs them. `SickDiskTest.aPowerLossLeavesNoOldOffsetIndexToRebuild`
- HTTP appends were answered up to 5 s past their deadline on a small node that had just rejoined, because they queued for a virtual thread behind long reads. They now stay on the event loop. `HttpOverloadTest.appendsAndStatusAreAnsweredWhileLongReadsHoldEveryCarrierThread`
- A sync that failed on the log's own thread was only logged, and the node went on. It now stops the node. `SickDiskTest.aSyncThatFailsInTheBackgroundIsFatalToo`
- Removing a living voter just after another had died was accepted, and stopped the cluster: the leader still counted the dead one from its last pulse. It now asks the remaining voters afresh. `MembershipTest.aDeadVoterIsReplaced` in `consensus`
- A disk from a one-voter cluster of the same name, started while the real voters were away, elected itself and kept serving after they returned, because only unconfirmed nodes compared histories. All do now. `BootstrapTest.aDiskFromAnotherClusterNodeOrHistoryIsRefused`
- On two busy cores, a request from another history reached a handler just after an empty node had taken up its own: peers were vetted only on connecting, and closing their sockets raced with the reader. Each request is now vetted. `PeerNetworkTest.anotherClusterOrHistoryReachesNoHandler`
- A leader that had been deposed without knowing it answered Conflict to a key that its successor had already acknowledged under another condition, and the checker looked for the key only up to the position that a Conflict names. A Conflict now waits for a majority to confirm the leader. Found in review. `CommitPathTest.aLeaderThatIsCutOffCallsNothingAConflictSinceItsSuccessorMayHaveAcknowledgedTheKey`
- One small append whose clauses named two busy tags together held an event loop for a third of a second on a log of 400,000 events, since "needs only memory" was taken for "cheap"; and a count went on walking after its deadline. Walks now have a time limit: on an event loop 0.2 ms, after which the append moves to the fair pool, and there the caller's deadline. Found in review. `ExpensiveQueryTest`
- A node restored from a backup, started beside a running cluster, had its log compared with that cluster's and set aside. It now stays out of healing until `init`. `BackupTest.aRestoredFolderNeitherJoinsARunningClusterNorFoundsOneWithOtherEvents`
- A flipped bit in an index table was never found, by the scrubber or by `verify`: it lay in a partition of the Bloom filter, which RocksDB's own verification leaves out. Tables are now opened in a way that reads those too. `DamageTest.aFlipInAnyByteOfATableIsFoundItsFilterToo` in `index`
- A restarted node could not listen, because an outgoing connection had been given its port. The harness assumed that such ports begin at 32768, and on that machine they began at 16384; the default port, 50051, is open to the same. The harness now asks the kernel, and connections from peers and the Java client no longer keep a listener out. `FreePortsTest`, `PeerNetworkTest.aNodeCanListenOnAPortThatAnotherNodesOutgoingConnectionWasGiven`
- A new voter whose disk filled up during its first start exited with a stack trace, and stayed down when room returned. A start now waits for room, as a running node does. `FullDiskAtStartTest`
- With the cores oversubscribed, HTTP appends were answered 3 to 5 s past their deadline, mostly by a node that had just started. A deadline begins when the request is read, and HTTP shared its event loops with the backlog of the gRPC streams and took 16 new connections a turn. It now has loops of its own. `HttpOverloadTest.appendsAreAnsweredWhileGrpcStreamsKeepEveryLoopOfTheirsBusy`
- After a freeze of 3 s, a node kept no deadline for 12 s more. The sweeper rests four times as long as its last sweep took, and the freeze fell inside one. The rest is now 200 ms at most. `DeadlinesTest`
- Small nodes grew to 880 MiB in `bench fleet`. Direct reads of old segments went into a heap buffer, for which Java 25 borrows a native one and drops it unfreed if it is unaligned. `ReadAhead` now brings its own. No unit test: the bench holds every process against 200 MiB.
- A leader with a 72 MiB heap ran out of it in `bench fleet`, in the stage in which a follower is killed and returns. Messages to a follower now shrink with the heap. `BenchCommandTest.aFleetHealsToOneHashAfterItsFaults` runs that stage, but at a rate too low to show it; the full bench does.
- A leader with a 68 MiB heap ran out of it as the audit of `bench fleet` began to read pages of 3 MiB. On such a heap an answer in one piece now holds 256 KiB. That was not the cause: JRaft's pools of send buffers grew with every rush, and are now off ([small nodes](small-nodes.md)). `SmallNodeTest.aLeaderOutlastsARushFromFourHundredClientsWhoAllSubscribe`
- A small leader also died of events of 1 MiB, which it kept by the dozen for a slow follower. Messages in flight now have a bound in bytes, and a request that cannot fit is refused. `SmallNodeTest.aLeaderOutlastsTheLargestEventsWhileAFollowerFreezesAndCatchesUp`, `anAppendThatWouldNotFitIsRefusedWithTheRemedy`
- A read replica that was cut off from the voters, but not from its children, could stay without a parent for good: it knew of other replicas only from a random sample. It now also asks its recent children. `LaggingParentTest.aReplicaThatIsCutOffFromTheVoterIsFedByItsFormerChild`
- A read replica stayed with a parent that fed it more slowly than the log grew, and lagged by 13 s at the full rate. `LaggingParentTest.aReplicaLeavesAParentThatFeedsItMoreSlowlyThanTheLogGrows`
- A leader behind links with a round trip of half a second kept its majority, and so its office, while nearly every append missed its deadline. A leader that no majority has answered within a fifth of the election timeout, for six timeouts, now hands over once. `FailoverTest.aLeaderWhoseLinksAreSlowGivesWay`
- A read replica would start on a folder that a restore had written to, and could then never mend its log. `ReplicaFileTest`.
- A leader with slow links gave way only once, so if it was elected again it stayed for good; and where every link was slow, or every machine busy, each node caused one needless election. Followers now say whether a majority answers them promptly, and a slow leader gives way whenever one does. Found in review. `FailoverTest.aSlowLeaderThatIsElectedAgainGivesWayAgain`, `whereEveryLinkIsSlowTheLeaderStays`
- With the cores full, the Java client answered seconds after a deadline, because its one thread kept the deadlines behind all its other work. A timer elsewhere now answers Unknown 250 ms after the deadline. `AppendTest.deadlinesAreKeptWhileTheClientsOwnThreadIsHeldUp`
- With the cores full, HTTP requests lay unread for up to 7 s in the sockets of a node that had just started, and then got their whole timeout. The deadline now runs from the kernel's time of arrival, an overdue request is refused unparsed, and HTTP has up to four times as many threads. `HttpOverloadTest.anAppendWhoseDeadlinePassedWhileItLayUnreadIsRefused`
- An old segment swapped for another log's was served until the scrubber reached it. Every read is now held against a checksum that is tied to the hash chain. `SwappedSegmentTest`, `HealingTest.segmentsOverwrittenUnderARunningNodeAreNeverServed`
- A break in the chain that was seen as the log opened outlived the setting aside of what caused it, so the node never became ready again. `HealingTest.aLastSegmentFromAnotherHistoryIsNeverServed`
- A single voter cut off its last acknowledged write as unfinished, if that was damaged as the power failed. `DamageTest.aSoleVoterStopsAndSaysSoWhenItsLastWriteIsDamagedAsThePowerFails`
- A node that returned under load opened its HTTP port with none of that code loaded, and every waiting client arrived at once. It now rehearses a request 300 times first. No test can hold it to a time; the rehearsal checks its own answers at each start.
- With zeros from the start of a record to the end of a page of its manifest, RocksDB opened without a word, lacked the postings of the flushes in between, and wrote a sound manifest that hid this from the scrubber. The manifest is now checked before it is opened. `PowerLossTest.zerosInPlaceOfOneFlushInTheManifestAreNotSkipped`
- A node whose HTTP loops had fallen behind served every request that still had a moment left, so the queue stood at the longest timeout and callers with short ones were seconds late. A standing queue is now shed. `HttpOverloadTest.aQueueThatStandsInTheSocketsIsShedAndWhatIsShedIsNotApplied`
- A flush that failed at its very last read of the files, as it does when the process is out of file descriptors, added its postings to the stubs again when it was retried. Counts were then too high, which can mean a false conflict. That read now comes first. Found by review. `TailCacheTest.aFlushThatFailsAtItsLastReadIsCountedOnce`
- A subscription reported no progress while it searched a long history for a costly query. After 10 s of that the client took the node for dead and began the same search on another, for ever. The search now stops to report how far it has come. Found by review. `ExpensiveQueryTest.aSubscriptionReportsItsProgressDuringALongSearch`
- The client took a refusal in a stream's trailers as the answer to every open append even if the message before it had been cut short, so a Committed could have become Refused. No node does that, but a proxy could. Found by review. `FramingFuzzTest.aRefusalThatFollowsHalfAMessageExplainsNothing`
- A stream whose trailers held a malformed explanation was never told that it had ended, and its calls waited for their timeouts. `FramingFuzzTest.wellFormedFramesInAnyOrderEndEveryCall`
- A decision that the client refused at once, in an overload or when closed, came back with an empty key. A caller that was settling an Unknown with the key of each outcome lost it. Found by review. `DecideKeysTest.aDecisionThatIsNeverBegunKeepsItsKey`
- A check of the last segment, which reads past the page cache, could fail if the segment grew meanwhile: with a false report of a bad disk, or, while the segment was shorter than one read, with an exception that stops the node. It now reads only as far as the file reached at first. Found by review. `ReadAheadTest`
- Each flush left a file of time-ordered keys that compaction hardly ever took, so a quiet node would have gathered a million small files a year. Found by listing an index of 100M events. Small flushes now write one file. `FileCountTest`
- A node whose gRPC loops were busy accepted about five connections a second, and clients that heard nothing connected again faster than that, so many never reached the leader while the load lasted. `ExchangeTest.newConnectionsDoNotGetInOneByOneWhileTheLoopsAreBusy`
- After a start or a freeze, HTTP connections waited seconds to be accepted, because the listener shared a loop with busy connections. It has a thread of its own. `HttpOverloadTest.connectionsAreAcceptedWhileAllLoopsButOneAreBusy`
- With a long election timeout, a voter that missed a pulse while it was starting waited a twelfth of that timeout to be confirmed. Pulses now come at least every 50 ms, as they always did by default. `FailoverTest.aVoterThatMissedAHeartbeatIsConfirmedWithoutWaitingForATimer`
- One flipped bit in the kind of a record in RocksDB's manifest made it loop for ever while opening, so the node never became ready, and a restart did not help. No bad record reaches RocksDB now, unless it is blank and in the last page. Seed 352814435. `RocksManifestTest`
- A node that had to make its index anew while its disk was full stopped with exit code 70, where it should have waited. Found by reading the indexer. `IndexOnAFullDiskTest`
- A request larger than a small node's whole budget was let through alone, but counted in full, so every other connection was Refused until it had arrived. It is an overdraft now, outside what the others share. An append over the limits was also Refused there, not Invalid. `OversizedAppendTest`
- Six connections with an append of 8 MB each filled the leader's room for waiting appends, and others' small ones were Refused. Found by measuring bystanders. `LargeAppendsTest`
- A scan said nothing while it searched, so after 3 s the client took its node for dead and began again elsewhere. `GrpcCallsTest.aScanThatSearchesForLongSendsEmptyPages`
- Axon's tracking tokens held only a position, so after a restore a processor skipped the new events at old positions. `EngineTest.aStoredTokenResumesInItsOwnHistoryAndInNoOther`
- One event from another client with a bad `axon:time` made every Axon read of it throw. `EngineTest.whatAnotherClientPutsUnderAxonsNamesStopsNoReader`
- An `Idempotency-Key` header was ignored, so a resend was applied twice. `HttpAppendTest.theIdempotencyKeyHeaderIsTheKey`
- A body sent with a GET was ignored, so a subscription with its query there got every event. `DiscoveryTest.noRouteIgnoresAFieldThatItDoesNotKnow`
- `kestrel backup s3://bucket/x` succeeded, into a local folder named `s3:`. No path option takes a URL now. `BackupTest.aUrlIsNotTakenForALocalFolder`
- With `--tokens` and no `--tls`, anyone could join as a read replica, read the log and append. Such a node no longer starts. `TlsTest.aNodeDoesNotStartWithAnOpenDoorOrUnusableSecrets`
- A node on loopback took any `Host` and `Origin`, so a web page could read and append through its reader's browser. `WebPageTest`
- Every user of the machine could read data folders and backups, and no log line said who had used admin rights or been denied. `TokensTest.probesNeedNoTokenMetricsNeedNoReaderAndTheLogNamesWhoDidWhat`
- A read token could make a node exit for want of memory: a stream's first message was free, gzip counted as on the wire, and a charge ended while its request was still held. `HostileReaderTest`
- An append that timed out was no longer charged, though a queue still held it. `FairPoolTest.workInTheQueueStaysChargedAfterItsCallerHasBeenAnswered`
- Compressed messages were inflated whole on the event loop, so a trickle of them starved its other connections. `ExchangeTest.compressedMessagesAreChargedAsInflatedAndKeepTheirOrder`
- A query whose tags shared a `String.hashCode` cost seconds of processor time. `LayeringTest.namesThatClientsChooseStayOutOfTheImmutableSetsAndMaps`
- A leader that was rebuilding its index refused every append and went on leading, for 29 s at 12 million events. Such a node could also be handed the lead, win it, or count as added. `UnfitLeaderTest`, `FitnessToLeadTest`, `PreVoteTest`
- A leader whose large writes hung, as with a wrong MTU, kept its majority and committed nothing. It now watches its own progress. `FitnessToLeadTest.aLeaderWhoseLargeWritesHangGivesWayThoughItsHeartbeatsPass`
- A leader that removed itself could be left with the only copy of that entry: it had the longest log and might not stand, so nobody was elected. It hands over first, and a node in that state may stand. `MembershipTest.aLeaderThatAloneHoldsTheEntryThatRemovesItStandsAgain`
- Voters never compared their `--rollback-tolerance`. `MembershipTest.votersThatDifferInRollbackToleranceSaySoAndNoSuchNodeIsAdded`
- A `member replace` that had finished failed when repeated. `MembershipTest.aDeadVoterIsReplacedAndTheNewOneCounts`, on real processes
- After a leader's clock had run ahead, events were stamped ahead with no warning. `UnfitLeaderTest.everyNodeWarnsOfTimestampsThatAreAheadOfItsClock`
- Four safety checks could be taken out with no test failing: votes held for the stricter quorum, one grant a term, the barrier on disk before confirmation, and no fresh read before a new leader has committed. `SafetyChecksTest`
- After `vouch --accept-loss`, the voter that was given up served and spread its own log under the same history id. `AcceptedLossTest`, `HistoryTest.aVoterThatWasGivenUpStopsAndKeepsItsLog`
- Logs that differed at a committed index were taken to say nothing of each other if the terms differed too. `HealingTest.aVoterWhoseCommittedEntriesHaveAnotherTermGivesWay`
- A follower acknowledged entries at indexes that it had applied, without storing or comparing them. `HistoryTest.aFollowerOnAnotherForkAcknowledgesNothingThatItDoesNotStore`
- `verify` called a node sound on an agreement of any age. `HealingTest.verifyDoesNotRestOnAnEarlierAgreement`
- A restore that was tried out on retired machines stopped every production node, with advice to empty its folder. `HistoryTest.anotherClusterOnRetiredMachinesStopsNobody`
- A folder that was refused for its history had its `lock` file rewritten, and the test left that file out. `StartupRefusalTest.theDiskOfAnEarlierClusterOfTheSameNameIsRejectedUntouched`
- With two voters, a hole in an uncommitted tail was never given up. `HealingTest.oneOfTwoVotersGivesUpDamageThatNeverCommitted`
- A founder that had once voted alone, and lost its log and both checkpoints, elected itself on an empty log. `HistoryTest.aFounderThatOnceVotedAloneDoesNotElectItselfAfterLosingItsLog`
- A change of rule that came with the key of another change was acknowledged and not made, and a writer who guessed an admin's key could cause the same. The closed key now covers the change too, and no client can send it. `RulesTest.aChangeOfRuleIsAppliedOnceAndNeverAcknowledgedWithoutBeingApplied`
- A barrier that failed while Raft waited for a new voter ended the request and stopped feeding that node. By reading, Raft then went on waiting, and refused every change for the rest of the term. `MembershipScenariosTest.aBarrierThatFailsWhileRaftWaitsForTheNewcomerBlocksNothing`
- A leader that had just given way for lack of progress stood again before it had heard that a fitter voter would win, and won. Found by the simulation. `HealthyMajorityTest`
- Of five voters, a leader that reached only two, one with a full disk, stayed for good beside three healthy ones. Followers now say whether they reach a fit majority. Found by the simulation. `HealthyMajorityTest.whateverAilsTwoOfFive`
- Pre-votes counted on a voter whose disk had stalled under two seconds before, and each election that failed doubled the wait: 3.6 s without a leader. Found by the simulation. The same test
- Two voters stood at once when the old leader was alive and answered before the better of them. Found by the simulation. The same test
- Of three voters one was dead and another's process restarted: nothing committed until an operator vouched. `SealTest`, `RejoinTest.bothSurvivorsRestartUnderLoadBesideADeadVoter`
- After a cold start with one empty disk, or a reboot while another voter refilled, nothing committed until the laggard had the whole log, and status said that all was well. `LaggardTest`
- The leader of three died while a voter was catching up, and nothing committed until it returned. `LaggardTest.theLeaderDiesAndTheLaggardGoesOnCatchingUp`
- Status advised `vouch` beside a wiped voter, where it could not help. `RejoinTest.aForgetfulNodeAndAStaleOneElectNobody`
- Two builds with different messages both declared protocol 1, and a rolling upgrade between them stopped commits. `VersionsTest`, `RollingUpgradeTest`
- A mangled message gave a voter a floor that no log reaches, and it never voted again. Found before release. `MessageFuzzTest`
- `decide` said Declined for a keyed order whose earlier attempt then committed. A "no" now abandons the key. `DecideKeysTest.aNoStopsAnEarlierAttemptThatIsStillOnItsWay`
- `decide` answered a key that had committed other events with Accepted. `DecideKeysTest.aKeyThatCommittedOtherEventsIsNoSuccessWhetherTheDecisionSaysYesOrNo`
- A refund and a sale in one decision were Declined at the limit. `DecideTest.aSwapAtTheLimitPasses`
- The box office refunded a hold that was never paid. `TicketsOnAClusterTest.eachStepOfAnOrderFollowsOnlyTheStepBeforeIt`
- A barrier that failed while a new member caught up blocked changes of membership for the term. `MembershipScenariosTest.aBarrierThatFailsWhileRaftWaitsForTheNewcomerBlocksNothing`
- No test needed a follower to confirm the head before it answered Conflict. `LimitsAndRulesTest.aFollowerConfirmsTheHeadBeforeItAnswersConflict`
- Lists of rules were encoded without asking for room, so a reader who took none of them made a small node exit for want of memory. `Http2Test.listsOfRulesThatAreNeverReadStayWithinTheAccount`
- A gRPC message's whole array was allocated on its five-byte prefix. Announcing 15 MB and resetting the stream, over and over, held up other clients for 2 s. `Http2Test.aMessageThatIsOnlyAnnouncedAllocatesLittle`
- Requests for the status skipped the event loop's fair queue, so pipelined ones held up a small node's appends for 7 s. `HttpOverloadTest.pipelinedRequestsForTheStatusTakeTurnsWithOtherConnections`
- The bound on a limit's names times events ignored the events' tags, so appends of 59 KB held up a small node's other clients for 2 s. `LimitsTest.anEventWithManyTagsCountsAsSeveralAgainstTheNamesOfALimit`
- Three appends of 0.8 MB, with 128,000 short tags each, made a leader with 64 MiB of heap exit for want of memory. `OversizedAppendTest.aShortAppendWithMoreTagsThanItsLeaderCanIndexIsRefused`
- `decide` said Declined for a keyed order that then committed: its first attempt was a later member of a delayed group, whose condition the "no" did not break. A "no" now closes the key. `DecideKeysTest.aNoStopsAnEarlierAttemptThatIsStillOnItsWay`
- `decide` reported a key that had committed other events as Accepted. It now makes the decision again on the facts of that moment, and compares. `DecideKeysTest.aKeyThatCommittedOtherEventsIsNoSuccessWhetherTheDecisionSaysYesOrNo`
- A refund and a sale in one append were Declined at the limit, because the client's own sum left out the refund. The store does the sum now. `TicketsOnAClusterTest.aFanAtTheLimitCanSwapATicket`
- The ticket example refunded a hold that was never paid for, and would pay for or release a sale. Each step's condition now also covers the step before. `TicketsOnAClusterTest.eachStepOfAnOrderFollowsOnlyTheStepBeforeIt`
- Of eight workers on one counter, five hardly ever won: a winner kept its old place in line. And a final Conflict was held for seconds when two tags had one `String.hashCode`. `TurnsTest`
- Decisions that merely read the same flag were put in one group, so all waited for a hot one. `DecideGroupsTest.aDecisionDoesNotWaitForAHotOneWithWhichItOnlySharesAFactThatNeitherChanges`
- One Declined limit with 16,000 tags held the serial step for 2 s, and the leader gave way: finding the tag to name compared every pair. `LimitTest`
- Under prefix rules a few appends with many tags ran a 256 MiB node out of memory: their balances were not charged, and the window made postings for each tag. `LimitsAndRulesTest.anAppendPaysForTheBalancesThatRulesGiveIt`, `SliceTest`
- A balance over a type beyond the first 1,023 walked the tag's whole history at every append, 62 ms for two million events. `UncodedBalanceTest`
- The leader did not check a forwarded rule change, so a faulty peer could put a malformed rule into the log. `PeerFuzzTest`
- A thousand idle subscriptions of 17 items took 2.5 cores, since each looked at the index for every batch. `ShortcutTest.aWaitingSubscriptionReadsNothingForEventsThatItDoesNotMatch`
- A costly query held a shared thread for 250 ms and was then begun again. `ExpensiveQueryTest.aLongWalkIsBegunOnceAndHoldsNoThreadThatItsOwnSenderNeeds`
- The client sent a costly read to one node after another, and each walked the index for it. `ReadTest.aCostlyReadIsNotBegunAgainOnOtherNodes`
- `rule check` on three million tags took minutes: every page read through every memtable, also those that the files held. `HandOverSimulationTest` checks the pages.
- One token could take all the connections that the limit on open files allows. `ConnectionLimitTest`
- On starved cores a connection with a backlog committed almost nothing: each of its turns in the pool went to a refusal. `FairPoolTest.aBacklogOfOverdueWorkCostsItsClientNoTurnsAndBegunWorkGoesFirst`
- `bench overload --unary` failed its audit when the leader died between an answer and its status: the driver took both the answer and the error, and sent the append again. No test.
- A laggard whose log still named two voters said that it held every commit, so a peer could give up a damaged tail that had committed, with no mark. `LaggardTest.aLaggardDoesNotClaimToHoldEveryCommit`
- A write that ended after its node had begun to stop could be acknowledged, though the seal was closed and lacked it. `SealerTest.nothingCanBePromisedOnceItIsClosed`
- The seal of a history that was given up stayed, and would have blessed a snapshot from before. `SealerTest.aStartInANewHistoryRemovesTheSealOfTheOld`
- Status said that a seal was kept after another program had removed it. `SealerTest.itSaysSoWhenSomethingElseHasRemovedIt`
- A node whose seal had expired said for ever that an election was due. `SealTest.aSealExpiresWhenItsNodeRunsOnAnotherMachine`
- Status advised `vouch --all` beside a disk that its seal proved old, for which vouching is refused. `RejoinTest.aForgetfulNodeAndAStaleOneElectNobody`
- Once the filter of all tags had given up, a tag that was never seen went to the files for every question. `LongLogTest`
- `Outcome.Failed` showed the client's own key with a Declined that the store need not have recorded, so that key could still commit. `DecideKeysTest.aKeyOfItsOwnIsNotShownWithADeclinedThatTheStoreNeedNotRecord`
- `bench catchup` had every limit refused until the absent voter returned: its prepared folders were of the first entry format. No test.
- With a small window, 400 resolved appends queued for it, went stale and were resolved again, and no other client could overtake them. `CommitPathTest.behindAFullWindowAModestClientOvertakesAnothersBacklog`
- Hundreds of HTTP connections, each too modest to be shed, kept the pool's queue standing at the deadline. `FairPoolTest.workThatHasWaitedMostOfItsTimeIsRefusedWhileMoreArrives`, `LoadShedderTest.onlyInAnOverloadIsAnEighthOfItsTimeTooLongForModestWork`
- They also left a gRPC connection one append a second, so nothing committed through a follower. `FairPoolTest.aConnectionWithABacklogGetsMoreThanOneWithASingleRequest`
- A leader that was elected again while it refused its old queue refused new appends too. Found by reading, after `LargeAppendsAcrossTermsTest` failed once. [Its test](bugs/K7-re-elected-leader-had-no-test.md) came later.
- A hot tag stopped taking conditional appends until the leader changed. A retry from an earlier line of turns had the number of the new line's round, so the count of those with the turn fell below 0, and the round never ended. Found by the independent check (seed 533912982). `TurnsLivenessTest`
- A voter that copied segments took their memberships, barriers and terms on the source's word, and wrote its checkpoint from them. `CopiedSegmentsTest.aMembershipThatOnlyTheSourceHasIsNotCopied`, `SegmentOutlineTest`
- With `log/` linked to another disk, copied segments arrived on the data folder's disk, from where they cannot be renamed. Found by reading. `CopiedSegmentsTest.aLogThatIsLinkedToAnotherPlaceIsCopiedThere`
- `bench catchup --connect` ended at once, because it asked the absent voter, which had no HTTP address yet, for its metrics. No test.
- Voters with 4 cores that were restarted under load committed a tenth of their rate for minutes. The resolve pool's two threads made every refusal themselves, while the compiler filled the machine. See [cold-restart](cold-restart.md). `FairPoolTest.theExcessOfAnOverloadIsRefusedWithoutAThreadOfThePool`
- The ahead-of-time cache held machine code for the processor that made it, so a container image could have crashed on another. Found by reading, not by a run. `ReleaseTest`
- `torture` passed even if its own clients were so starved that they offered almost none of the load. `CheckerTest`, "clients that held most errands back"
- On two cores the planted "acknowledgement before sync" was not reported as lost data: the store saw the loss by its voters' floors, and stopped. The test was at fault. `PlantedBugTest`
- `read --export --after` left out the rest of a batch that it began within, if that batch was on the disk: the log's cursor stepped over the batch that held the position. Found by counting an export's lines. `ImportTest.eventsWithNoKeyAreServedAndCheckedLikeAnyOthers`
- On starved cores there was a new term every second or two, which aborted every change of members. A leader that had given way was elected again, and its penalty made it give way again, to a voter that lagged too much to take over. Found by the independent check. See [consensus-core](consensus-core.md#giving-way-in-vain). `FitnessScenariosTest.aLeaderThatGaveWayInVainStaysWhileItCommits` and the two after it
- A rebuilt view went live by itself although it had parked an event, because the switch trusted a status that was half a second old. `ViewVersionBehaviour.aVersionWithParkedEventsGoesLiveOnlyWhenTold`
- The TypeScript client could turn Refused into Unknown: a timer that fired early left time for one more attempt, which then timed out. `write.test.ts`, "a back-off that reaches the deadline"
- The console drew 10 s for a wait of 5 s, because one bucket of the histogram went from 2.5 s to 10 s. Found by a new user. `SampledTimerTest.aCallThatTimesOutAfterFiveSecondsIsCountedCloseToThat`
- A subscription that began beyond the head raised the client's `lastSeen` to that position, because the node repeats it as progress, so later reads waited for events that did not exist. Found by reading. `SubscriptionTest.oneThatBeginsBeyondTheHeadFailsAndLeavesReadsAlone`
- A subscription that began beyond the head waited in silence, and would then have skipped the events up to its position. `ClientGuideTest.aSubscriptionBeyondTheHeadFailsAndLaterReadsAreAnswered`
- A `nextAsync` that was cancelled or timed out still took its delivery, whose events were then never shown. Found by reading. `SubscriptionTest.aWaitThatWasGivenUpLosesNoEvent`
- Found by review, in read views: a version that was slow to set up was ended as frozen (`PostgresViewTest.aVersionThatIsSlowToSetUpIsNotTakenForAFrozenInstance`), and workers that waited for a frozen instance could hold the whole pool (`aSuccessorWithOneConnectionStillEndsAFrozenTransaction`).
- A voter with smaller segments than the one that uploaded before it stored the same segment for ever, and the archive stopped growing. Found by reading. `ArchivedLogTest.aVoterWithSmallerSegmentsGoesOnFromALargePartialOne`
- When two instances of a view started together, one could claim a partition just after its rightful owner and then let go. On a quiet log the owner never noticed, so the status named the wrong owner and the next event waited for a new claim. `ViewDeliveryBehaviour.aPartitionThatWasClaimedOnAStaleAssignmentIsTakenBackEvenOnAQuietLog`
- `retryParked` never freed a busy tag: the events that were parked while it ran stayed, and held up all later ones. Found by review. `ViewFailureBehaviour.aRetryFreesATagWhoseEventsKeepComing`
- Found by review, in the Python client: a subscription beyond the head or to a dead address was silent, a token went out without TLS, tags in a mapping lost their values, and a decision whose event had its id as text did not know its own sale. The last four tests of `test_retries.py`
- The tests in a browser were skipped even in CI, and `./kestrel test` gave no reason for skipping those, or the ones on PostgreSQL and S3. Found by review. `SkipsTest`
- A cluster whose disks had all been rolled back took its archive, which was ahead, for current: it showed no lag and uploaded nothing until it had passed the archive's end. Found by review. `ArchiveTest.aClusterThatHasFallenBehindItsArchiveSaysSo`
- A copy of a cluster's archive that lacked its newest segments passed `--check`, and restored 1,431,786 of 1,500,001 events with no warning. Only `kestrel backup` marked its end. The mark costs three more calls an interval. Found by review. `ArchiveRestoreTest.aCopyOfAnArchiveThatLacksItsLastSegmentsIsNotTakenForWhole`
- With seed 75733564 two planted bugs went unnamed. A balance that ignores the window broke a rule but no limit, since few errands met on one; the run now has rushes on a limit. The late answer stalled a node's first append of any kind, which was not late if it had the 5 s of an append with no key. It now stalls the first group over HTTP, for as long. `PlantedBugTest`
- With seed 55528562 the planted "acknowledgement before sync" lost nothing, probably because the power failed while a new segment held commits up. That was not confirmed. `v3` has gained a fault that cuts the power just after an acknowledgement. At first every cut waited for that moment, which a review found less strict. `PlantedBugTest`
- The archive's newest index checkpoint once lacked a file. A voter could delete another's file with its last checkpoint, while that voter counted on it for the next. That race was found by reading, and fits the failure. No event was at risk. `ArchivedIndexesTest`
- An import that was resumed after a power cut could finish with a damaged block in its index, if it never needed that block. It now verifies the index's files first. Found by `ImporterTest`'s power cuts on two cores. `ImporterTest.aRunThatResumesAnUnfinishedOneLeavesNoDamageInTheIndex`
- `kestrel up` sometimes failed with "Address already in use", and kept failing for a minute. Its own polling of a node that was not listening yet had connected a socket to itself, on that node's port. Found by [trying the quickstarts](first-use.md). `NodeHttpTest`
- On a volume whose blocks were mostly reserved, a half-empty disk counted as nearly full. So nodes compressed their logs in mid-rush, at a quarter of a core each, and the alert for a filling disk would have fired. Found in a profile of `onsale`. `DiskForecastTest.blocksThatAreReservedForOthersDoNotMakeAHalfEmptyDiskLookFull`
- Nodes crashed with corrupt native memory. zstd-jni could take some of its functions from RocksDB's library, whose contexts are 16 bytes larger, and then [wrote past the end of each](native-crash.md). `CompressedFileTest.zstdWorksWithoutTheNamesThatRocksDbExportsToo`
- A leader that restarted within its process could stop for good, because a retried barrier reached JRaft after it had shut down, and JRaft then throws a `NullPointerException`. The proposal now fails. `FailoverTest.aLeaderThatHasStoppedFailsWhatIsStillProposed`
- In the simulation, commits paused for 2,048 ms (seed 1041). A candidate's status says that it wants no leader, so a sick former leader took it for one that could not win, stood against it, and won. `PreVoteTest.andGoesOnWaitingWhileThatOneStandsButNotIfItHasALeader`, `HealthyMajorityTest.twoOfFiveThatWereOnceTooSlow`
- With that fixed, seed 1331 still paused for 2,002 ms: two sick leaders in a row each had 0.9 s, which left no time for a slow election. `FitnessScenariosTest.aSecondSickLeaderInARowGivesWaySooner`
- With seed 3865, two voters that could not hear each other stood at the same moment three times in a row, and split the votes for over 2.6 s. They now go by their ids. `PreVoteTest.ofTwoThatCannotHearEachOtherTheLowerIdStandsFirst`
- The fault run's own process hung, with every carrier of its virtual threads [pinned in loading classes](fault-runs.md#a-hang-in-loading-classes). It and the Java client now load theirs first. `CallerClassesTest`
- After a replacement had failed, the fault run discarded the old voter and went on striking, so that a majority could be out and no log was left to judge by. It now keeps both machines, ends the faults, and judges the round. With nodes that refuse every change of members, a round judged all 71,063 events; the machine that is no member also breaks `LOGS_ARE_IDENTICAL`. No test keeps this.
- A client refused calls unsent after its cluster had been slow for only a second and a half, in a first rush on separate machines. See [the journal](client-path.md#a-stumble-is-not-an-overload). `ConcurrencyLimitTest.aBacklogThatTheClusterWouldSoonClearAtItsUsualRateIsNotRefusedWhileItStumbles`
- An archive on a share that was not mounted began again on the local disk, and the status called it current. Found by reading. `ArchiveTest.anArchiveThatHasVanishedIsReportedAndNotBegunAgainUnasked`
- After a restart on full cores, a secure cluster committed next to nothing for a minute, and answered late. The JDK's cipher between peers and the way of an HTTP request [waited for the compilers](starved-cores.md#a-restart-on-full-cores). Found by `torture --secure --rate 10000`. `MutualTlsTest.boringSslIsUsedWhereItLoads`, `CompilerPriorityTest`
- `kestrel member add` gave up if the leader changed more than ten seconds into the copy, since its time for asking again ran from its start. `RetryBudgetTest`
- A wiped voter stopped counting when it restarted itself to put copied segments in place. If the leader of three died just then, nothing committed until it returned. It now [keeps its promise](seal-and-floor.md#a-restart-after-a-copy) over that restart. Found by `ShortTortureTest` on two cores, seed 741140831. `RestartAfterCopyTest`, `LaggardTest.theLeaderDiesWhileTheLaggardRestartsWithinItsProcess`
- The first form of that fix could lose an acknowledged entry. A seal that was out of reach during the restart never expired, and later passed an old disk for a whole one. A voter that keeps a seal now carries no promise. Found in review, and shown in the model. `SealTest.aSealExpiresIfItIsOutOfSightWhileALaggardRestartsWithinItsProcess`
- When 138 read replicas started together, three of five small voters ran out of heap, and the cluster stopped. Every replica copied files, and had 2 MiB of answers waiting at its source. Found by `bench fleet --nodes 1000`, which had not run since replicas began to copy files. `PeerNetworkTest.onlyAFewReadReplicasMayCopyFilesAtOnceButAVoterAlwaysMay`
- After a rush the scrubber should read at 128 MiB/s, but its rule of working a tenth of the time held it to about half of that. At the full rate (seed 260882250) a flipped bit that nobody read was therefore repaired after 101 s, where the fault run allows 90. `ScrubRateTest.itRestsLessOnlyWhileItHurries`
- After a restart on full cores, a node's HTTP loops got [too small a share](late-answers.md#whose-time-it-was) to answer a reconnecting crowd in time. Found by `torture --edition v2 --secure --rate 10000 --seed 965919537`, which is its only test.
- A small window cut each batch off at about ten appends, so a starved cluster [did not heal in time](starved-cores.md#the-pair-fails-again). `CommitPathTest.aSmallBatchIsNotCutShortByTheWindowButTheNextWaitsForRoom`
- A second repair of the same segment was not logged if its report had the same words as the first. Found by `torture`. `IncidentsTest`
- A read replica with 60 MiB of heap once ran out of it while it handed appends of 7 MB to two others. Each answer was built in one buffer and copied to another, and that copy is gone. The failure was not reproduced, so the margin may still be thin. `SmallNodeTest.readReplicasHandOnTheLargestAppendsOfALargerVoter`
- A voter ran on after a sync had failed (seed 882583184). By reading, the archiver took a failed sync of its own note in the data folder for a failure of the archive, and tried again. It was not reproduced, and has no test but that seed.
