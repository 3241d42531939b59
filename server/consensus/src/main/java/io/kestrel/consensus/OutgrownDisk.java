package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.consensus.raft.AddressBook;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a log of one or two voters is from before an earlier release grew the cluster. If such a disk has led, on a mistaken
 * adoption, it is its own majority, and nothing else would ever contradict its fork.
 */
final class OutgrownDisk {
    private final VoterContext context;
    private final DataFolder folder;
    private final CoreDriver driver;
    private volatile @Nullable Voters laterVoters;

    OutgrownDisk(VoterContext context, DataFolder folder, CoreDriver driver) {
        this.context = context;
        this.folder = folder;
        this.driver = driver;
    }

    /** Those who are to judge this log. Null unless it is known to be outgrown. */
    @Nullable
    Voters laterVoters() {
        return laterVoters;
    }

    /** For the ticker's thread. */
    void tick(Raft raft) {
        if (isSmall(raft.recentVoters())) review(raft::voters, raft::lastEntry);
        else laterVoters = null;
    }

    /** Raft's threads may refill the log between any two looks at it. */
    void review(Supplier<Voters> logsVoters, Supplier<LogPoint> logsEnd) {
        // First: a process that the later voters have confirmed has their entries by then.
        Standing standing = context.self().standing();
        if (!isSmall(logsVoters.get())) {
            laterVoters = null;
            return;
        }
        Stream.concat(driver.peers().values().stream(), Stream.ofNullable(driver.lastCaller()))
                .filter(this::namesAStranger)
                .findFirst()
                .ifPresent(peer -> laterVoters = peer.voters());
        boolean mayTrustItself = standing.trusted() && standing != Standing.CATCHING_UP && !folder.isMarked();
        if (laterVoters == null || !mayTrustItself) return;
        if (context.self().incarnation().floor().isAfter(logsEnd.get())) return;
        // Again, and last: a log that has reached its floor by a refill names the later voters by now.
        if (isSmall(logsVoters.get())) context.self().rejoin().forfeitAsLost();
    }

    private boolean isSmall(Voters voters) {
        return voters.contains(context.id()) && ClusterSize.isFixed(voters.all().size());
    }

    /** One or two voters have all stored a newcomer's address before any log names it as a voter. */
    private boolean namesAStranger(PeerStatus peer) {
        AddressBook known = context.addresses();
        return Objects.equals(peer.history(), folder.history())
                && peer.lastEntry().index() > folder.inheritedIndex()
                && peer.voters().all().stream()
                        .anyMatch(id -> !known.hasVoted(id) && !known.added().containsKey(id));
    }
}
