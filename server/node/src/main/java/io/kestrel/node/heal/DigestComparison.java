package io.kestrel.node.heal;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.EntriesWithoutDigests;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a voter's {@link EntriesWithoutDigests} against the digests of each other voter, as soon as that one answers. The
 * {@link OutlineVerifier} needs a majority, and a leader could make one of its own changed entry and an empty disk. So a voter
 * does not stand while another has a different entry with a digest, and none has its own.
 */
final class DigestComparison {
    private static final Logger LOG = LoggerFactory.getLogger(DigestComparison.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** @param voter has another entry there, although both logs hold the anchor */
    private record Dispute(String voter, Fingerprint anchor) {}

    private final SegmentLog log;
    private final EntriesWithoutDigests unsure;
    private final RepairPeers voters;
    private final Incidents incidents;
    private final Set<String> compared = new HashSet<>();
    private final Map<Long, Dispute> disputes = new TreeMap<>();
    private volatile boolean holdsBack;

    DigestComparison(SegmentLog log, RepairPeers voters, Incidents incidents) {
        this.log = log;
        this.voters = voters;
        this.incidents = incidents;
        unsure = log.withoutDigests();
        holdsBack = isNeeded(voters.roll());
    }

    /** Whether this node must not stand: until it has asked the others once, and while it has a dispute. */
    boolean holdsBack() {
        return holdsBack;
    }

    long turn() {
        RepairPeers.Roll roll = voters.roll();
        if (!isNeeded(roll)) {
            holdsBack = false;
            return Loop.UNTIL_SIGNALLED;
        }
        Collection<String> others = roll.others().values();
        try {
            List<String> left =
                    others.stream().filter(voter -> !compared.contains(voter)).toList();
            voters.ask(left, unsure.lastIndex() + 1, _ -> false).forEach(this::compareWith);
            disputes.entrySet()
                    .removeIf(each -> LargeEntryLock.holding(() -> settle(each.getKey(), each.getValue(), others)));
        } catch (UncheckedIOException notNow) {
            LOG.debug("Cannot compare the entries that have no digests", notNow);
        }
        holdsBack = !disputes.isEmpty();
        return holdsBack || !compared.containsAll(others) ? RETRY_NANOS : Loop.UNTIL_SIGNALLED;
    }

    private boolean isNeeded(RepairPeers.Roll roll) {
        return !unsure.isEmpty() && roll.includesSelf() && !roll.others().isEmpty();
    }

    private void compareWith(String voter, ChainReport report) {
        if (lastCommonEntry(voter, report) instanceof Fingerprint anchor) {
            long end = Math.min(anchor.index(), unsure.lastIndex());
            for (long first = unsure.firstIndex(); first <= end; first += EntriesWithoutDigests.MOST_ROWS) {
                long last = Math.min(end, first + EntriesWithoutDigests.MOST_ROWS - 1);
                byte[] rows = voters.askDigests(voter, new EntryRequest(first, last, anchor));
                if (rows.length == 0) break;
                for (long index : unsure.contradictedBy(rows, first)) {
                    disputes.putIfAbsent(index, new Dispute(voter, anchor));
                    holdsBack = true;
                }
            }
        }
        compared.add(voter);
    }

    /** Two logs that share an entry should share all before it. Beyond it they may rightly differ. */
    private @Nullable Fingerprint lastCommonEntry(String voter, ChainReport atTheEnd) {
        if (!(atTheEnd.fingerprint() instanceof Fingerprint theirs)) return null;
        if (holds(theirs)) return theirs;
        Fingerprint common = null;
        long same = unsure.firstIndex() - 1;
        for (long different = Math.min(theirs.index(), log.lastIndex() + 1); different - same > 1; ) {
            long middle = (same + different) >>> 1;
            ChainReport report = voters.ask(List.of(voter), middle, _ -> false).get(voter);
            if (report == null) break;
            if (report.fingerprint() instanceof Fingerprint there && holds(there)) {
                common = there;
                same = middle;
            } else {
                different = middle;
            }
        }
        return common;
    }

    private boolean holds(Fingerprint entry) {
        return log.repair()
                .readableFingerprint(entry.index())
                .filter(entry::equals)
                .isPresent();
    }

    /**
     * Returns whether it is over. A voter that is away may have this node's entry, and the other's digest may be of one that had
     * changed before. So the entry is replaced only once all have answered.
     */
    private boolean settle(long index, Dispute dispute, Collection<String> others) {
        LogEntry own;
        Fingerprint ownFingerprint;
        try {
            own = log.entry(index);
            ownFingerprint = log.fingerprintAt(index);
        } catch (DamagedLogException | NoSuchElementException _) {
            return true;
        }
        if (!holds(dispute.anchor())) return true;
        Set<String> present = voters.ask(others, index, _ -> false).keySet();
        var request = new EntryRequest(index, index, ownFingerprint);
        if (present.stream()
                .flatMap(voter -> voters.fetch(request, List.of(voter)).stream())
                .anyMatch(theirs -> theirs.kind() == own.kind() && Arrays.equals(theirs.payload(), own.payload())))
            return true;
        // Raft holds the membership in memory, so that takes the restart that the outline verifier brings about.
        if (present.containsAll(others) && own.kind() != LogEntry.Kind.CONFIGURATION) {
            unsure.suspect(index);
            return true;
        }
        incidents.report(
                "Entry %d has no digest here, and differs from that of the voter at %s, which has one. This node does not stand for election meanwhile. Start the other voters, and run kestrel verify."
                        .formatted(index, dispute.voter()));
        return false;
    }
}
