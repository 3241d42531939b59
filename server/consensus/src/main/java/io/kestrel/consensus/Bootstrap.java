package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Identity.Stage;
import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.OpeningRules;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.model.HistoryIds;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Rule;
import io.kestrel.model.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How an empty node gets a history: by founding one, or by meeting it.
 *
 * <p>The first voter by id leads every founding, so two cannot cross. It has each voter pledge that it is empty, and then
 * takes up the history itself. Before that moment a new attempt simply starts again. After it, any pledged voter that
 * meets the history takes it up as a founder, so an interrupted founding finishes by itself. An empty node that meets a
 * history to which it never pledged may have been wiped, and joins as one that has lost data.
 *
 * <p>Voters may also found on a restored or imported log, if each has the very same one. Such a node never joins a history to which
 * it did not pledge, unless {@link RestoreRecord} shows that it once did: Raft would take its entries for that history's own, wherever index and term happen to match.
 * Promoted read replicas first take from each other what they lack; see {@link PromotedTail}.
 */
final class Bootstrap {
    private static final Logger LOG = LoggerFactory.getLogger(Bootstrap.class);
    private static final Duration STEP_LIMIT = Duration.ofSeconds(10);
    private static final Duration WHOLE_LIMIT = Duration.ofSeconds(30);

    /** A node that joins asks again later in any case. */
    private static final Duration LINEAGE_LIMIT = Duration.ofSeconds(1);

    private static final UUID NOT_DRAWN = new UUID(0, 0);
    private static final long NO_PARENT = -1;

    private enum Step {
        LEAD,
        PLEDGE,
        CATCH_UP,
        GIVE_TAIL,
        /** Since protocol 5. A cluster is founded by one release. */
        GIVE_LINEAGE,
        GIVE_RULES
    }

    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final Runnable onHistory;
    private final Object leading = new Object();

    /** The same for every attempt that this process leads, so that a late message from one cannot spoil the next. */
    private volatile UUID proposal = NOT_DRAWN;

    /** The parent that the proposal was drawn for. Guarded by {@link #leading}. */
    private String proposalsParent = "";

    private final RestoreMark restoreMark;
    private final RestoreRecord restoreRecord;
    private final OpeningRules openingRules;
    private final boolean restored;
    private final boolean promoted;
    private volatile @Nullable Lineage lineage;
    private volatile long restoredTerm;
    private volatile @Nullable CommitListener listener;
    private boolean pledgedSinceBoot;
    private boolean takenUp;

    Bootstrap(VoterContext context, DataFolder folder, SegmentLog log, Runnable onHistory) {
        this.context = context;
        this.folder = folder;
        this.log = log;
        this.onHistory = onHistory;
        restoreMark = new RestoreMark(context.options().directory());
        restoreRecord = new RestoreRecord(context, folder);
        openingRules = new OpeningRules(context.options().directory());
        restored = folder.history() == null && restoreMark.exists();
        promoted = restoreMark.exists() && restoreMark.isOfAPromotion();
        if (restored) {
            startFromRestoredLog();
        } else {
            closeRestore();
            // A crash can come between taking up a history and adopting the log.
            if (folder.history() != null && log.lastIndex() == 0 && folder.logStatus() != Candidacy.Log.ADOPTED)
                folder.adoptLog();
        }
    }

    private void startFromRestoredLog() {
        restoreMark.extendTo(log);
        restoreMark.requireWhole(log);
        restoredTerm = log.termAt(log.lastIndex());
        folder.bootFrom(restoredCheckpoint(Voters.NONE));
    }

    boolean isRestored() {
        return restored;
    }

    RestoreRecord restoreRecord() {
        return restoreRecord;
    }

    void serve(CommitListener started) {
        listener = started;
        restoreRecord.serve();
        context.network().serve(ConsensusServices.BOOTSTRAP, request -> {
            var in = new Decoder(request);
            return switch (in.choice(Step.values())) {
                case GIVE_TAIL ->
                    CompletableFuture.supplyAsync(() -> tailFor(in.text(), in.fingerprint()), context.pool());
                case GIVE_LINEAGE ->
                    CompletableFuture.supplyAsync(
                            () -> restoreMark
                                    .parentsLineage()
                                    .map(Lineage::toBytes)
                                    .orElse(new byte[0]),
                            context.pool());
                case GIVE_RULES ->
                    CompletableFuture.supplyAsync(
                            () -> OpeningRules.toBytes(indexedRulesAt(in.fingerprint())), context.pool());
                case LEAD, PLEDGE, CATCH_UP -> AdminReply.of(() -> onRequest(new Decoder(request)), context.pool());
            };
        });
    }

    /** Blocks until this node is confirmed in the new cluster. */
    UUID found() {
        Identity known = folder.identity();
        boolean unfinished = known != null && known.stage() == Stage.FOUNDER && hasNoEntryOfItsOwn();
        if (!unfinished) {
            requireEmpty();
            if (!voters().containsKey(context.id())) {
                throw InvalidRequestException.malformed(
                        "voters", context.id() + " is not among its own --voters; run init on one that is");
            }
            if (restored && !context.options().votersAreNamed()) {
                throw InvalidRequestException.malformed(
                        "voters",
                        ("%s has no --voters, so it would found a cluster of its own, beside any other that starts from the same events. "
                                        + "Start every node with the same --voters, which names them all. A sole voter must name itself.")
                                .formatted(context.id()));
            }
            if (ClusterSize.objectionToFounding(voters().size()) instanceof String objection)
                throw InvalidRequestException.malformed("voters", objection);
            ask(voters().keySet().iterator().next(), Step.LEAD);
        }
        if (!context.await(WHOLE_LIMIT, () -> context.self().standing() == Standing.CONFIRMED)) {
            throw Raft.unavailable(
                    "the cluster is founded, but has no leader yet. It will finish once every voter is running.");
        }
        return Objects.requireNonNull(folder.history());
    }

    /** The history that an empty node should take up, given what it has heard, or null if that is not yet clear. */
    static @Nullable PeerStatus chooseHistory(String self, Collection<PeerStatus> reports) {
        List<PeerStatus> founded =
                reports.stream().filter(report -> report.history() != null).toList();
        if (founded.stream().map(PeerStatus::history).distinct().count() == 1) return founded.getFirst();
        return founded.stream()
                .filter(report -> !report.leader().isEmpty())
                .max(Comparator.comparing(report -> report.voters().contains(self)))
                .orElse(null);
    }

    /**
     * How long an empty node waits for a second opinion before it takes up a history. The first to answer could be on a
     * foreign disk. One that has never heard of this node could be another cluster, on machines that this one has left.
     */
    Duration patienceWith(PeerStatus chosen, boolean hasCalled) {
        if (isPledgedTo(chosen)) return Duration.ZERO;
        return hasCalled || chosen.voters().contains(context.id()) ? Duration.ofMillis(100) : Duration.ofSeconds(2);
    }

    boolean isPledgedTo(PeerStatus report) {
        Identity known = folder.identity();
        return known != null && known.history().equals(report.history());
    }

    /** Blocks. For a restored log with no pledge: it may be a founder's old disk, and then joins as one that lost data. */
    void rejoinIfItFounded(UUID history, Map<String, String> founders, Collection<String> witnesses) {
        if (!restoreRecord.hasFounded(history, witnesses)) return;
        learnOrigin(history, witnesses);
        // A promoted log may have lagged, so only the others know where the history began.
        if (lineage != null || !restoreMark.isOfAPromotion()) takeUp(history, founders);
    }

    /** Blocks. The record of restores comes first: the witnesses may be replaced as soon as this node has caught up. */
    void join(UUID history, Map<String, String> founders, Collection<String> witnesses) {
        learnOrigin(history, witnesses);
        takeUp(history, founders);
    }

    private void learnOrigin(UUID history, Collection<String> witnesses) {
        restoreRecord.inherit(history, witnesses);
        var descent = new Descent(context.network(), LINEAGE_LIMIT);
        // Before this node can be ready, so that it never tells a client of its history without the ancestors.
        for (String witness : witnesses) {
            if (context.addressOf(witness) instanceof String address
                    && descent.askLineage(address, history, told -> lineage = told)
                    && lineage != null) break;
        }
    }

    /** Blocks. */
    synchronized void takeUp(UUID history, Map<String, String> founders) {
        if (takenUp || context.self().isStopped()) return;
        // A full disk can stop this between the two files, and then it runs again.
        if (folder.history() == null) saveHistory(history, founders);
        if (lineage instanceof Lineage told && told.history().equals(history)) folder.saveLineage(told);
        folder.saveVote(folder.bootVote());
        folder.adoptLog();
        closeRestore();
        takenUp = true;
        onHistory.run();
    }

    /**
     * JRaft takes the voters from its options only if its log is empty, so every founder adds the same entry that names
     * them. The mark goes last, so that a restart in between finishes this.
     */
    private void closeRestore() {
        if (!restoreMark.exists()) return;
        Lineage told =
                folder.lineage() instanceof Lineage saved && saved.history().equals(folder.history()) ? saved : null;
        if ((told == null || told.mayBeAbridged()) && folder.history() instanceof UUID history)
            restoreMark.lineageOf(history).ifPresent(folder::saveLineage);
        // The founding brought this log up, and the disk has gone back since. A leader sends it what the founders
        // added.
        boolean lags = told != null && told.inheritedIndex() > log.lastIndex();
        if (log.lastIndex() > 0 && restoreMark.matches(log)) {
            Voters founders = Voters.of(
                    Objects.requireNonNull(folder.identity()).founders().keySet());
            Checkpoint checkpoint = restoredCheckpoint(founders);
            if (folder.isLogUnproved()) folder.adoptLog();
            folder.saveCheckpoint(checkpoint);
            folder.bootFrom(checkpoint);
            if (!lags)
                log.append(List.of(new LogEntry(
                        log.lastIndex() + 1,
                        log.termAt(log.lastIndex()),
                        LogEntry.Kind.CONFIGURATION,
                        founders.writeTo(new Encoder()).toBytes())));
        }
        if (!lags && folder.history() instanceof UUID history) append(openingRules.lackedBy(log, history));
        new ImportMark(context.options().directory()).remove();
        restoreMark.remove();
    }

    /**
     * Spares Raft the reading of a restored log. It stops short of the last entry, which a further import may replace: a
     * node that waits for {@code init} indexes all that lies before its checkpoint. But a promoted log's last entry is final, and may name the old voters.
     */
    private Checkpoint restoredCheckpoint(Voters founders) {
        long index = promoted ? log.lastIndex() : log.lastIndex() - 1;
        return index <= 0 ? Checkpoint.START : new Checkpoint(index, log.termAt(index), founders, Map.of(), Map.of());
    }

    private void saveHistory(UUID history, Map<String, String> founders) {
        Identity known = folder.identity();
        if (known != null && known.history().equals(history)) {
            if (pledgedSinceBoot) {
                // Every founder has pledged that it reads the same formats.
                context.format().raiseTo(context.network().versions().newestFormat());
                context.format().save();
            }
            folder.saveIdentity(known.withStage(Stage.FOUNDER));
            // A process that is older than the history has forgotten none of it.
            context.self().raiseTo(pledgedSinceBoot ? Standing.VOUCHED : Standing.UNCONFIRMED);
        } else {
            LOG.info("{} has no history of its own, and joins {}", context.id(), history);
            if (!restored) setAsideUnclaimedLog();
            folder.saveIdentity(
                    new Identity(context.network().cluster(), context.id(), Stage.JOINED, history, founders, true));
        }
    }

    /** Raft would take its entries for this history's own, wherever index and term happen to match. */
    private void setAsideUnclaimedLog() {
        if (log.lastIndex() == 0) return;
        LOG.warn("Nothing says whose entries the log of {} holds. They are set aside in log/damaged.", context.id());
        log.setAsideAfter(0);
    }

    private void ask(String voter, Step step) {
        byte[] request = new Encoder()
                .choice(step)
                .text(voter)
                .textMap(voters())
                .uuid(proposal)
                .text(step == Step.PLEDGE ? startingPoint(openingBatches()) : "")
                .number(context.network().versions().newestFormat())
                .text(parent())
                .number(sharedThrough())
                .toBytes();
        if (voter.equals(context.id())) {
            onRequest(new Decoder(request));
            return;
        }
        String address = Objects.requireNonNull(voters().get(voter));
        Duration limit = step == Step.LEAD ? WHOLE_LIMIT : STEP_LIMIT;
        AdminReply.await(
                "Every voter must be running, but " + voter,
                context.network().call(address, Lane.CALLS, ConsensusServices.BOOTSTRAP, request, limit));
    }

    private void onRequest(Decoder in) {
        Step step = in.choice(Step.values());
        String addressee = in.text();
        Set<String> ids = in.textMap().keySet();
        if (!addressee.equals(context.id()) || !ids.equals(voters().keySet())) {
            throw InvalidRequestException.malformed(
                    "voters",
                    "expected %s with voters %s, but found %s with %s. Start every node with the same --voters."
                            .formatted(addressee, ids, context.id(), voters().keySet()));
        }
        switch (step) {
            case LEAD -> lead();
            case CATCH_UP -> catchUp();
            case GIVE_TAIL, GIVE_LINEAGE, GIVE_RULES ->
                throw new IllegalStateException("that step has an answer of its own");
            case PLEDGE ->
                pledge(
                        in.uuid(),
                        in.text(),
                        in.number(),
                        in.hasMore() ? in.text() : "",
                        in.hasMore() ? in.number() : NO_PARENT);
        }
    }

    private void lead() {
        synchronized (leading) {
            if (promoted) voters().keySet().forEach(voter -> ask(voter, Step.CATCH_UP));
            if (proposal.equals(NOT_DRAWN) || !proposalsParent.equals(parent())) drawProposal();
            voters().keySet().forEach(voter -> ask(voter, Step.PLEDGE));
            if (HistoryIds.hasParent(proposal)) voters().forEach(this::requireThisRelease);
            takeUp(proposal, voters());
            LOG.info("Founded cluster {} with history {}", context.network().cluster(), proposal);
        }
    }

    /** No sooner than the founding, since its time must lie beyond every earlier history's cursors. */
    private void drawProposal() {
        proposalsParent = parent();
        proposal = restoreMark
                .lineageOf(NOT_DRAWN)
                .filter(_ -> restored)
                .map(source -> Lineage.newChildOf(
                        source.parent(), restoreMark.parentsLineage().orElse(null), log.head()))
                .orElseGet(() -> HistoryIds.first(System.currentTimeMillis()));
    }

    /** The previous release knows no cursors, and would let a lost position pass. */
    private void requireThisRelease(String voter, String address) {
        if (context.network().versionsAt(address) instanceof Versions theirs
                && theirs.newestProtocol() < Versions.PROTOCOL)
            throw InvalidRequestException.malformed(
                    "voters",
                    voter + " still runs the previous release. Start every voter on this one, and run init again.");
    }

    private synchronized void catchUp() {
        requireEmpty();
        if (!promoted) return;
        List<RuntimeException> failures = new ArrayList<>();
        // What is damaged at one voter may come from another, and the first may then have more.
        for (long reached = -1; reached < log.lastIndex(); ) {
            reached = log.lastIndex();
            failures.clear();
            voters().forEach((voter, address) -> {
                for (boolean more = !voter.equals(context.id());
                        more && !context.self().isStopped(); ) more = takeTailFrom(voter, address, failures::add);
            });
        }
        if (!failures.isEmpty()) throw failures.getFirst();
    }

    /** Returns whether there was any. Raft has not started, so the entries are applied here. */
    private boolean takeTailFrom(String voter, String address, Consumer<RuntimeException> onNoAnswer) {
        Fingerprint last = log.fingerprintAt(log.lastIndex());
        Fork own = restoreMark.lineageOf(proposal).orElseThrow().fork();
        Lineage later = null;
        boolean endsAtTheFork = false;
        byte[] answer;
        try {
            answer = askForTail(voter, address, parent(), last);
            if (answer.length == 0) later = laterParentAt(address, own.parent());
            if (later != null) {
                Fork fork = Objects.requireNonNull(later.forkOfTheLogFrom(own.parent()));
                if (!(fork.lastKeptOf(log) instanceof Fingerprint kept) || fork.endsBefore(log.head()))
                    throw holdsWhatWasGivenUp(voter, fork);
                last = kept;
                endsAtTheFork = log.head().equals(fork.head());
                answer = askForTail(voter, address, describe(later.history(), own.parentDead()), last);
            }
        } catch (RuntimeException failure) {
            onNoAnswer.accept(failure);
            return false;
        }
        List<LogEntry> entries = PromotedTail.parse(answer, last);
        if (entries.isEmpty() && !endsAtTheFork) return false;
        if (last.index() < log.lastIndex()) log.truncateAfter(last.index());
        // First, or a crash could leave that history's events under the name of the earlier one.
        if (later != null) restoreMark.changeParentTo(later, log);
        append(entries);
        CommitListener applier = Objects.requireNonNull(listener);
        for (LogEntry entry : entries)
            applier.onApply(entry.index(), entry.term(), entry.kind() == LogEntry.Kind.BATCH ? entry.payload() : null);
        startFromRestoredLog();
        applier.onDurable();
        return true;
    }

    private InvalidRequestException holdsWhatWasGivenUp(String voter, Fork fork) {
        return InvalidRequestException.malformed(
                "cluster",
                ("%s holds appends that the old cluster had given up, as the history of %s shows. Stop it, save them with "
                                + "'kestrel salvage FOLDER --after %d', and give it a copy of that node's folder.")
                        .formatted(context.id(), voter, fork.sharedThrough()));
    }

    private void append(List<LogEntry> entries) {
        if (entries.isEmpty()) return;
        entries.forEach(entry -> context.format().raiseTo(AgreedFormat.of(entry)));
        context.format().save();
        log.append(entries);
    }

    private byte[] askForTail(String voter, String address, String parent, Fingerprint last) {
        byte[] request = new Encoder()
                .choice(Step.GIVE_TAIL)
                .text(parent)
                .fingerprint(last)
                .toBytes();
        return AdminReply.bytesOf(
                "Every voter must be running, but " + voter,
                context.network().call(address, Lane.BULK, ConsensusServices.BOOTSTRAP, request, STEP_LIMIT));
    }

    /** Null unless that node was promoted from a history that took this one's log over, as by a vouch that this node missed. */
    private @Nullable Lineage laterParentAt(String address, UUID ownParent) {
        byte[] request = new Encoder().choice(Step.GIVE_LINEAGE).toBytes();
        byte[] answer = context.network()
                .call(address, Lane.CALLS, ConsensusServices.BOOTSTRAP, request, STEP_LIMIT)
                .exceptionally(_ -> new byte[0])
                .join();
        if (answer.length == 0) return null;
        Lineage theirs = Lineage.parse(answer);
        return theirs.forkOfTheLogFrom(ownParent) instanceof Fork fork && (fork.keepsTheLog() || fork.parentDead())
                ? theirs
                : null;
    }

    private byte[] tailFor(String askersParent, Fingerprint last) {
        if (!promoted || !askersParent.equals(parent())) return new byte[0];
        byte[] tail = PromotedTail.after(last, log);
        // Asked last, since once it has a history this log has entries that are not the parent's.
        return folder.history() == null ? tail : new byte[0];
    }

    private synchronized void pledge(
            UUID history, String leadersStartingPoint, long leadersFormat, String leadersParent, long leadersShared) {
        requireEmpty();
        new ImportMark(context.options().directory()).requireProvenEnd(context.id(), log.head());
        int format = context.network().versions().newestFormat();
        if (format != leadersFormat) {
            throw InvalidRequestException.malformed(
                    "cluster",
                    "%s reads entry formats up to %d, but the first voter up to %d. Found a cluster with one release on every voter."
                            .formatted(context.id(), format, leadersFormat));
        }
        // A new cluster starts with that format.
        if (!context.network().ownRole().mayVoteAt(format))
            throw InvalidRequestException.malformed("voters", CertificateRole.whatIsMissingFor(context.id()));
        List<Batch> opening = openingBatches();
        if (!leadersStartingPoint.equals(startingPoint(opening))) {
            throw InvalidRequestException.malformed(
                    "cluster",
                    "%s starts from %s, but the first voter from %s. Restore the same backup, import the same events, or run the same promotion, on every voter."
                            .formatted(context.id(), startingPoint(opening), leadersStartingPoint));
        }
        if (!leadersParent.isEmpty() && !parent().isEmpty() && !leadersParent.equals(parent())) {
            throw InvalidRequestException.malformed(
                    "cluster",
                    "%s was restored from %s, but the first voter from %s. Run the same restore on every voter."
                            .formatted(context.id(), parent(), leadersParent));
        }
        // Every node must count its cursors from the same position.
        if (sharedThrough() != NO_PARENT && sharedThrough() != leadersShared) {
            throw InvalidRequestException.malformed(
                    "cluster",
                    "%s and the first voter differ in how much they can prove of their parent's history. Run the same restore on every voter, from one source and with this release."
                            .formatted(context.id()));
        }
        Objects.requireNonNull(listener).archiveGate().beforeFounding();
        if (promoted) openingRules.pledge(history, opening);
        folder.saveIdentity(
                new Identity(context.network().cluster(), context.id(), Stage.PLEDGED, history, voters(), false));
        if (restored) {
            // Entries without a vote would look like a loss at the next start.
            folder.saveVote(folder.bootVote());
            restoreRecord.record(history);
        }
        pledgedSinceBoot = true;
    }

    private void requireEmpty() {
        if (folder.history() == null && hasNoEntryOfItsOwn()) return;
        throw InvalidRequestException.malformed(
                "cluster",
                "already founded: %s holds its history. A cluster is founded only once, and an empty node rejoins it by itself."
                        .formatted(context.id()));
    }

    private boolean hasNoEntryOfItsOwn() {
        return log.lastIndex() == 0 || (restored && log.termAt(log.lastIndex()) == restoredTerm);
    }

    private List<Batch> openingBatches() {
        if (!promoted) return List.of();
        Fingerprint last = log.fingerprintAt(log.lastIndex());
        return openingRules.batchesAfter(last, () -> rulesAt(last));
    }

    /** This node's index may be waiting for a damaged entry, which is repaired only after the founding. */
    private List<Rule> rulesAt(Fingerprint last) {
        try {
            return indexedRulesAt(last);
        } catch (UnavailableException ownIsBehind) {
            byte[] request =
                    new Encoder().choice(Step.GIVE_RULES).fingerprint(last).toBytes();
            var answers = voters().entrySet().stream()
                    .filter(voter -> !voter.getKey().equals(context.id()))
                    .map(voter -> context.network()
                            .call(voter.getValue(), Lane.BULK, ConsensusServices.BOOTSTRAP, request, STEP_LIMIT)
                            .thenApply(Optional::of)
                            .exceptionally(_ -> Optional.empty()))
                    .toList();
            return answers.stream()
                    .flatMap(answer -> answer.join().stream())
                    .findFirst()
                    .map(answer -> OpeningRules.rulesIn(new Decoder(answer)))
                    .orElseThrow(() -> ownIsBehind);
        }
    }

    private List<Rule> indexedRulesAt(Fingerprint last) {
        List<Rule> rules = Objects.requireNonNull(listener).rulesAt(last.chain());
        // Asked last, since the index is never ahead of the log.
        if (!log.head().equals(last.chain())) throw Raft.unavailable("the founders' logs end apart. Run init again.");
        return rules;
    }

    private String startingPoint(List<Batch> opening) {
        if (log.lastIndex() == 0) return "an empty folder";
        String events = "%d events with hash %s"
                .formatted(log.head().position(), log.head().hash());
        if (!promoted) return events;
        Fingerprint last = log.fingerprintAt(log.lastIndex());
        String rules = opening.isEmpty()
                ? ""
                : " with --rules that lead to hash " + opening.getLast().head().hash();
        return "%s, promoted at entry %d of term %d (%s)%s"
                .formatted(events, last.index(), last.term(), last.link(), rules);
    }

    /** Empty if this folder does not say. */
    private String parent() {
        return restoreMark
                .lineageOf(proposal)
                .filter(_ -> restored)
                .map(Lineage::fork)
                .map(fork -> describe(fork.parent(), fork.parentDead()))
                .orElse("");
    }

    private long sharedThrough() {
        return restoreMark
                .lineageOf(proposal)
                .filter(_ -> restored)
                .map(source -> source.ancestors().getFirst().sharedThrough().value())
                .orElse(NO_PARENT);
    }

    private static String describe(UUID parent, boolean isDead) {
        return "history %s %s --parent-dead".formatted(parent, isDead ? "with" : "without");
    }

    private Map<String, String> voters() {
        return context.options().voters();
    }
}
