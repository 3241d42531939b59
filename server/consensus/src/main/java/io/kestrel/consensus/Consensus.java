package io.kestrel.consensus;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.ImportMark;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.history.HistoryFence;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.seal.Consent;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Vouch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One voter's part in ordering the log. No method blocks unless it says so. Futures fail with {@link
 * UnavailableException} when the same call may work later or elsewhere, and with {@link InvalidRequestException} when it
 * never will. They complete on this module's threads, where callbacks must not block.
 */
public interface Consensus extends AutoCloseable {
    /**
     * Reads the identity, vote and checkpoint files. Nothing runs, and the listener hears nothing, until {@link #start}.
     * The caller closes the log and the network, after this.
     *
     * @throws StartupException if the folder belongs to another node or cluster
     */
    static Consensus open(ConsensusOptions options, SegmentLog log, PeerNetwork network, Consumer<Throwable> onFatal) {
        return new Voter(options, log, network, onFatal);
    }

    /**
     * Only reads, so call it before anything touches the folder.
     *
     * @throws StartupException if the folder belongs to another node or cluster
     */
    static void checkFolder(Path directory, String cluster, String node) {
        if (DataFolder.inspect(directory, cluster, node).history() == null)
            new ImportMark(directory).requireStartable();
    }

    /** Like the other, and also asks the voters that are running which history they hold. It may wait a moment for them. */
    static void checkFolder(ConsensusOptions options, PeerNetwork network) {
        Adoption.requireNotOutgrown(
                DataFolder.inspect(
                        options.directory(), network.cluster(), network.self().id()),
                options);
        HistoryFence.checkAtStart(options.directory(), options.voters(), network);
    }

    /**
     * For a voter that is closed. Blocks, and may be repeated.
     *
     * @return whether the caller is to call {@link #countFromBase} once it has opened the voter again
     */
    static boolean changeHistory(HistoryChange change, ConsensusOptions options, SegmentLog log, PeerNetwork network) {
        DataFolder folder = DataFolder.inspect(
                options.directory(), network.cluster(), network.self().id());
        Lineage next = change.settledOn(log, folder.lastCheckpoint().index());
        var consent =
                new Consent(options.seals(), options.directory(), network.self().id());
        boolean trusted = (change.trusted() || consent.wasGivenTo(next)) && change.cutAfter() == HistoryChange.NO_CUT;
        // A seal outlasts the process. One that agreed alone needs nobody's copy, and has no refill to outlast.
        boolean sealed = trusted && next.willingBoots().size() > 1 && consent.sealAtBase(next);
        return new HistoryChange(next, trusted, false, change.cutAfter()).applyTo(folder, log) && trusted && !sealed;
    }

    /** Entries through this index are committed, are on this disk, and are not given to the listener again. */
    long bootIndex();

    void start(CommitListener listener);

    /**
     * Offers a batch, unless this node no longer leads {@code term}. Proposals keep their order, but one can be dropped
     * and the next accepted. Only {@link CommitListener#onApply} says that a batch committed.
     *
     * @param onDropped a hint that the batch may never commit. It still may.
     */
    void propose(long term, byte[] batch, Runnable onDropped);

    /**
     * The newest {@link EntryFormat} that the leader may write now. Once {@link CommitListener#onLeaderStart} has been called, it
     * is no older than any entry in the log. It never falls, and costs one read of memory.
     */
    default int writableFormat() {
        return EntryFormat.NEWEST;
    }

    /** On the leader: completes with its index once applied, when every earlier proposal has been applied or lost. */
    CompletableFuture<Long> barrier(long term);

    /** Like {@link #barrier}, for one that has this among its notes. Only once the {@link #writableFormat} is 4 or later. */
    default CompletableFuture<Long> note(long term, String name, String value) {
        return CompletableFuture.failedFuture(Raft.unavailable("this node is no voter"));
    }

    /**
     * On the leader: proves that it still led at some moment after this call. Completes with an index that covers all
     * that was committed before the call, once the listener has been given that index. Calls share rounds.
     */
    CompletableFuture<Long> confirmLeadership();

    /** Whether this process has applied an entry committed since it started. Until then it must answer no client. False also while it is not a voter. */
    boolean confirmed();

    /** The highest index that has been applied and that this disk durably holds with the term it was applied with. */
    long durableIndex();

    /** The log is known to be committed this far. After a restart, a seal knows of later commits than the checkpoint. */
    default long knownCommitIndex() {
        return durableIndex();
    }

    /** Applies what only its seal knows to be committed, so that the next checkpoint records it. A reboot ends the seal. */
    default void applySealedCommits() {}

    /** How many entries this node knows to be committed, and has yet to apply. */
    default long entriesBehind() {
        return 0;
    }

    /** Whether nothing can have been committed that this disk lacks: it has lost nothing, and is one of two voters. */
    default boolean holdsEveryCommit() {
        return false;
    }

    /**
     * Takes no entries for this long, or a trickle, because they are coming as files. It votes and promises as before, so
     * to the others it is only slow. A later call replaces an earlier one.
     */
    default void pauseFetching(Duration time) {}

    /**
     * @param keepsItsLog asked just before this node would begin a new history from its own log. It may block.
     * @param lackedInArchive the archive's last batch, if this log lacks that. No plain vouch begins a history without it.
     */
    default void beginHistoriesOnlyIf(BooleanSupplier keepsItsLog, Supplier<@Nullable ChainHead> lackedInArchive) {}

    /** Blocks. Whether the node at that peer address answers now, and has this one among its voters. */
    default boolean isVoterAccordingTo(String address) {
        return true;
    }

    /** Whether its log names no owner, as after an earlier release, and so could be another cluster's. */
    default boolean isLogUnproved() {
        return false;
    }

    /** After {@link #close}: what the next voter in this process may {@link #resume}, if anything. */
    default @Nullable CatchUpPromise promiseToKeep() {
        return null;
    }

    /** Before {@link #start}, and only if this process has held the data folder ever since the promise. */
    default void resume(CatchUpPromise promise) {}

    /**
     * Before {@link #start}, for a node that knows of entries which its whole history has lost. It counts as having lost data, and
     * no leader can confirm it. So a majority of such voters has no leader, and can accept the loss.
     */
    default void withdraw() {}

    /**
     * Like {@link #withdraw}, where the archive proves that this node's log is not the history's. Its floor may then name an entry
     * which only that log has, and must not keep the right logs from being elected.
     */
    default void withdrawWithItsFloor() {}

    /**
     * For a node that is about to withdraw. Its seal would bind the right disk, once that is back, to the wrong one's entries.
     *
     * @return false if it has not been read yet, and stays
     */
    default boolean discardSeal() {
        return true;
    }

    /** Before {@link #start}, in a process that agreed to the history which it has just entered, and has no seal for it. */
    default void countFromBase() {}

    NodeStatus.Role role();

    long term();

    @Nullable
    Member leader();

    /** The voter that this node is handing over to. Appends that go there now are the first to commit. */
    default @Nullable Member heir() {
        return null;
    }

    /** Whether this node stands for election or has won it. It may yet lose, or be deposed before it starts. */
    default boolean expectsToLead() {
        return false;
    }

    /** Where appends and questions for the leader go from here. */
    default @Nullable Member upstream() {
        return leader();
    }

    List<Member> members();

    /** Null until the cluster is founded and this node has heard so. */
    @Nullable
    UUID history();

    /** Where the history came from. Null if it has no parent. */
    default @Nullable Lineage lineage() {
        return null;
    }

    /** What keeps this node from serving or the cluster from committing, and what an operator can do. */
    @Nullable
    String waitingFor();

    /** What an operator should put right, although the node serves. */
    default List<String> warnings() {
        return List.of();
    }

    /** Whether this voter is much slower than a majority, or has lately been. Cheap enough to ask for every answer. */
    default boolean isSlow() {
        return false;
    }

    /** Whether it has become slow, and enough others are left to take its calls. */
    default boolean turnsBalancersAway() {
        return false;
    }

    /** Figures for operators, as JSON-like values. */
    Map<String, Object> details();

    /** Founds the cluster, or finishes a founding that was interrupted. Every voter must be running and empty. */
    CompletableFuture<UUID> found();

    /** Completes once the new voter has caught up, could serve appends, and counts. Like the three below, it works on any voter. */
    CompletableFuture<Void> addVoter(String id, String peerAddress);

    /** The same, and {@code replaced} leaves in the same change. */
    CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress);

    CompletableFuture<Void> removeVoter(String id);

    /** An operator's word that the disk of this former voter has been emptied or destroyed. */
    default CompletableFuture<Void> declareEmptied(String id) {
        return CompletableFuture.failedFuture(
                InvalidRequestException.malformed("node", "this node is no voter; ask one that is"));
    }

    /** Whether this node has been a voter, by the entries that it has applied. */
    default boolean hasVoted() {
        return false;
    }

    /** Whether this node has a voter's folder, and has read a log that does not count it among the voters. Also once it is closed. */
    default boolean isOutsider() {
        return false;
    }

    /** Those that serve as read replicas. Only a voter knows them. */
    default List<Member> readySpares() {
        return List.of();
    }

    /** Hands leadership to {@code id}, or to the best-placed voter if it is null. */
    CompletableFuture<Void> transferLeadership(@Nullable String id);

    /**
     * Completes once the word is taken, and does not wait for the new history. If a seal, a mark or the archive shows a loss,
     * a plain vouch is refused, and says what is at stake.
     */
    CompletableFuture<Void> vouch(Vouch vouch);

    /** Checks this module's files, rewrites any that have been damaged since the start, and says which. Blocks. */
    default List<String> mendFiles() {
        return List.of();
    }

    /** The first step of {@link #close}, for a caller that can go on serving meanwhile. Blocks, and acts only once. */
    default void retire() {}

    /** Hands leadership over, if this node has it, and stops. Blocks until the listener will hear nothing more. */
    @Override
    void close();
}
