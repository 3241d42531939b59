package io.kestrel.consensus;

import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.folder.Witness;
import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.Member;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds what keeps a voter from serving. {@link NotReadyMessages} has the words for each case. */
record NotReadyReason(Voter voter, VoterContext context, ConsensusTicker ticker) {
    private static final Logger LOG = LoggerFactory.getLogger(NotReadyReason.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    /** Null if nothing does. */
    @Nullable
    String describe() {
        Voters voters = voter.voters();
        if (voter.leader() == null && context.network().whyIncompatible() instanceof String why) return why;
        if (voter.history() == null) {
            return ticker.bootstrap().isRestored()
                    ? NotReadyMessages.restored(
                            voters.all(), context.id(), ticker.driver().peers())
                    : NotReadyMessages.unfounded(
                            voters.all(), context.id(), ticker.driver().peers());
        }
        if (ticker.raft() == null) return Objects.requireNonNullElse(ticker.trouble(), "it is recovering its log.");
        if (context.self().lostCommit() instanceof Witness commit) return NotReadyMessages.lostCommit(commit);
        String diskTrouble = context.self().diskTrouble();
        if (diskTrouble != null) return diskTrouble;
        if (ticker.archiveGate().waitingFor() instanceof String archive) return archive;
        if (voter.leader() == null && peerThatNeverHadThisVoter() instanceof PeerStatus peer)
            return NotReadyMessages.forgottenVoter(peer);
        boolean caughtUp = context.self().standing() == Standing.CONFIRMED;
        if (ticker.driver().isRemoved() || (caughtUp && !voter.isVoter()))
            return NotReadyMessages.notAVoter(context.network().self());
        Member leader = voter.leader();
        String address = context.network().self().grpcAddress();
        if (leader == null) return forLeader(voters, address);
        if (ticker.stuckEntry() instanceof LogPoint stuck
                && clusterWait(voters).forCommit(stuck, address) instanceof String wait) return wait;
        if (caughtUp) return null;
        if (leader.id().equals(context.id())) return "it is applying its own log. No action is needed.";
        return "it is catching up with " + leader.id() + ". No action is needed.";
    }

    private String forLeader(Voters voters, String address) {
        Candidacy candidacy = context.self().rejoin().candidacy();
        ClusterWait wait = clusterWait(voters);
        if (wait.forOutgrownDisk() instanceof String old) return old;
        if (candidacy.isOutgrown(voters)) return NotReadyMessages.outgrown(voters, candidacy.commandLine());
        Path folder = context.options().directory().toAbsolutePath();
        if (candidacy.log() == Candidacy.Log.OWNERLESS && wait.couldElectOnceAdopted())
            return NotReadyMessages.ownerless(folder);
        String named = candidacy.mayVote(context.self().standing()) ? "FOLDER" : folder.toString();
        return wait.forAdoption(named, address) instanceof String advice
                ? advice
                : wait.forLeader(context.id(), address);
    }

    /** A removal leaves the barrier that once confirmed this node in the others' logs. Only old disks lose it. */
    private @Nullable PeerStatus peerThatNeverHadThisVoter() {
        PeerStatus own = ticker.driver().status();
        LogPoint barrier = own.profile().seals().lastStartOf(own.id());
        boolean isCommitted = own.standing() == Standing.CONFIRMED
                || own.standing() == Standing.SEALED
                || barrier.index() <= voter.bootIndex();
        if (own.voters().isChanging() || !own.voters().contains(own.id())) return null;
        // Its first one came before its addition, and so is committed in any case.
        Predicate<LogPoint> isTooEarly =
                theirs -> barrier.isAfter(theirs) && (isCommitted || theirs.equals(LogPoint.START));
        return ticker.driver().peers().values().stream()
                .filter(peer -> Objects.equals(peer.history(), own.history())
                        && peer.id().equals(peer.leader()))
                .filter(peer ->
                        peer.standing() == Standing.CONFIRMED && !peer.voters().contains(own.id()))
                .filter(peer -> !peer.founders().containsKey(own.id()) || isCommitted)
                .filter(peer -> isTooEarly.test(peer.profile().seals().lastStartOf(own.id())))
                .findFirst()
                .orElse(null);
    }

    private ClusterWait clusterWait(Voters voters) {
        Map<String, PeerStatus> statuses = new TreeMap<>(ticker.driver().peers());
        statuses.put(context.id(), ticker.driver().status());
        return new ClusterWait(statuses, voters, context.quorum());
    }

    /** Blocks until the node stops, and logs each reason that is there at two looks in a row, and each new warning. */
    void logThoseThatLast() {
        String before = null;
        String logged = null;
        List<String> warned = List.of();
        while (!context.self().isStopped()) {
            String now = describe();
            if (now != null && now.equals(before) && !now.equals(logged)) {
                LOG.warn("{} is waiting: {}", context.id(), now);
                logged = now;
            }
            if (now == null) logged = null;
            before = now;
            List<String> warnings = voter.warnings();
            if (!warnings.equals(warned)) warnings.forEach(LOG::warn);
            warned = warnings;
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }
}
