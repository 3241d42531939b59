package io.kestrel.node.heal;

import io.kestrel.consensus.Consensus;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Asks the other voters for an archived entry that this log lacks. Calls block. */
record EndSurveyor(SegmentLog log, Consensus consensus, RepairPeers voters) {
    private static final Comparator<Fingerprint> BY_RAFT =
            Comparator.comparingLong(Fingerprint::term).thenComparingLong(Fingerprint::index);

    EndSurvey survey(Fingerprint end) {
        RepairPeers.Roll roll = voters.roll();
        boolean hasALeader = consensus.leader() != null;
        // Then the cluster has lost nothing, and will heal this log like any other.
        Predicate<Collection<ChainReport>> servesWithIt = others -> others.stream()
                        .filter(other -> other.confirms(end) && other.agreed())
                        .count()
                > (hasALeader ? 0 : roll.size() / 2);
        Map<String, ChainReport> heard = voters.askAnyLog(voters.withCallers(), end.index(), servesWithIt);
        if (servesWithIt.test(heard.values())) return EndSurvey.OTHERS_MAY_HAVE_IT;
        List<String> holders = heard.entrySet().stream()
                .filter(other -> other.getValue().confirms(end))
                .map(Map.Entry::getKey)
                .toList();
        if (!holders.isEmpty() && (outranks(holders) || hasCommittedOtherwise(holders, end))) return EndSurvey.FORKED;
        long lacking = roll.others().values().stream()
                .filter(voter -> heard.containsKey(voter) && !holders.contains(voter))
                .count();
        return lacking + (roll.includesSelf() ? 1 : 0) > roll.size() / 2
                ? EndSurvey.MAJORITY_LACKS_IT
                : EndSurvey.OTHERS_MAY_HAVE_IT;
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
