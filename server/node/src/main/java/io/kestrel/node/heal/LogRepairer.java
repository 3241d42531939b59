package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the log's holes from other voters as soon as anyone meets them, and keeps trying until it can. Now and then it also asks
 * the archive for what no voter gives.
 */
final class LogRepairer {
    private static final long FIRST_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LAST_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** The voters get some three seconds first. An attempt may download a whole segment, so it is not made often. */
    private static final int ATTEMPTS_PER_ARCHIVE_ATTEMPT = 7;

    private final LogRepair repair;
    private final RepairPeers voters;
    private final @Nullable RepairArchive archive;
    private final Incidents incidents;
    private final LongSupplier durableIndex;
    private final Resync resync;
    private volatile long firstUnreadableIndex;
    private long retryNanos = FIRST_RETRY_NANOS;
    private long failedAttempts;

    private boolean archiveGaveSome;
    private @Nullable EntryRequest firstUnanswered;

    LogRepairer(
            LogRepair repair,
            RepairPeers voters,
            @Nullable RepairArchive archive,
            Incidents incidents,
            LongSupplier durableIndex,
            Resync resync) {
        this.repair = repair;
        this.voters = voters;
        this.archive = archive;
        this.incidents = incidents;
        this.durableIndex = durableIndex;
        this.resync = resync;
    }

    /** The first entry that could not be repaired at the last attempt, or 0. */
    long firstUnreadableIndex() {
        return firstUnreadableIndex;
    }

    long turn() {
        if (mendAll((failedAttempts + 1) % ATTEMPTS_PER_ARCHIVE_ATTEMPT == 0)) {
            failedAttempts = 0;
            retryNanos = FIRST_RETRY_NANOS;
            return repair.damagedSegments().isEmpty() ? Loop.UNTIL_SIGNALLED : Loop.AGAIN;
        }
        failedAttempts++;
        if (retryNanos == LAST_RETRY_NANOS) giveUpIfNobodyHasIt();
        retryNanos = Math.min(2 * retryNanos, LAST_RETRY_NANOS);
        return retryNanos;
    }

    /** Returns whether all the damage known at the call is gone. */
    synchronized boolean mendAll(boolean asksArchive) {
        long unreadable = 0;
        firstUnanswered = null;
        for (long segment : repair.damagedSegments()) {
            long left = mend(segment, asksArchive);

            if (unreadable == 0) unreadable = left;
        }
        firstUnreadableIndex = unreadable;
        return unreadable == 0;
    }

    private long mend(long segment, boolean asksArchive) {
        try {
            archiveGaveSome = false;
            LogRepair.Outcome outcome = repair.repair(
                    segment, (first, last, anchor) -> fetch(new EntryRequest(first, last, anchor), asksArchive));
            if (outcome.repairedEntries() > 0) {
                incidents.repairedEntries.addAndGet(outcome.repairedEntries());
                incidents.reportEachTime(
                        "Repaired %d damaged or missing entries of the segment that starts at entry %d from %s. The old bytes are in log/damaged. Check this node's disk."
                                .formatted(
                                        outcome.repairedEntries(),
                                        segment,
                                        archiveGaveSome ? "the archive" : "other voters"));
            }
            if (outcome.firstUnreadableIndex() != 0) {
                incidents.report(
                        "Entry %d of the log is damaged or missing, and no voter that can be reached has a copy. It is not served. Start the other voters, or restore a backup."
                                .formatted(outcome.firstUnreadableIndex()));
            }
            return outcome.firstUnreadableIndex();
        } catch (UncheckedIOException failure) {
            if (!Disk.isFull(Objects.requireNonNull(failure.getCause()))) throw failure;
            incidents.report("The segment that starts at entry %d cannot be repaired until its disk has room."
                    .formatted(segment));
            return segment;
        }
    }

    private List<LogEntry> fetch(EntryRequest request, boolean asksArchive) {
        List<LogEntry> entries = voters.fetch(request);
        if (entries.isEmpty()) entries = fetchWithoutAnchor(request);
        if (entries.isEmpty() && asksArchive && archive != null) {
            entries = archive.fetch(request);
            archiveGaveSome |= !entries.isEmpty();
        }
        if (entries.isEmpty() && firstUnanswered == null) firstUnanswered = request;
        return entries;
    }

    /** The anchor may be an entry that never committed, and that nobody else has. A voter's own entry must then do. */
    private List<LogEntry> fetchWithoutAnchor(EntryRequest request) {
        if (request.lastIndex() >= request.anchor().index()) return List.of();
        for (var answer : voters.ask(voters.withCallers(), request.lastIndex(), _ -> false)
                .entrySet()) {
            ChainReport report = answer.getValue();
            if (!(report.fingerprint() instanceof Fingerprint theirs) || theirs.index() != request.lastIndex())
                continue;
            // All entries of one term come from one leader's log. Else Raft would put a committed one here anyway.
            boolean belongsHere = theirs.term() == request.anchor().term()
                    || (report.committedIndex() >= theirs.index() && shares(answer.getKey(), request.firstIndex() - 1));
            // Where logs have forked, terms prove nothing. The hash chain does.
            if (belongsHere && repair.continuesFrom(theirs))
                return voters.fetch(new EntryRequest(request.firstIndex(), request.lastIndex(), theirs));
        }
        return List.of();
    }

    private boolean shares(String voter, long index) {
        return voters.ask(List.of(voter), index, _ -> false).get(voter) instanceof ChainReport report
                && repair.readableFingerprint(index).filter(report::confirms).isPresent();
    }

    /**
     * A hole can lie among entries that never committed and that nobody else has. It could keep this node from
     * following a leader, or from leading, for ever. Giving those entries up is safe even if that guess is wrong,
     * because the node then counts as having lost data. One of two voters would stop the cluster by that, and need not:
     * nothing commits without the other, so that one's copy is enough.
     */
    synchronized void giveUpIfNobodyHasIt() {
        EntryRequest request = firstUnanswered;
        if (request == null || request.anchor().index() <= durableIndex.getAsLong()) return;
        RepairPeers.Roll roll = voters.roll();
        List<ChainReport> without =
                voters.ask(voters.withCallers(), request.anchor().index(), _ -> false).entrySet().stream()
                        // A caller that merely lags may have been removed before that entry was written.
                        .filter(answer -> roll.others().containsValue(answer.getKey())
                                || answer.getValue().hasGoneBeyond(request.anchor()))
                        .map(Map.Entry::getValue)
                        .filter(other -> other.fingerprint() != null && !other.confirms(request.anchor()))
                        .toList();
        // Both must say that they are the only two, since either may have an old idea of who votes.
        boolean keptElsewhere =
                roll.includesSelf() && roll.size() == 2 && without.stream().anyMatch(ChainReport::holdsEveryCommit);
        if (!keptElsewhere && without.size() <= roll.size() / 2) return;
        incidents.report(
                "Entry %d is damaged, and what follows it here is on too few voters to have been committed. The log is set aside from there and fetched again."
                        .formatted(request.firstIndex()));
        if (keptElsewhere) resync.discardAfter(request.firstIndex() - 1);
        else resync.refetchAfter(request.firstIndex() - 1);
    }
}
