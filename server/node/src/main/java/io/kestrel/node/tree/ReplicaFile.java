package io.kestrel.node.tree;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.folder.Fork;
import io.kestrel.consensus.folder.HistoryChange;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.consensus.history.Descent;
import io.kestrel.consensus.history.HistoryFence;
import io.kestrel.consensus.peer.PeerNetwork;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Ancestor.Followers;
import io.kestrel.model.Member;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.TreeOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose folder this is, and where the voters were last seen, so that a read replica can restart after the member
 * that it was first pointed at has gone.
 */
public final class ReplicaFile {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaFile.class);
    private static final List<String> VOTER_FILES =
            List.of("identity", "vote", "checkpoint-a", "checkpoint-b", "restored", "restored-copy");
    private static final Duration ASK_LIMIT = Duration.ofSeconds(2);
    private static final Duration BETWEEN_RENEWALS = Duration.ofSeconds(10);

    private final NodeConfig config;
    private final CheckedFile file;
    private volatile @Nullable ReplicaRecord content;
    private boolean damaged;
    private long renewAtNanos = System.nanoTime();

    private ReplicaFile(NodeConfig config) {
        this.config = config;
        this.file = new CheckedFile(config.folder().resolve(ReplicaRecord.NAME), ReplicaRecord.FORMAT_VERSION);
        try {
            content = ReplicaRecord.readFrom(file);
        } catch (DamagedFileException | MalformedException _) {
            damaged = true;
        }
    }

    /**
     * Only reads.
     *
     * @throws StartupException if the folder belongs to another node, another cluster or the other kind of node
     */
    public static ReplicaFile inspect(NodeConfig config) {
        Path folder = config.folder();
        var mark = new RestoreMark(folder);
        if (mark.exists() && Files.exists(folder.resolve(ReplicaRecord.NAME))) throw mark.unfinishedPromotion();
        ReplicaFile found = new ReplicaFile(config);
        String cluster = config.peer().cluster();
        if (found.content instanceof ReplicaRecord owner
                && !(owner.cluster().equals(cluster) && owner.node().equals(config.id()))) {
            throw new StartupException(
                    "%s belongs to node %s of cluster %s, but this is node %s of cluster %s. Nothing was changed. Correct --id and --cluster, or mount this node's own disk."
                            .formatted(folder, owner.node(), owner.cluster(), config.id(), cluster));
        }
        if (!config.tree().isReadReplica() && Files.exists(folder.resolve(ReplicaRecord.NAME))) {
            throw new StartupException(
                    folder
                            + " belongs to a read replica. Nothing was changed. Start it with --replica-of or --spare, or give the voter a new folder.");
        }
        boolean isUnfinishedSpare =
                Files.exists(folder.resolve(ReplicaRecord.NAME)) && DataFolder.hasOnlyBegunToJoin(folder);
        if (config.tree().isReadReplica() && hasVoterFiles(folder) && !isUnfinishedSpare) {
            throw new StartupException(
                    folder
                            + " belongs to a voter. Nothing was changed. Leave out --replica-of and --spare, or give the read replica a new folder.");
        }
        return found;
    }

    /** Only reads. A restored log does not count, since it is no voter's until a cluster is founded on it. */
    public static boolean isOfAVoter(Path folder) {
        return DataFolder.mayHaveHistory(folder) && !Files.exists(folder.resolve(ReplicaRecord.NAME));
    }

    private static boolean hasVoterFiles(Path folder) {
        return VOTER_FILES.stream().map(folder::resolve).anyMatch(Files::exists);
    }

    /** For a spare that is shut down, and gives its voter's files up. */
    public static void writeAgain(NodeConfig spare, UUID history, List<Member> voters, @Nullable Lineage lineage) {
        new ReplicaFile(spare).remember(history, voters, lineage);
    }

    /** For a spare that is shut down, and has a voter's files. */
    public void remove() {
        supersededMark().remove();
        try {
            for (String name : List.of(RestoreMark.FOLLOWED_AT, ReplicaRecord.NAME))
                Disk.writeOnce(() -> Files.deleteIfExists(config.folder().resolve(name)));
            Disk.syncDirectory(config.folder());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + config.folder().resolve(ReplicaRecord.NAME), e);
        }
    }

    /**
     * Asks the members in turn until one holds this folder's history, or one that its readers may follow into. It changes nothing,
     * except that it marks a folder whose history was given up.
     *
     * @throws StartupException if none does, and a voter holds another
     */
    public void checkHistory(PeerNetwork network) {
        UUID own = history();
        if (own == null) return;
        UUID other = null;
        Map<String, @Nullable Lineage> others = new HashMap<>();
        for (String address : contacts()) {
            network.call(address, PeerNetwork.Lane.BULK, ConsensusServices.NOTHING, new byte[0], ASK_LIMIT)
                    .exceptionally(_ -> new byte[0])
                    .join();
            network.hangUp(address, PeerNetwork.Lane.BULK);
            UUID theirs = network.historyAt(address);
            if (theirs == null) continue;
            if (own.equals(theirs)) return;
            others.put(address, null);
            new Descent(network, ASK_LIMIT).askLineage(address, theirs, shown -> others.put(address, shown));
            if (others.get(address) instanceof Lineage next && mayBeFollowed(next, own)) return;
            if (network.memberAt(address) instanceof Member member && member.voter()) other = theirs;
        }
        if (wasGivenUp(own, others)) supersededMark().set();
        if (other == null) return;
        throw HistoryFence.refusal(config.folder(), own, network.cluster(), other);
    }

    /** Whether this log is within the fork point is seen once it is open. */
    private static boolean mayBeFollowed(Lineage next, UUID own) {
        return next.forkOfTheLogFrom(own) instanceof Fork fork && fork.followers() != Followers.NOBODY;
    }

    /**
     * A rehearsal elsewhere, or another cluster at an address that was given by mistake, does not count.
     *
     * @param others the addresses that have shown another history, with its lineage if it has one
     */
    private boolean wasGivenUp(UUID own, Map<String, @Nullable Lineage> others) {
        List<String> voters = content instanceof ReplicaRecord known ? known.voters() : List.of();
        return areMost(voters, others::containsKey)
                || others.keySet().stream()
                        .anyMatch(address -> others.get(address) instanceof Lineage next
                                && Ancestor.named(own, next.ancestors())
                                        .filter(ancestor -> ancestor.sameCluster() || voters.contains(address))
                                        .isPresent());
    }

    private static boolean areMost(List<String> voters, Predicate<String> differs) {
        return voters.stream().filter(differs).count() > voters.size() / 2;
    }

    /** For a replica that is shut down. It gives up its entries beyond the fork point, but stays as it was if one is a batch. */
    public void enter(HistoryChange change, SegmentLog log) {
        if (!(content instanceof ReplicaRecord known)
                || !(change.lineage().forkOfTheLogFrom(known.history()) instanceof Fork fork)) return;
        if (!(fork.lastKeptOf(log) instanceof Fingerprint kept)) return;
        if (kept.index() < log.lastIndex()) log.truncateAfter(kept.index());
        save(known.in(change.lineage()));
        supersededMark().remove();
        change.announce(known.history());
    }

    /** Blocks. What each contact that has shown another history means for a replica whose log ends there, by address. */
    Map<String, Descent.Finding> judgeOtherHistories(PeerNetwork network, Fingerprint last) {
        Map<String, Descent.Finding> findings = new LinkedHashMap<>();
        if (!(history() instanceof UUID own)) return findings;
        for (String address : contacts()) {
            if (network.historyAt(address) instanceof UUID theirs && !theirs.equals(own))
                findings.put(address, new Descent(network, ASK_LIMIT).judge(address, own, last));
        }
        return findings;
    }

    /**
     * Why this replica must not serve, if one voter has shown a history that was begun or restored from this one, or a majority
     * of those that it last knew have shown any other. Fewer may be machines that now serve another cluster. It may wait for a
     * voter.
     */
    @Nullable
    String whySuperseded(PeerNetwork network, FirstBatch firstBatch, Map<String, Descent.Finding> findings) {
        if (!(content instanceof ReplicaRecord known)) return null;
        Predicate<String> differs = findings::containsKey;
        boolean mayYetFollow = findings.containsValue(new Descent.Finding.Undecided());
        boolean outvoted = !mayYetFollow && areMost(known.voters(), differs);
        // A cluster that was restored from this one at other addresses may be a mere copy, so only a voter of this one
        // counts.
        Predicate<String> followsThis = address -> findings.get(address) instanceof Descent.Finding.Stop
                || (!mayYetFollow
                        && known.voters().contains(address)
                        && firstBatch.showsARestoreAt(address, ASK_LIMIT));
        return (outvoted ? known.voters() : contacts())
                .stream()
                        .filter(differs)
                        .filter(address -> outvoted || followsThis.test(address))
                        .findFirst()
                        .map(address ->
                                "it holds history %s, but its voters now have history %s. If a backup was restored, a loss accepted or disks vouched for that lack some of its events, stop this node, move its folder elsewhere (it may hold events that were lost), and start it again."
                                        .formatted(known.history(), network.historyAt(address)))
                        .orElse(null);
    }

    SupersededMark supersededMark() {
        return new SupersededMark(config.folder());
    }

    public @Nullable UUID history() {
        return content instanceof ReplicaRecord known ? known.history() : null;
    }

    @Nullable
    Lineage lineage() {
        return content instanceof ReplicaRecord known ? known.lineage() : null;
    }

    TreeOptions options() {
        return config.tree();
    }

    /** By id. Only a spare has any. */
    Map<String, String> namedVoters() {
        return config.tree().spare() ? config.consensus().voters() : Map.of();
    }

    /** The members given at the start, and then the voters. */
    List<String> contacts() {
        List<String> voters = content instanceof ReplicaRecord known ? known.voters() : List.of();
        return Stream.concat(config.tree().replicaOf().stream(), voters.stream())
                .distinct()
                .toList();
    }

    /** @param learnt null if there is no news of the history's lineage */
    synchronized void remember(UUID history, List<Member> voters, @Nullable Lineage learnt) {
        List<String> addresses = voters.stream().map(Member::peerAddress).toList();
        save(new ReplicaRecord(
                config.peer().cluster(), config.id(), history, addresses, learnt == null ? lineage() : learnt));
    }

    /** @param lag how long ago this replica last had all that its leader had, or null if it has yet to catch up */
    synchronized void onFollowing(@Nullable Member leader, @Nullable Duration lag, long position) {
        // For some seconds a voter with no leader can pass for a current parent.
        if (leader == null) return;
        supersededMark().remove();
        if (content == null || lag == null || System.nanoTime() - renewAtNanos < 0) return;
        renewAtNanos = System.nanoTime() + BETWEEN_RENEWALS.toNanos();
        new FollowedAt(config.folder()).write(config.clock().instant().minus(lag), position);
    }

    private synchronized void save(ReplicaRecord next) {
        if (next.equals(content)) return;
        if (damaged) LOG.warn("A damaged file is being replaced. Its bytes are now in {}.", file.setAside());
        damaged = false;
        file.write(next.toBytes());
        content = next;
    }

    List<String> mend() {
        return file.mend().stream().toList();
    }
}
