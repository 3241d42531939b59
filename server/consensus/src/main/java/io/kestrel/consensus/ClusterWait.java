package io.kestrel.consensus;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says what a cluster that cannot commit is waiting for. It names a command only if that command would end the wait, which
 * it finds out by counting the votes again as they would be afterwards.
 *
 * @param statuses of the voters that answer, this one included
 * @param standings what each one's word is worth to this node
 */
record ClusterWait(
        Map<String, PeerStatus> statuses, Function<PeerStatus, Standing> standings, Voters voters, Quorum quorum) {
    private static final String LAST_RESORT =
            "To go on with what is left, and accept any loss, see docs/membership.md and `kestrel member vouch --accept-loss`.";

    /** @param address where a command reaches this node */
    String forLeader(String address) {
        for (PeerStatus peer : statuses.values()) {
            if (!peer.leader().isEmpty())
                return "it gets no heartbeats from the leader: %s follows %s, but this node does not hear from it."
                        .formatted(peer.id(), peer.leader());
        }
        if (couldElect(standings)) return "an election is due. No action is needed.";

        List<String> away = those(voter -> standingOf(voter) == null);
        List<String> lost = those(voter -> standingOf(voter) == Standing.LOST_DATA);
        int size = voters.all().size();
        if (2 * lost.size() >= size) {
            return ("%d of %d voters lost data (%s), so acknowledged events may be gone and the cluster has stopped. "
                            + "Bring back their disks or restore a backup. %s")
                    .formatted(lost.size(), size, names(lost), LAST_RESORT);
        }
        String missing = away.isEmpty()
                ? "the voters that run cannot elect a leader."
                : "%s, which cannot be reached or cannot write.".formatted(names(away));
        if (2 * away.size() >= size) return "it needs a majority of the voters. It is waiting for " + missing;

        // A seal that has expired is no mere doubt: that node has run on another disk since.
        if (couldElect(
                status -> status.standing() == Standing.UNCONFIRMED ? Standing.VOUCHED : standings.apply(status))) {
            return ("%s %s restarted with no valid seal, as after a reboot, and an old copy of a disk would look the same. "
                            + "If a missing machine is gone for good, and each node has the very disk that it last ran on, run "
                            + "`kestrel member vouch --all --connect %s`.")
                    .formatted(missing, names(those(voter -> standingOf(voter) == Standing.UNCONFIRMED)), address);
        }
        return "%s The voters that run may lack acknowledged events%s. No safe command ends this wait. %s"
                .formatted(missing, lost.isEmpty() ? "" : ", since " + names(lost) + " lost data", LAST_RESORT);
    }

    /** For a cluster that has a leader, but has not committed {@code next} for a while. Null unless that is for want of copies. */
    @Nullable
    String forCopies(LogPoint next) {
        Predicate<String> holds =
                voter -> statuses.get(voter) instanceof PeerStatus status && !next.isAfter(status.lastEntry());
        if (quorum.reached(voters, voter -> holds.test(voter) ? Standing.CONFIRMED : null)) return null;
        List<String> away = those(voter -> standingOf(voter) == null);
        List<String> behind = those(voter -> !away.contains(voter) && !holds.test(voter));
        if (behind.isEmpty()) return null;
        return "nothing commits until a majority holds the log, and %s must catch up first. That needs no action%s."
                .formatted(
                        names(behind), away.isEmpty() ? "" : ", but bringing back " + names(away) + " may be quicker");
    }

    private boolean couldElect(Function<PeerStatus, Standing> worth) {
        return voters.all().stream()
                .filter(voter -> standingOf(voter) != null)
                .map(statuses::get)
                .anyMatch(candidate -> quorum.reached(
                        voters,
                        voter -> standingOf(voter) != null
                                        && statuses.get(voter) instanceof PeerStatus status
                                        && !status.votesAs().isAfter(candidate.lastEntry())
                                ? worth.apply(status)
                                : null));
    }

    private @Nullable Standing standingOf(String voter) {
        PeerStatus status = statuses.get(voter);
        return status == null || status.health() == Health.STALLED ? null : standings.apply(status);
    }

    private List<String> those(Predicate<String> test) {
        return voters.all().stream().filter(test).toList();
    }

    private static String names(List<String> nodes) {
        return String.join(", ", nodes);
    }
}
