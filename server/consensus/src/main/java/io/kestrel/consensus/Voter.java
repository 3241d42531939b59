package io.kestrel.consensus;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.core.MembershipChange.Command;
import io.kestrel.consensus.core.MembershipChange.Kind;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.Vote;
import io.kestrel.consensus.history.HistoryFence;
import io.kestrel.consensus.history.HistoryMonitor;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Rejoin;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.StartupException;
import io.kestrel.model.Vouch;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the parts of a voter together, and answers for them. */
final class Voter implements Consensus {
    private final VoterContext context;
    private final DataFolder folder;
    private final SegmentLog log;
    private final ConsensusTicker ticker;
    private final NotReadyReason notReadyReason;
    private final HistorySubject historySubject;
    private final HistoryMonitor historyMonitor;
    private final AtomicBoolean retired = new AtomicBoolean();
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile @Nullable CatchUpPromise resumed;

    Voter(ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal) {
        String id = network.self().id();
        Stream.concat(Stream.of(id), options.voters().keySet().stream()).forEach(Voter::requireNodeId);

        folder = DataFolder.inspect(options.directory(), network.cluster(), id);
        Adoption.requireNotOutgrown(folder, options);
        var format = new AgreedFormat(options.directory(), network);
        folder.recover(log);
        format.learnFrom(log, folder.bootCheckpoint().index());
        Identity identity = folder.identity();
        boolean whole = identity != null && folder.history() != null && !identity.lostData();
        Quorum quorum = options.quorum();
        var incarnation =
                new Incarnation(new SecureRandom().nextLong(), whole ? Standing.UNCONFIRMED : Standing.LOST_DATA);
        context = new VoterContext(
                id,
                options,
                quorum,
                network,
                new AddressBook(options.voters(), folder.bootCheckpoint().addresses()),
                format,
                new Sealer(options.seals(), options.directory()),
                new LocalVoterState(log, options.diskStallLimit(), new Rejoin<>(id, incarnation, quorum)),
                new PauseAwareClock(),
                new SpareRegistry(System::nanoTime),
                newPool(id));
        context.sealer().onAddress(network.self().peerAddress());
        if (folder.history() == null) context.sealer().onEmptyFolder();
        network.refuseAnswersWhere(context.addresses()::isAnothers);
        ticker = new ConsensusTicker(context, folder, log, onFatal);
        notReadyReason = new NotReadyReason(this, context, ticker);
        var fence = new HistoryFence(options.directory(), options.voters(), folder, network, context.addresses());
        historySubject = new HistorySubject(this, context, folder, log, ticker, fence);
        historyMonitor = new HistoryMonitor(historySubject, fence, network, quorum, context.pool());
        this.log = log;
        log.witnessEveryWriteWhile(() -> true);
    }

    /** Never shut down, so that a late callback still runs. Its threads end when idle. */
    private static Executor newPool(String id) {
        var threads = Thread.ofPlatform().daemon().name(id + "-consensus-", 1).factory();
        return new ThreadPoolExecutor(0, Integer.MAX_VALUE, 5, TimeUnit.SECONDS, new SynchronousQueue<>(), threads);
    }

    private static void requireNodeId(String id) {
        if (Member.isName(id)) return;
        throw new StartupException("\"" + id + "\" is not a node id. Use " + Member.NAME_RULE + ".");
    }

    @Override
    public long bootIndex() {
        return folder.bootCheckpoint().index();
    }

    @Override
    public void start(CommitListener listener) {
        ticker.start(listener);
        historyMonitor.start(
                change -> {
                    context.sealer().onLeaving(Objects.requireNonNull(history()));
                    listener.onHistoryChange(change);
                },
                ticker::onFatal);
        Thread.ofVirtual().name(context.id() + "-waiting").start(notReadyReason::logThoseThatLast);
    }

    @Override
    public void propose(long term, byte[] batch, Runnable onDropped) {
        Raft raft = ticker.raft();
        if (raft == null) context.pool().execute(onDropped);
        else raft.propose(term, batch, onDropped);
    }

    @Override
    public int writableFormat() {
        return context.format().current();
    }

    @Override
    public CompletableFuture<Long> barrier(long term) {
        Raft raft = ticker.raft();
        return raft == null ? notLeading() : raft.propose(term, Barrier.PLAIN);
    }

    @Override
    public CompletableFuture<Long> note(long term, String name, String value) {
        if (writableFormat() < EntryFormat.CHAINED_ENTRIES)
            return CompletableFuture.failedFuture(Raft.unavailable("the cluster's upgrade is not finished"));
        Raft raft = ticker.raft();
        return raft == null ? notLeading() : raft.propose(term, Barrier.noting(name, value));
    }

    @Override
    public CompletableFuture<Long> confirmLeadership() {
        if (!(ticker.raft() instanceof Raft raft)) return notLeading();
        return ticker.driver().readIndex().thenCompose(result -> switch (result) {
            case Completion.Succeeded(long index) -> raft.whenApplied(index);
            case Completion.TryLater(String reason) -> CompletableFuture.failedFuture(Raft.unavailable(reason));
            case Completion.Impossible _, Completion.AskSuccessor _ -> notLeading();
        });
    }

    @Override
    public boolean confirmed() {
        return context.self().standing() == Standing.CONFIRMED
                && isVoter()
                && !context.self().isStopped();
    }

    VoterContext context() {
        return context;
    }

    /** Null until it has started. */
    @Nullable
    Raft raft() {
        return ticker.raft();
    }

    OutgrownDisk outgrownDisk() {
        return ticker.outgrownDisk();
    }

    boolean isVoter() {
        Raft raft = ticker.raft();
        return raft != null
                && !ticker.driver().isRemoved()
                && raft.recentVoters().contains(context.id());
    }

    @Override
    public long durableIndex() {
        Raft raft = ticker.raft();
        return raft == null ? bootIndex() : raft.durableIndex();
    }

    @Override
    public long knownCommitIndex() {
        return Math.max(durableIndex(), ticker.raft() instanceof Raft raft ? raft.sealedCommitIndex() : 0);
    }

    @Override
    public void applySealedCommits() {
        if (ticker.raft() instanceof Raft raft) raft.applySealedCommits();
    }

    @Override
    public long entriesBehind() {
        Raft raft = ticker.raft();
        return raft == null ? 0 : raft.entriesBehind();
    }

    @Override
    public void pauseFetching(Duration time) {
        if (ticker.raft() instanceof Raft raft) raft.pauseFetching(time);
    }

    @Override
    public void beginHistoriesOnlyIf(BooleanSupplier keepsItsLog, Supplier<@Nullable ChainHead> lackedInArchive) {
        historySubject.beginOnlyIf(keepsItsLog, lackedInArchive);
    }

    @Override
    public boolean isVoterAccordingTo(String address) {
        return ticker.driver()
                .transport()
                .askStatusAt(address)
                .handle((peer, failure) -> failure == null && peer.voters().contains(context.id()))
                .join();
    }

    @Override
    public boolean isLogUnproved() {
        return folder.isLogUnproved();
    }

    @Override
    public @Nullable CatchUpPromise promiseToKeep() {
        Sealer sealer = context.sealer();
        // It counts by its seal instead, which no barrier would expire if the next voter resumed without finding it.
        if (sealer.hasSealed()) return null;
        // If Raft never started, nothing has been promised since.
        if (sealer.lastVote().equals(Vote.NONE)) return resumed;
        return CatchUpPromise.of(context.self().incarnation(), sealer.lastVote(), sealer.lastEntry());
    }

    @Override
    public void resume(CatchUpPromise promise) {
        if (!promise.isKeptBy(folder.bootVote(), lastReadableEntry())) return;
        resumed = promise;
        context.self().rejoin().raiseFloor(folder.bootVote().floor());
        context.self().rejoin().raiseTo(Standing.CATCHING_UP, promise.trustedSince());
    }

    @Override
    public void countFromBase() {
        if (folder.lineage() instanceof Lineage origin && context.self().standing() != Standing.LOST_DATA)
            context.self().rejoin().raiseTo(Standing.VOUCHED, origin.base());
    }

    @Override
    public void withdraw() {
        context.self().rejoin().withdraw();
    }

    @Override
    public void withdrawWithItsFloor() {
        context.self().rejoin().withdrawWithItsFloor();
    }

    @Override
    public boolean discardSeal() {
        if (ticker.raft() == null) return false;
        context.sealer().discard();
        return true;
    }

    @Override
    public NodeStatus.Role role() {
        Raft raft = ticker.raft();
        if (ticker.leadingTerm() != 0) return NodeStatus.Role.LEADER;
        return raft != null && raft.isCandidate() ? NodeStatus.Role.CANDIDATE : NodeStatus.Role.FOLLOWER;
    }

    @Override
    public long term() {
        Raft raft = ticker.raft();
        return raft == null ? folder.bootVote().term() : raft.term();
    }

    @Override
    public @Nullable Member leader() {
        String leader = leaderId();
        return leader == null || (!leader.equals(context.id()) && context.addressOf(leader) == null)
                ? null
                : member(leader);
    }

    /** A log that is being refilled may not have that node's address yet. */
    private @Nullable String leaderId() {
        if (ticker.leadingTerm() != 0) return context.id();
        String leader = ticker.driver().knownLeader();
        return context.id().equals(leader) ? null : leader;
    }

    @Override
    public @Nullable Member heir() {
        return ticker.driver().heir() instanceof String heir ? member(heir) : null;
    }

    @Override
    public boolean expectsToLead() {
        return ticker.raft() instanceof Raft raft && (raft.isCandidate() || raft.isInOffice());
    }

    @Override
    public List<Member> members() {
        return voters().all().stream().map(this::member).toList();
    }

    /** Until the log says who votes, the command line does. Other nodes do if the cluster has outgrown the log. */
    Voters voters() {
        if (outgrownDisk().laterVoters() instanceof Voters later) return later;
        Raft raft = ticker.raft();
        Voters logged = raft == null ? folder.bootCheckpoint().voters() : raft.recentVoters();
        return logged.current().isEmpty() ? Voters.of(context.options().voters().keySet()) : logged;
    }

    private Member member(String id) {
        Member self = context.network().self();
        String address =
                Objects.requireNonNullElse(context.addressOf(id), id.equals(self.id()) ? self.peerAddress() : "");
        Member heard = id.equals(self.id()) ? self : context.network().memberAt(address);
        boolean known = heard != null && heard.id().equals(id);
        return heard != null && known
                ? new Member(id, address, heard.grpcAddress(), heard.httpAddress(), true, heard.zone())
                : new Member(id, address, "", "", true);
    }

    @Override
    public @Nullable UUID history() {
        return folder.history();
    }

    @Override
    public @Nullable Lineage lineage() {
        return folder.lineage();
    }

    private LogPoint lastEntry() {
        long lastIndex = log.lastIndex();
        return new LogPoint(lastIndex, log.termAt(lastIndex));
    }

    private LogPoint lastReadableEntry() {
        try {
            return lastEntry();
        } catch (DamagedLogException _) {
            return LogPoint.START;
        }
    }

    boolean hasLeader() {
        return leaderId() != null;
    }

    @Override
    public boolean holdsEveryCommit() {
        Voters voters = voters();
        Standing standing = context.self().standing();
        // A laggard's log may still name the voters of long ago.
        return isVoter()
                && !voters.isChanging()
                && voters.current().size() == 2
                && standing != Standing.LOST_DATA
                && standing != Standing.CATCHING_UP
                && (standing == Standing.CONFIRMED || !answersForMoreThanItHolds());
    }

    /** A seal or an operator's word lets a laggard vote as if it held the log, which says nothing of what it does hold. */
    private boolean answersForMoreThanItHolds() {
        Vote stored = folder.bootVote();
        return folder.isMarked()
                || Stream.of(context.self().incarnation().floor(), stored.floor(), stored.forgotten())
                        .anyMatch(point -> point.index() > log.lastIndex());
    }

    @Override
    public @Nullable String waitingFor() {
        String reason = historyMonitor.waitingFor(hasLeader()) instanceof String own ? own : notReadyReason.describe();
        if (!(historyMonitor.vouching().waitingFor(hasLeader()) instanceof String vouch)) return reason;
        return reason == null ? vouch : vouch + " Until then: " + reason;
    }

    @Override
    public List<String> warnings() {
        return Stream.of(
                        ticker.driver().slowReport().warnings(context.id()),
                        rejoinWarnings().stream(),
                        zones().warnings().stream(),
                        spareReport().warnings(),
                        ticker.formatUpgrade().warnings(voters().all()))
                .flatMap(each -> each)
                .toList();
    }

    @Override
    public boolean isSlow() {
        return ticker.driver().slowReport().diagnosis().slow().containsKey(context.id());
    }

    @Override
    public boolean turnsBalancersAway() {
        return ticker.driver().slowReport().turnsBalancersAway();
    }

    @Override
    public boolean hasVoted() {
        return context.addresses().hasVoted(context.id());
    }

    @Override
    public boolean isOutsider() {
        return ticker.driver().isOutsider();
    }

    @Override
    public List<Member> readySpares() {
        return spareReport().ready();
    }

    private SpareReport spareReport() {
        return new SpareReport(context, ticker.driver());
    }

    private VoterZones zones() {
        return VoterZones.of(members(), context.network());
    }

    private List<String> rejoinWarnings() {
        Voters voters = voters();
        List<PeerStatus> others = ticker.driver().peers().values().stream()
                .filter(peer -> voters.contains(peer.id()))
                .toList();
        Candidacy candidacy = context.self().rejoin().candidacy();
        return Stream.concat(
                        Stream.ofNullable(RollbackTolerances.disagreement(
                                ticker.driver().status(),
                                others,
                                voters.current().size())),
                        Stream.ofNullable(
                                confirmed() && candidacy.isOutgrown(voters)
                                        ? NotReadyMessages.staleCommandLine(voters)
                                        : null))
                .toList();
    }

    @Override
    public Map<String, Object> details() {
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("standing", context.self().standing().name().toLowerCase(Locale.ROOT));
        details.put("seal", context.sealer().state());
        details.putAll(historyMonitor.vouching().details());
        details.put("floorIndex", context.self().incarnation().floor().index());
        details.put("disk", context.self().health().name().toLowerCase(Locale.ROOT));
        details.put(
                "rollbackTolerance",
                context.quorum().toleranceAmong(voters().current().size()));
        ticker.driver().impairment().ifPresent(reason -> details.put("unfitToLead", reason));
        details.put("voterVersions", ticker.formatUpgrade().details(voters().all()));
        details.put(
                "votersHeard",
                voters().all().stream()
                        .filter(ticker.driver().peers()::containsKey)
                        .toList());
        SlowReport slow = ticker.driver().slowReport();
        details.put("slowVoters", slow.slowVoters());
        details.put("voterWaits", slow.waits());
        details.put("zones", zones().details());
        details.put("spares", spareReport().details());
        details.put("bootIndex", bootIndex());
        details.put("filesSetAside", folder.setAsideAtStart());
        Raft raft = ticker.raft();
        if (raft != null) {
            details.put("lastIndex", raft.lastIndex());
            details.put("commitIndex", raft.commitIndex());
            details.put("appliedIndex", raft.appliedIndex());
            details.put("durableIndex", raft.durableIndex());
        }
        return details;
    }

    @Override
    public CompletableFuture<UUID> found() {
        return CompletableFuture.supplyAsync(ticker.bootstrap()::found, context.pool());
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return change(new Command(Kind.ADD, id, peerAddress));
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        if (replaced.isEmpty())
            return CompletableFuture.failedFuture(
                    InvalidRequestException.malformed("replaced", "name the voter to replace"));
        return change(new Command(Kind.ADD, id, peerAddress, replaced));
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return change(new Command(Kind.REMOVE, id, ""));
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return change(new Command(Kind.TRANSFER, Objects.requireNonNullElse(id, ""), ""));
    }

    @Override
    public CompletableFuture<Void> declareEmptied(String id) {
        if (writableFormat() < SpareOffers.LEAST_FORMAT)
            return CompletableFuture.failedFuture(
                    InvalidRequestException.malformed("id", SpareOffers.UPGRADE_IS_UNFINISHED));
        return change(new Command(Kind.DECLARE_EMPTIED, id, ""));
    }

    private CompletableFuture<Void> change(Command command) {
        Membership membership = ticker.membership();
        return membership == null
                ? notLeading()
                : CompletableFuture.runAsync(() -> membership.request(command), context.pool());
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        if (history() == null) {
            return CompletableFuture.failedFuture(InvalidRequestException.malformed(
                    "node", context.id() + " is empty and has met no cluster, so there is nothing to vouch for"));
        }
        return CompletableFuture.runAsync(() -> historyMonitor.vouching().vouch(vouch), context.pool());
    }

    @Override
    public List<String> mendFiles() {
        return Stream.concat(folder.mend().stream(), context.format().mend().stream())
                .toList();
    }

    @Override
    public void retire() {
        if (!retired.compareAndSet(false, true) || ticker.hasFailed()) return;
        // If this fails, the others notice the closed connection and elect one of themselves.
        ticker.driver()
                .retire()
                .completeOnTimeout(
                        Completion.DONE, 2 * context.options().electionTimeout().toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    @Override
    public void close() {
        if (!closed.compareAndSet(false, true)) return;
        historyMonitor.stop();
        retire();
        ticker.stop();
        context.sealer().close();
    }

    private static <T> CompletableFuture<T> notLeading() {
        return CompletableFuture.failedFuture(Raft.unavailable("this node does not lead"));
    }
}
