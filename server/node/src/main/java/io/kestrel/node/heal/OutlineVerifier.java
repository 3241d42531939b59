package io.kestrel.node.heal;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.SegmentOutline;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.segment.LogRecord;
import io.kestrel.model.NodeStatus;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Compares the {@link SegmentOutline} of each segment that is scrubbed with the voters' logs. The hash chain covers only the
 * events, so nothing else would find a term, a membership or a barrier that has changed and has the right checksums.
 */
final class OutlineVerifier {
    /** Voters that do not answer may hold the scrubber up for at most a tenth of the time. */
    private static final int REST_FACTOR = 9;

    private static final long LONG_WAIT_NANOS = 500_000_000;

    /** Takes a segment's records from a scrub, and keeps those that are committed. */
    static final class Collector implements Consumer<LogRecord> {
        private final SegmentOutline.Builder outline = new SegmentOutline.Builder();
        private final long committedIndex;
        private long lastIndex;

        private Collector(long committedIndex) {
            this.committedIndex = committedIndex;
        }

        @Override
        public void accept(LogRecord record) {
            long index = record.header().index();
            if (index <= lastIndex || index > committedIndex) return;
            outline.add(record);
            lastIndex = index;
        }
    }

    private final SegmentLog log;
    private final Consensus consensus;
    private final BooleanSupplier chainIsAgreed;
    private final RepairPeers voters;
    private final LogRepairer repairer;
    private final Incidents incidents;
    private final Resync resync;
    private final Set<Long> differing = new ConcurrentSkipListSet<>();
    private volatile long restUntilNanos = System.nanoTime();

    OutlineVerifier(
            SegmentLog log,
            Consensus consensus,
            BooleanSupplier chainIsAgreed,
            RepairPeers voters,
            LogRepairer repairer,
            Incidents incidents,
            Resync resync) {
        this.log = log;
        this.consensus = consensus;
        this.chainIsAgreed = chainIsAgreed;
        this.voters = voters;
        this.repairer = repairer;
        this.incidents = incidents;
        this.resync = resync;
    }

    /** Must come before the segment is read, so that no entry can be replaced and then committed in between. */
    Collector newCollector() {
        return new Collector(consensus.durableIndex());
    }

    /** The segments that were found to differ, and are not put right yet. */
    List<String> problems() {
        return differing.stream().map(OutlineVerifier::describe).toList();
    }

    /** Blocks. For a segment without damage. Returns what it has put right. */
    Optional<String> compare(long segment, Collector scrubbed) {
        RepairPeers.Roll roll = voters.roll();
        if (scrubbed.lastIndex == 0 || roll.others().isEmpty()) return Optional.empty();
        // A log that differs in its events is the chain verifier's to deal with.
        if (!chainIsAgreed.getAsBoolean() && !isLeftOut(roll)) return Optional.empty();
        if (System.nanoTime() - restUntilNanos < 0) return Optional.empty();
        SegmentOutline outline = scrubbed.outline.build();
        ByteBuffer own = ByteBuffer.wrap(outline.digest());
        Map<String, ByteBuffer> heard = ask(roll, outline, own);
        if (isBacked(own, roll, heard.values())) differing.remove(segment);
        if (isBacked(own, roll, heard.values()) || heard.values().stream().allMatch(own::equals))
            return Optional.empty();

        differing.add(segment);
        List<String> majority = heard.keySet().stream()
                .filter(voter -> Collections.frequency(heard.values(), heard.get(voter)) > roll.size() / 2)
                .toList();
        if (majority.isEmpty()) {
            incidents.report("No majority says which is right, but " + describe(segment) + ". Start the other voters.");
            return Optional.empty();
        }
        // As for the chain: their disks may be from before this voter was added.
        if (majority.stream().noneMatch(consensus::isVoterAccordingTo)) return Optional.empty();
        try {
            if (!replace(segment, outline, majority, roll)) return Optional.empty();
        } catch (DamagedLogException repairedFirst) {
            return Optional.empty();
        }
        differing.remove(segment);
        incidents.reportEachTime("This node has fetched part of its log again, since " + describe(segment)
                + ". Check this node's disk.");
        return Optional.of(describe(segment));
    }

    /** Such a voter's chain is never agreed, and it may be a changed membership that leaves it out. */
    private boolean isLeftOut(RepairPeers.Roll roll) {
        return !roll.includesSelf() && consensus.role() != NodeStatus.Role.REPLICA;
    }

    private Map<String, ByteBuffer> ask(RepairPeers.Roll roll, SegmentOutline outline, ByteBuffer own) {
        long startNanos = System.nanoTime();
        Map<String, ByteBuffer> heard =
                voters.askOutline(roll.others().values(), outline.indexes(), answers -> isBacked(own, roll, answers));
        long waitedNanos = System.nanoTime() - startNanos;
        if (waitedNanos > LONG_WAIT_NANOS && heard.isEmpty())
            restUntilNanos = System.nanoTime() + REST_FACTOR * waitedNanos;
        return heard;
    }

    private static boolean isBacked(ByteBuffer own, RepairPeers.Roll roll, Collection<ByteBuffer> answers) {
        return Collections.frequency(answers, own) + (roll.includesSelf() ? 1 : 0) > roll.size() / 2;
    }

    /**
     * An old segment is replaced where it lies. Raft holds the membership in force and the terms of the newest entries in memory,
     * so those are set aside and fetched again, with a restart.
     */
    private boolean replace(long segment, SegmentOutline outline, List<String> majority, RepairPeers.Roll roll) {
        if (!(lastCommonIndex(segment, outline.indexes(), majority.getFirst()).orElse(null) instanceof Long common))
            return false;
        long firstDifferent = outline.indexes().stream()
                .filter(index -> index > common)
                .findFirst()
                .orElseThrow();
        long committed = consensus.durableIndex();
        boolean isOld = !log.finishedSegments(segment - 1, committed - 1, 1).isEmpty();
        if (isOld && !isLeftOut(roll) && !names(roll, log.entry(firstDifferent))) {
            return log.repair().readableFingerprint(committed).orElse(null) instanceof Fingerprint anchor
                    && repairer.refetch(segment, anchor, majority);
        }
        incidents.report("This node's log is set aside after entry %d and fetched again, since %s."
                .formatted(common, describe(segment)));
        resync.refetchAfter(common);
        return false;
    }

    private static boolean names(RepairPeers.Roll roll, LogEntry entry) {
        if (entry.kind() != LogEntry.Kind.CONFIGURATION || !roll.includesSelf()) return false;
        try {
            List<String> named = Voters.readFrom(new Decoder(entry.payload())).all();
            return named.size() == roll.size()
                    && named.containsAll(roll.others().keySet());
        } catch (MalformedException _) {
            return false;
        }
    }

    /** Empty if the voter stops answering. */
    private Optional<Long> lastCommonIndex(long segment, List<Long> indexes, String voter) {
        int same = 0;
        for (int different = indexes.size(); different - same > 1; ) {
            int middle = (same + different) >>> 1;
            List<Long> first = indexes.subList(0, middle);
            ByteBuffer theirs =
                    voters.askOutline(List.of(voter), first, _ -> false).get(voter);
            if (theirs == null) return Optional.empty();
            if (theirs.equals(ByteBuffer.wrap(log.outlineDigest(first)))) same = middle;
            else different = middle;
        }
        return Optional.of(same == 0 ? segment - 1 : indexes.get(same - 1));
    }

    private static String describe(long segment) {
        return "the segment that starts at entry %d differs between nodes in a term, a membership or a barrier"
                .formatted(segment);
    }
}
