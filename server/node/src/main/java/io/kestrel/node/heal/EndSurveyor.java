package io.kestrel.node.heal;

import io.kestrel.archive.ArchiveEnd;
import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Asks the other voters for an archived entry that this log lacks. Calls block. */
record EndSurveyor(SegmentLog log, Consensus consensus, RepairPeers voters) {
    private static final Comparator<Fingerprint> BY_RAFT =
            Comparator.comparingLong(Fingerprint::term).thenComparingLong(Fingerprint::index);

    EndSurvey survey(ArchiveEnd archived) {
        Fingerprint end = archived.lastListed();
        RepairPeers.Roll roll = voters.roll();
        boolean hasALeader = consensus.leader() != null;
        // Then the cluster has lost nothing, and will heal this log like any other.
        Predicate<Collection<ChainReport>> servesWithIt = others -> others.stream()
                        .filter(other -> other.confirms(end) && other.agreed())
                        .count()
                > (hasALeader ? 0 : roll.size() / 2);
        Map<String, ChainReport> heard = voters.askAnyLog(voters.withCallers(), end.index(), servesWithIt);
        boolean isServed = servesWithIt.test(heard.values());
        List<String> holders = those(heard, other -> other.confirms(end));
        // A damaged entry may be that one.
        Set<String> lacking = new HashSet<>(those(heard, other -> other.fingerprint() != null && !other.confirms(end)));
        if (archived.index() > end.index()) {
            // Its last segments are missing, and only its mark shows how far they reached.
            Map<String, ChainReport> atTheMark = voters.askAnyLog(holders, archived.index());
            holders = those(
                    atTheMark,
                    other -> other.fingerprint() instanceof Fingerprint last && last.index() == archived.index());
            lacking.addAll(those(
                    atTheMark,
                    other -> other.fingerprint() instanceof Fingerprint last && last.index() < archived.index()));
        }
        if (!holders.isEmpty()) {
            if (!isServed && (outranks(holders) || hasCommittedOtherwise(holders, end))) return EndSurvey.LOST;
            return holders.stream().filter(roll.others()::containsValue).count() > roll.size() / 2
                    ? EndSurvey.HELD_BY_A_MAJORITY
                    : EndSurvey.HELD;
        }
        // A majority would not do: an empty disk and a laggard are one, beside a holder that is only down.
        if (!roll.includesSelf() || !lacking.containsAll(roll.others().values())) return EndSurvey.UNKNOWN;
        boolean mayOnlyLag = log.lastIndex() < archived.index() && isMostlyEmpty(roll, heard);
        return mayOnlyLag ? EndSurvey.UNKNOWN : EndSurvey.LOST;
    }

    /**
     * Then the disks that are away may have committed the entry by themselves, and nothing shows that any other is old. No verdict is
     * needed to stop such a cluster, and one would still discount a laggard once those disks are back.
     */
    private boolean isMostlyEmpty(RepairPeers.Roll roll, Map<String, ChainReport> heard) {
        long others =
                those(heard, other -> other.fingerprint() instanceof Fingerprint last && last.index() == 0).stream()
                        .filter(roll.others()::containsValue)
                        .count();
        return others + (log.lastIndex() == 0 ? 1 : 0) > roll.size() / 2;
    }

    private static List<String> those(Map<String, ChainReport> heard, Predicate<ChainReport> test) {
        return heard.entrySet().stream()
                .filter(voter -> test.test(voter.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean outranks(List<String> holders) {
        if (!(log.repair().readableFingerprint(log.lastIndex()).orElse(null) instanceof Fingerprint own)) return false;
        Map<String, ChainReport> ends = voters.askAnyLog(holders, Long.MAX_VALUE);
        return ends.size() == holders.size()
                && ends.values().stream()
                        .allMatch(other ->
                                other.fingerprint() instanceof Fingerprint theirs && BY_RAFT.compare(own, theirs) > 0);
    }

    /** Beyond the archive's end, a holder's word is only its own. */
    private boolean hasCommittedOtherwise(List<String> holders, Fingerprint end) {
        long index = Math.min(consensus.knownCommitIndex(), end.index());
        if (index == 0 || !(log.repair().readableFingerprint(index).orElse(null) instanceof Fingerprint own))
            return false;
        return voters.askAnyLog(holders, index).values().stream()
                .anyMatch(other -> other.fingerprint() instanceof Fingerprint theirs
                        && theirs.index() == index
                        && !theirs.equals(own));
    }
}
