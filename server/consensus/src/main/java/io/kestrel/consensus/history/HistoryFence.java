package io.kestrel.consensus.history;

import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Identity;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a voter's disk is from another history than its cluster's. Such nodes refuse each other anyway, so
 * this only decides who stops and says why. Only the voters that this node's own log names can stop it: machines that have
 * left the cluster may be in use for another.
 */
public final class HistoryFence {
    /** Long, because a cold process on a busy machine is slow to connect. Only voters that are silent use it up. */
    private static final Duration ASK_LIMIT_AT_START = Duration.ofSeconds(5);

    /** Time enough for this node's own cluster to call, if this node only has an old idea of who its voters are. */
    static final Duration GRACE = Duration.ofSeconds(2);

    private final Path directory;
    private final Map<String, String> configured;
    private final DataFolder folder;
    private final PeerNetwork network;
    private final AddressBook addresses;

    /** @param configured the voters on this node's command line */
    public HistoryFence(
            Path directory,
            Map<String, String> configured,
            DataFolder folder,
            PeerNetwork network,
            AddressBook addresses) {
        this.directory = directory;
        this.configured = configured;
        this.folder = folder;
        this.network = network;
        this.addresses = addresses;
    }

    /**
     * Only reads, and goes by the last checkpoint, since opening the log may change it.
     *
     * @throws StartupException if the voters that are running hold another history
     */
    public static void checkAtStart(Path directory, Map<String, String> configured, PeerNetwork network) {
        DataFolder folder =
                DataFolder.inspect(directory, network.cluster(), network.self().id());
        if (!(folder.history() instanceof UUID history)) return;
        Checkpoint checkpoint = folder.lastCheckpoint();
        var addresses = new AddressBook(configured, checkpoint.addresses());
        addresses.setFounders(Objects.requireNonNull(folder.identity()).founders());
        var fence = new HistoryFence(directory, configured, folder, network, addresses);
        var own = new HistoryStatus(
                network.self().id(),
                history,
                folder.lineage(),
                new Incarnation(0, Standing.UNCONFIRMED),
                new LogPoint(checkpoint.index(), checkpoint.term()),
                false,
                false,
                false);
        Voters voters = checkpoint.voters().current().isEmpty() ? Voters.of(configured.keySet()) : checkpoint.voters();
        List<HistoryStatus> answers = fence.ask(
                own, voters.all(), ASK_LIMIT_AT_START, peer -> peer.history().equals(history));
        var view = new HistoryView(own, ChainHead.EMPTY, voters, answers, List.of()).besideASibling();
        Optional<StartupException> refusal = fence.givenUp(view).or(() -> fence.foreignAfterGrace(view));
        if (refusal.isPresent()) throw refusal.get();
    }

    /** Blocks until {@code voters} and the {@link #unknownVoters} have answered or failed, or one answer is {@code enough}. */
    List<HistoryStatus> ask(
            HistoryStatus own, Collection<String> voters, Duration limit, Predicate<HistoryStatus> enough) {
        Stream<String> asked = Stream.concat(voters.stream(), unknownVoters().stream());
        return askAt(reachable(own.history()), asked, own, limit, enough);
    }

    /**
     * A voter that was away may know none of today's voters. Those that call it count only if their history has taken over this one's
     * log, so no other cluster can stop this node or draw it away.
     *
     * @param callers by id, the addresses of voters that this node does not know
     */
    List<HistoryStatus> askSuccessorsAmong(Map<String, String> callers, HistoryStatus own, Duration limit) {
        return askAt(callers, callers.keySet().stream(), own, limit, _ -> false).stream()
                .filter(peer -> peer.hasCommitted() && peer.descendsFrom(own.history()))
                .toList();
    }

    private List<HistoryStatus> askAt(
            Map<String, String> reachable,
            Stream<String> voters,
            HistoryStatus own,
            Duration limit,
            Predicate<HistoryStatus> enough) {
        List<HistoryStatus> answers = new CopyOnWriteArrayList<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        CompletableFuture<?>[] calls = voters.distinct()
                .filter(peer -> !peer.equals(own.id()) && reachable.containsKey(peer))
                .map(peer -> network.callAcrossHistories(
                                Objects.requireNonNull(reachable.get(peer)),
                                ConsensusServices.HISTORY,
                                own.toBytes(),
                                limit)
                        .thenApply(HistoryStatus::parse)
                        .thenAccept(answer -> {
                            if (answer.id().equals(peer) && answers.add(answer) && enough.test(answer))
                                done.complete(null);
                        }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(calls).whenComplete((_, _) -> done.complete(null));
        done.join();
        return List.copyOf(answers);
    }

    @Nullable
    UUID history() {
        return folder.history();
    }

    /** The address of every node that this one knows of, or that calls it. A log that is being refilled names only some. */
    Map<String, String> reachable(UUID history) {
        Map<String, String> all = new TreeMap<>(network.votersCallingWith(history));
        addresses.ids().forEach(id -> all.put(id, Objects.requireNonNull(addresses.of(id))));
        return all;
    }

    /**
     * Those of whom a new history needs a majority. A node that lost data may have been refilled only as far as an earlier,
     * smaller membership, so if its command line names more, it needs a majority of those too.
     */
    public Voters votersToAgree(HistoryStatus own, Voters logged) {
        boolean namesMore = configured.keySet().containsAll(logged.all())
                && configured.size() > logged.all().size();
        return (own.incarnation().standing() == Standing.LOST_DATA || folder.isMarked()) && namesMore
                ? new Voters(logged.current(), List.copyOf(configured.keySet()))
                : logged;
    }

    /**
     * Those that the command line names beside this node, and that this disk's history never had. A disk from a cluster of
     * one is its own majority, so only they can show that it was mounted by mistake.
     */
    List<String> unknownVoters() {
        Identity identity = Objects.requireNonNull(folder.identity());
        if (identity.stage() != Identity.Stage.FOUNDER || !configured.containsKey(identity.node())) return List.of();
        Set<String> added = addresses.added().keySet();
        return configured.keySet().stream()
                .filter(id -> !identity.founders().containsKey(id) && !added.contains(id))
                .toList();
    }

    Optional<StartupException> givenUp(HistoryView view) {
        return view.givenUpBy().map(next -> refusalFor(view.own().history(), next));
    }

    Optional<StartupException> foreign(HistoryView view) {
        Voters voters = view.voters();
        if (!network.votersCallingWith(view.own().history()).keySet().stream().allMatch(voters::contains))
            return Optional.empty();
        Optional<UUID> amongVoters = view.own().hasLeader()
                ? Optional.empty()
                : view.foreignAmong(voters.current(), voters.current().size());
        return amongVoters
                .or(() -> view.foreignAmong(unknownVoters(), configured.size()))
                .map(theirs -> refusal(directory, view.own().history(), network.cluster(), theirs));
    }

    private Optional<StartupException> foreignAfterGrace(HistoryView view) {
        long start = System.nanoTime();
        while (foreign(view).isPresent() && System.nanoTime() - start < GRACE.toNanos())
            LockSupport.parkNanos(GRACE.toNanos() / 100);
        return foreign(view);
    }

    /** Neither side can know which history is the wanted one, so the advice keeps both. */
    public static StartupException refusal(Path directory, UUID own, String cluster, UUID theirs) {
        return new StartupException(
                ("%s holds history %s, but the voters of cluster %s that this node reaches have history %s. "
                                + "Nothing was changed. Keep this folder: it may be the only copy of its events. If those nodes are "
                                + "another cluster's, stop them or correct this node's addresses. Otherwise mount this node's own "
                                + "disk, or move this folder elsewhere and start the node again, and it will catch up.")
                        .formatted(directory, own, cluster, theirs));
    }

    StartupException refusalFor(UUID own, Lineage next) {
        return new StartupException(
                ("%s holds history %s, which an operator gave up: cluster %s has gone on as history %s, "
                                + "from a log that ends at entry %d and lacks entries that this node holds or knows of. Nothing was changed. Keep this folder: "
                                + "it may be the only copy of acknowledged events, which `kestrel salvage` exports. Move it elsewhere and start the node again, and it "
                                + "will catch up. See docs/recovery.md.")
                        .formatted(
                                directory,
                                own,
                                network.cluster(),
                                next.history(),
                                Objects.requireNonNull(next.forkFrom(own))
                                        .base()
                                        .index()));
    }
}
