package io.kestrel.node.heal;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.repair.EntriesWithoutDigests;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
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

    /** A voter of an earlier release never gives digests. */
    private static final int MOST_ATTEMPTS = 30;

    /** For so many turns after the start, a voter that is asked again keeps this one from standing. */
    private static final int MOST_TURNS_AWAITED = 3;

    private enum Standing {
        SETTLED,
        /** It is still open, but this node may stand. */
        TOLERATED,
        HOLDS_BACK
    }

    private final SegmentLog log;
    private final EntriesWithoutDigests unsure;
    private final RepairPeers voters;
    private final Incidents incidents;
    private final Set<String> compared = new HashSet<>();
    private final Map<String, Integer> attempts = new HashMap<>();
    private final Disputes disputes;
    private final Set<Long> beingReplaced = new HashSet<>();
    private volatile boolean holdsBack;
    private long turns;

    DigestComparison(Path folder, SegmentLog log, RepairPeers voters, Incidents incidents) {
        this.log = log;
        this.voters = voters;
        this.incidents = incidents;
        unsure = log.withoutDigests();
        disputes = new Disputes(folder);
        disputes.indexes().forEach(unsure::giveNoDigestOf);
        holdsBack = isNeeded(voters.roll());
    }

    /** Whether this node must not stand: until it has asked the others, and while it has a dispute. */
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
        if (unsure.isEmpty()) compared.addAll(others);
        try {
            List<String> left =
                    others.stream().filter(voter -> !compared.contains(voter)).toList();
            if (!left.isEmpty())
                voters.ask(left, unsure.lastIndex() + 1, _ -> false).forEach(this::compareWith);
        } catch (UncheckedIOException notNow) {
            LOG.debug("Cannot compare the entries that have no digests", notNow);
        }
        disputes.save();
        boolean awaitsDigests = ++turns < MOST_TURNS_AWAITED
                && others.stream().anyMatch(voter -> attempts.containsKey(voter) && !compared.contains(voter));
        holdsBack = settleAll(roll) || awaitsDigests;
        boolean isOver = disputes.save() && disputes.indexes().isEmpty() && compared.containsAll(others);
        return isOver ? Loop.UNTIL_SIGNALLED : RETRY_NANOS;
    }

    private boolean isNeeded(RepairPeers.Roll roll) {
        return !(unsure.isEmpty() && disputes.indexes().isEmpty())
                && roll.includesSelf()
                && !roll.others().isEmpty();
    }

    private void compareWith(String voter, ChainReport report) {
        Search search = lastCommonEntry(voter, report);
        if (search.common() instanceof Fingerprint anchor) {
            long end = Math.min(anchor.index(), unsure.lastIndex());
            for (long first = unsure.firstIndex(); first <= end; first += EntriesWithoutDigests.MOST_ROWS) {
                long last = Math.min(end, first + EntriesWithoutDigests.MOST_ROWS - 1);
                byte[] rows = voters.askDigests(voter, new EntryRequest(first, last, anchor));
                if (rows.length == 0 && asksAgain(voter)) return;
                if (rows.length == 0) break;
                for (long index : unsure.contradictedBy(rows, first)) {
                    disputes.add(index, anchor);
                    holdsBack = true;
                }
            }
        }
        if (search.finished() || !asksAgain(voter)) compared.add(voter);
    }

    private boolean asksAgain(String voter) {
        return attempts.merge(voter, 1, Integer::sum) < MOST_ATTEMPTS;
    }

    /** @param finished false if an answer was late, so that the logs may share more */
    private record Search(@Nullable Fingerprint common, boolean finished) {}

    /** Two logs that share an entry should share all before it. Beyond it they may rightly differ. */
    private Search lastCommonEntry(String voter, ChainReport atTheEnd) {
        if (!(atTheEnd.fingerprint() instanceof Fingerprint theirs)) return new Search(null, true);
        if (holds(theirs)) return new Search(theirs, true);
        Fingerprint common = null;
        long same = unsure.firstIndex() - 1;
        for (long different = Math.min(theirs.index(), log.lastIndex() + 1); different - same > 1; ) {
            long middle = (same + different) >>> 1;
            long probed = middle;
            ChainReport report = voters.ask(List.of(voter), probed, _ -> false).get(voter);
            // The entries that differ may be the very ones that have changed. If so, the logs share the next.
            while (report != null
                    && !holds(report)
                    && probed + 1 < different
                    && (probed == middle || hasChainOf(report)))
                report = voters.ask(List.of(voter), ++probed, _ -> false).get(voter);
            if (report == null) return new Search(common, false);
            if (holds(report)) {
                common = report.fingerprint();
                same = probed;
            } else {
                different = middle;
            }
        }
        return new Search(common, true);
    }

    private boolean hasChainOf(ChainReport report) {
        return report.fingerprint() instanceof Fingerprint theirs
                && log.repair()
                        .readableFingerprint(theirs.index())
                        .filter(own -> own.chain().equals(theirs.chain()))
                        .isPresent();
    }

    private boolean holds(ChainReport report) {
        return report.fingerprint() instanceof Fingerprint entry && holds(entry);
    }

    private boolean holds(Fingerprint entry) {
        return log.repair()
                .readableFingerprint(entry.index())
                .filter(entry::equals)
                .isPresent();
    }

    /** Returns whether any dispute holds this node back. */
    private boolean settleAll(RepairPeers.Roll roll) {
        boolean any = false;
        for (long index : disputes.indexes()) {
            try {
                Standing standing = LargeEntryLock.holding(() -> settle(index, roll));
                if (standing == Standing.SETTLED) disputes.remove(index);
                any |= standing == Standing.HOLDS_BACK;
            } catch (UncheckedIOException notNow) {
                LOG.debug("Cannot read entry {}, which is disputed", index, notNow);
                any = true;
            }
        }
        return any;
    }

    /**
     * A voter that is away may have this node's entry, and the other's digest may be of one that had changed before. So the entry
     * is replaced only once all have answered.
     */
    private Standing settle(long index, RepairPeers.Roll roll) {
        LogEntry own;
        Fingerprint ownFingerprint;
        try {
            own = log.entry(index);
            ownFingerprint = log.fingerprintAt(index);
        } catch (DamagedLogException _) {
            // It cannot be passed on. A restart before its repair would forget that it is a suspect.
            return Standing.TOLERATED;
        } catch (NoSuchElementException _) {
            return Standing.SETTLED;
        }
        Fingerprint anchor = disputes.anchorOf(index);
        if (beingReplaced.remove(index) || !holds(anchor)) return Standing.SETTLED;
        Collection<String> others = roll.others().values();
        Map<String, ChainReport> present = voters.ask(others, anchor.index(), _ -> false);
        var request = new EntryRequest(index, index, ownFingerprint);
        if (present.keySet().stream()
                .flatMap(voter -> voters.fetch(request, List.of(voter)).stream())
                .anyMatch(theirs -> theirs.kind() == own.kind() && Arrays.equals(theirs.payload(), own.payload())))
            return Standing.SETTLED;
        // Raft holds the membership in memory, so that takes the restart that the outline verifier brings about.
        if (present.keySet().containsAll(others) && own.kind() != LogEntry.Kind.CONFIGURATION) {
            unsure.suspect(index);
            beingReplaced.add(index);
            return Standing.TOLERATED;
        }
        if (isNeededAsLeader(anchor, present.values(), roll)) return Standing.TOLERATED;
        incidents.report(
                "Entry %d differs from that of another voter, and only that one had a digest of it. This node does not stand for election meanwhile. Start the other voters, and run kestrel verify."
                        .formatted(index));
        return Standing.HOLDS_BACK;
    }

    /**
     * The voter that contradicts this one may be the damaged one. While it is away, this one and those that are merely behind it
     * may be a healthy majority, which no other of them could lead.
     */
    private static boolean isNeededAsLeader(
            Fingerprint anchor, Collection<ChainReport> present, RepairPeers.Roll roll) {
        if (present.stream().anyMatch(report -> anchor.equals(report.fingerprint()))) return false;
        long withLogs = present.stream()
                .filter(report -> report.fingerprint() instanceof Fingerprint last && last.index() > 0)
                .count();
        return withLogs >= roll.size() / 2;
    }
}
