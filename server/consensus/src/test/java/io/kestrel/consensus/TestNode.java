package io.kestrel.consensus;

import static io.kestrel.model.Invariants.check;

import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.peer.PeerOptions;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.consensus.raft.CommitListener;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A voter in this process, with the least that a node would put around it: it chains the batches that it is given. */
final class TestNode {
    private record Running(SegmentLog log, PeerNetwork network, Consensus consensus, Applied applied) {}

    final class Applied implements CommitListener {
        final List<String> keys = new CopyOnWriteArrayList<>();
        final List<Long> indexes = Collections.synchronizedList(new ArrayList<>());
        volatile ChainHead head;
        volatile long leaderTerm;
        final CompletableFuture<HistoryChange> historyChange = new CompletableFuture<>();
        volatile boolean forfeited;

        Applied(ChainHead head) {
            this.head = head;
        }

        @Override
        public void onApply(long index, long term, byte @Nullable [] bytes) {
            while (applyingHangs) LockSupport.parkNanos(2_000_000);
            check(indexes.isEmpty() || index > indexes.getLast(), "an index was applied twice");
            indexes.add(index);
            if (bytes == null) return;
            Batch batch = Batch.parse(bytes);
            if (!head.accepts(batch)) return;
            keys.add(batch.event(batch.firstPosition()).event().type());
            head = batch.head();
        }

        @Override
        public void onLeaderStart(long term) {
            check(leaderTerm == 0, "leadership started twice");
            leaderTerm = term;
        }

        @Override
        public void onLeaderStop() {
            check(leaderTerm != 0, "leadership stopped twice");
            leaderTerm = 0;
        }

        @Override
        public boolean canServeAppends() {
            return serves;
        }

        @Override
        public boolean hasAppendsWaiting() {
            return sequencerIsStuck;
        }

        @Override
        public long appliedPosition() {
            return head.position();
        }

        @Override
        public void onHistoryChange(HistoryChange change) {
            historyChange.complete(change);
        }

        @Override
        public void onForfeited() {
            forfeited = true;
        }

        @Override
        public boolean isLogDisputed() {
            return disputed;
        }
    }

    final String id;
    final String address = Ports.freeAddress();
    final Path directory;
    final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    UnaryOperator<Path> disk = UnaryOperator.identity();
    LogOptions logOptions = LogOptions.tiny();
    String clusterName = "test";
    UnaryOperator<ConsensusOptions> tuning = UnaryOperator.identity();
    volatile boolean serves = true;
    volatile boolean sequencerIsStuck;
    volatile boolean disputed;
    volatile boolean applyingHangs;
    Versions versions = Versions.CURRENT;
    private final TestCluster cluster;
    private volatile @Nullable Running process;

    TestNode(String id, Path directory, TestCluster cluster) {
        this.id = id;
        this.directory = directory;
        this.cluster = cluster;
    }

    TestNode start() {
        return start(null, null);
    }

    /** Waits until this node asks to be restarted into a new history, and does that, as a node would. */
    void changeHistory() {
        changeHistory(() -> {});
    }

    void changeHistory(Runnable whileItIsSilent) {
        HistoryChange change = Eventually.result(applied().historyChange);
        stop();
        whileItIsSilent.run();
        start(change, null);
    }

    /** Restarts within its process, as a node does to put copied segments in place. */
    void reopen(Runnable meanwhile) {
        Consensus before = consensus();
        stop();
        CatchUpPromise promise = before.promiseToKeep();
        meanwhile.run();
        start(null, promise);
    }

    private TestNode start(@Nullable HistoryChange change, @Nullable CatchUpPromise promise) {
        Member self = new Member(id, address, id + ":grpc", id + ":http", true);
        Path folder = disk.apply(directory);
        if (!cluster.keepsSeals) loseSeal();
        Consensus.checkFolder(folder, clusterName, id);
        PeerNetwork network = PeerNetwork.open(PeerOptions.of(clusterName, self, address)
                .withSockets(cluster.wires.socketsOf(address))
                .withVersions(versions));
        SegmentLog log = null;
        try {
            log = SegmentLog.open(folder.resolve("log"), logOptions);
            boolean trusted = change != null && Consensus.changeHistory(change, cluster.options(folder), log, network);
            Consensus consensus = Consensus.open(tuning.apply(cluster.options(folder)), log, network, fatal::add);
            if (trusted) consensus.countFromBase();
            if (promise != null) consensus.resume(promise);
            Applied applied = new Applied(log.chainAt(consensus.bootIndex()));
            process = new Running(log, network, consensus, applied);
            consensus.start(applied);
            return this;
        } catch (RuntimeException e) {
            network.close();
            if (log != null) log.close();
            throw e;
        }
    }

    /** Its connections close at once, and it hands nothing over. */
    void kill() {
        Running running = process;
        if (running != null) running.network.close();
        stop();
    }

    void stop() {
        Running running = process;
        if (running == null) return;
        process = null;
        running.consensus.close();
        running.network.close();
        running.log.close();
    }

    /** As a reboot does. */
    void loseSeal() {
        SealDirectory.usual().removeSealsOf(directory);
    }

    void wipe() {
        kill();
        TestCluster.delete(directory);
    }

    boolean isRunning() {
        return process != null;
    }

    Consensus consensus() {
        return Objects.requireNonNull(process).consensus;
    }

    Raft raft() {
        return Objects.requireNonNull(((Voter) consensus()).raft());
    }

    SegmentLog log() {
        return Objects.requireNonNull(process).log;
    }

    PeerNetwork network() {
        return Objects.requireNonNull(process).network;
    }

    Applied applied() {
        return Objects.requireNonNull(process).applied;
    }

    boolean leads() {
        return isRunning()
                && consensus().role() == NodeStatus.Role.LEADER
                && applied().leaderTerm == consensus().term();
    }

    String waitingFor() {
        return Objects.requireNonNullElse(consensus().waitingFor(), "");
    }

    static Batch batch(ChainHead previous, long term, String name) {
        return Batch.seal(previous, term, 1, List.of(EncodedAppend.of(name, List.of(Event.of(name)))));
    }

    /** Offers one event on top of what this node has applied, and does not wait. */
    void offer(String name) {
        long term = applied().leaderTerm;
        consensus().propose(term, batch(applied().head, term, name).bytes(), () -> {});
    }

    /** The names of the events that this node has applied, read from its disk. */
    List<String> stored() {
        Eventually.until(
                id + " to sync",
                () -> applied().indexes.isEmpty()
                        || consensus().durableIndex() >= applied().indexes.getLast());
        return LongStream.rangeClosed(
                        1, log().chainAt(consensus().durableIndex()).position())
                .mapToObj(position -> log().event(position).event().type())
                .toList();
    }

    @Override
    public String toString() {
        if (!isRunning()) return id + " is down " + fatal;
        return "%s: %s in term %d, %s, waiting for %s %s"
                .formatted(
                        id,
                        consensus().role(),
                        consensus().term(),
                        consensus().details(),
                        consensus().waitingFor(),
                        fatal);
    }

    /** Its next start has these on its command line. */
    void nameVoters(List<TestNode> voters) {
        nameVoters(voters.stream().collect(Collectors.toMap(node -> node.id, node -> node.address)));
    }

    void nameVoters(Map<String, String> addresses) {
        tuning = usual -> usual.withVoters(addresses);
    }
}
