package io.kestrel.consensus;

import io.kestrel.consensus.core.Health;
import io.kestrel.consensus.core.PeerStatus;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Quorum;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what a cluster that cannot commit is waiting for. It names a command only if that command would end the wait, which
 * it finds out by counting the votes again as they would be afterwards.
 *
 * @param statuses of the voters that answer, this one included
 */
record ClusterWait(Map<String, PeerStatus> statuses, Voters voters, Quorum quorum) {
    private static final String LAST_RESORT =
            "To go on with what is left, and accept any loss, see docs/recovery.md and `kestrel member vouch --all --accept-loss`.";

    /** @param address where a command reaches this node */
    String forLeader(String self, String address) {
        for (PeerStatus peer : statuses.values()) {
            if (!peer.leader().isEmpty())
                return "it gets no heartbeats from the leader: %s follows %s, but this node does not hear from it."
                        .formatted(peer.id(), peer.leader());
        }
        if (couldElect(this::worthOf)) return forPledges(address) instanceof String wait ? wait : forElection(self);

        List<String> away = those(voter -> standingOf(voter) == null);
        List<String> lost = those(voter -> standingOf(voter) == Standing.LOST_DATA);
        int size = voters.all().size();
        if (2 * lost.size() >= size) {
            return ("%d of %d voters lost data (%s), so acknowledged events may be gone and the cluster has stopped. "
                            + "Bring back their disks or restore a backup. %s")
                    .formatted(lost.size(), size, names(lost), LAST_RESORT);
        }
        String absent = "%s, which cannot be reached or cannot write.".formatted(names(away));
        if (2 * away.size() >= size) return "it needs a majority of the voters. It is waiting for " + absent;

        String missing = away.isEmpty() ? "the voters that run cannot elect a leader." : "it needs " + absent;
        String emptied = lost.isEmpty()
                ? ""
                : " %s has lost data, and counts only once a leader has confirmed it.".formatted(names(lost));
        if (adviceToVouch(address) instanceof String advice) return missing + emptied + " " + advice;
        List<String> old = onOldDisks();
        List<String> causes = Stream.of(
                        lost.stream().map(voter -> voter + " lost data"),
                        old.stream().map(voter -> voter + " runs on an old disk"),
                        those(this::answersForMoreThanAnyHolds).stream()
                                .map(voter -> voter + " knows of an entry that none of them holds"))
                .flatMap(Function.identity())
                .toList();
        return "%s The voters that run may lack acknowledged events%s. No safe command ends this wait. %s"
                .formatted(missing, causes.isEmpty() ? "" : ", since " + String.join(" and ", causes), LAST_RESORT);
    }

    /** Null unless the election needs a voter that has pledged itself to a new history. */
    private @Nullable String forPledges(String address) {
        List<String> pledged = those(voter -> statuses.get(voter) instanceof PeerStatus status
                && status.profile().seals().abstains());
        Map<String, PeerStatus> others = new TreeMap<>(statuses);
        pledged.forEach(others::remove);
        if (new ClusterWait(others, voters, quorum).couldElect(this::worthOf)) return null;
        return "%s agreed to a new history, and will not vote in this one. If this lasts, give the vouch again: `kestrel member vouch --all --connect %s`."
                .formatted(names(pledged), address);
    }

    /** A voter that is unfit to lead mostly votes all the same, but not if its read hangs under Raft's lock. */
    private String forElection(String self) {
        List<String> unfit = those(voter -> statuses.get(voter) instanceof PeerStatus status
                && status.health() == Health.IMPAIRED
                && !couldElectWithout(voter));
        if (unfit.isEmpty() || voters.all().size() == 1) return forWinner(self);
        return ("an election is due, and needs the vote of %s, which is unfit to lead. If this lasts, see `unfitToLead` in "
                        + "that node's status. A read that has not returned can keep its vote back: check the device.")
                .formatted(names(unfit));
    }

    /** This node knows only whom it reaches itself. The voters that could win may not reach each other. */
    private String forWinner(String self) {
        List<String> winners = those(voter -> standingOf(voter) != null
                && statuses.get(voter) instanceof PeerStatus candidate
                && couldElect(candidate, this::worthOf));
        if (winners.contains(self)) return "an election is due. No action is needed.";
        return ("an election is due, which this node cannot win, but %s could. If this lasts, none of those reaches a majority: "
                        + "their status says whom they miss.")
                .formatted(names(winners));
    }

    private boolean couldElectWithout(String voter) {
        Map<String, PeerStatus> others = new TreeMap<>(statuses);
        others.remove(voter);
        return new ClusterWait(others, voters, quorum).couldElect(this::worthOf);
    }

    /** Whether these voters have no leader, and would elect one if every folder were adopted. */
    boolean couldElectOnceAdopted() {
        return statuses.values().stream().allMatch(peer -> peer.leader().isEmpty()) && couldElect(this::worthOf);
    }

    /**
     * Null unless a folder that awaits adoption is known to be old. One or two voters all store a change, so a later log with
     * another voter proves that. Adopted, such a folder could lead without the rest.
     */
    @Nullable
    String forOutgrownDisk() {
        for (String voter : voters.all()) {
            if (!(statuses.get(voter) instanceof PeerStatus small) || !small.awaitsAdoption()) continue;
            for (PeerStatus later : statuses.values()) {
                if (!hasOutgrown(later, small)) continue;
                return ("%s runs on a disk from before the cluster grew: %s has a later log, in which %s vote. Do not adopt it. It "
                                + "catches up once the others have a leader. If they elect none, stop %s, and their status will say how to go on.")
                        .formatted(voter, later.id(), names(later.voters().all()), voter);
            }
        }
        return null;
    }

    private static boolean hasOutgrown(PeerStatus later, PeerStatus small) {
        return Objects.equals(later.history(), small.history())
                && later.lastEntry().isAfter(small.lastEntry())
                && !later.voters().isChanging()
                && !small.voters().isChanging()
                && ClusterSize.isFixed(small.voters().all().size())
                && !small.voters().all().containsAll(later.voters().all());
    }

    /** Null unless they need the vote of one that awaits adoption. */
    @Nullable
    String forAdoption(String folder, String address) {
        List<String> unadopted = those(voter -> statuses.get(voter) instanceof PeerStatus status
                && status.standing() != Standing.LOST_DATA
                && status.awaitsAdoption());
        Map<String, PeerStatus> others = new TreeMap<>(statuses);
        unadopted.forEach(others::remove);
        var rest = new ClusterWait(others, voters, quorum);
        if (unadopted.isEmpty() || !couldElectOnceAdopted() || rest.couldElect(rest::worthOf)) return null;
        String otherwise = rest.adviceToVouch(address) == null
                ? "Otherwise start the voters that the cluster last had."
                : "Otherwise stop that node, and the status will say how to go on without it.";
        return ("it needs the vote of %s. A folder of an earlier release has none by itself, since an old copy from before "
                        + "the voters changed would look the same. Where it is the very disk that the node last ran on, run "
                        + "`kestrel member adopt %s` on its machine, once. %s")
                .formatted(names(unadopted), folder, otherwise);
    }

    /** Null unless that would end the wait. */
    private @Nullable String adviceToVouch(String address) {
        // What a seal proves is no mere doubt, and an operator's word does not remove it.
        List<String> old = onOldDisks();
        List<String> doubted = those(voter -> standingOf(voter) == Standing.UNCONFIRMED && !old.contains(voter));
        if (!couldElectIfVouchedFor(doubted)) return null;
        return ("%s restarted with no valid seal, as after a reboot, and an old copy of a disk would look the same. "
                        + "If a missing machine or disk is gone for good, and each node has the very disk that it last ran on, run "
                        + "`kestrel member vouch --all --connect %s`.")
                .formatted(names(doubted), address);
    }

    private boolean couldElectIfVouchedFor(List<String> nodes) {
        return couldElect(status -> nodes.contains(status.id()) ? Standing.VOUCHED : worthOf(status));
    }

    private List<String> onOldDisks() {
        return those(voter -> statuses.get(voter) instanceof PeerStatus status && runsOnOldDisk(status));
    }

    /**
     * For a cluster that has a leader, but has not committed {@code next} for a while. Voters whose disks hang keep a leader in
     * office, so it may lack a quorum all the same. Null unless it waits for other voters.
     */
    @Nullable
    String forCommit(LogPoint next, String address) {
        List<String> away = those(voter -> standingOf(voter) == null);
        if (away.isEmpty() || couldElect(this::worthOf)) return forCopies(next);
        String wait = "nothing commits without %s, which cannot be reached or cannot write.".formatted(names(away));
        return adviceToVouch(address) instanceof String advice ? wait + " " + advice : wait;
    }

    private @Nullable String forCopies(LogPoint next) {
        Predicate<String> holds = voter -> standingOf(voter) != null
                && statuses.get(voter) instanceof PeerStatus status
                && !next.isAfter(status.lastEntry());
        if (quorum.reached(voters, voter -> holds.test(voter) ? Standing.CONFIRMED : null)) return null;
        List<String> away = those(voter -> standingOf(voter) == null);
        List<String> behind = those(voter -> !away.contains(voter) && !holds.test(voter));
        if (behind.isEmpty()) return null;
        return "nothing commits until a majority holds the log, and %s must catch up first. That needs no action%s."
                .formatted(
                        names(behind), away.isEmpty() ? "" : ", but bringing back " + names(away) + " may be quicker");
    }

    private boolean couldElect(Function<PeerStatus, Standing> worth) {
        if (!those(this::answersForMoreThanAnyHolds).isEmpty()) return false;
        return voters.all().stream()
                .filter(voter -> standingOf(voter) != null)
                .map(statuses::get)
                .anyMatch(candidate -> couldElect(candidate, worth));
    }

    private boolean couldElect(PeerStatus candidate, Function<PeerStatus, Standing> worth) {
        LogPoint last = candidate.lastEntry();
        Function<String, @Nullable PeerStatus> supporters = voter -> standingOf(voter) != null
                        && statuses.get(voter) instanceof PeerStatus status
                        && !status.votesAs().isAfter(last)
                ? status
                : null;
        Function<String, @Nullable Standing> votes =
                voter -> supporters.apply(voter) instanceof PeerStatus status ? worth.apply(status) : null;
        return quorum.reached(voters, votes)
                && voters.everyMajorityHasOneOf(voter ->
                        supporters.apply(voter) instanceof PeerStatus status && !status.mayHaveHeldMoreThan(last));
    }

    private @Nullable Standing standingOf(String voter) {
        PeerStatus status = statuses.get(voter);
        return status == null || status.health() == Health.STALLED ? null : worthOf(status);
    }

    private Standing worthOf(PeerStatus status) {
        return hasExpiredSeal(status) ? Standing.UNCONFIRMED : status.standing();
    }

    /** The node itself cannot know: that is in entries which its old disk lacks. */
    private boolean hasExpiredSeal(PeerStatus status) {
        return statuses.values().stream()
                .anyMatch(peer ->
                        peer.profile().seals().showsExpired(status.id(), status.incarnation(), status.lastEntry()));
    }

    private boolean runsOnOldDisk(PeerStatus status) {
        return hasExpiredSeal(status) || status.isProvedOld();
    }

    private boolean answersForMoreThanAnyHolds(String voter) {
        return statuses.get(voter) instanceof PeerStatus status
                && statuses.values().stream()
                        .allMatch(peer -> status.incarnation().floor().isAfter(peer.lastEntry()));
    }

    private List<String> those(Predicate<String> test) {
        return voters.all().stream().filter(test).toList();
    }

    private static String names(List<String> nodes) {
        return String.join(", ", nodes);
    }
}
