package io.kestrel.index.tags;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.index.tags.TagDemand.Need;
import io.kestrel.index.tags.TagDemand.Saving;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which parts of the runs are held in memory. What saves the most reads for each byte gets room first, and is loaded first:
 * the younger runs' filters and fences, the oldest run's fences, the blocks that the operator has asked for, what the {@link TagDemand}
 * calls for, the oldest run's filters, and then blocks, youngest first. Counts that lack room take that of the filters beside
 * them.
 */
final class Residency {
    private static final Logger LOG = LoggerFactory.getLogger(Residency.class);
    private static final List<Part> STORED = List.of(Part.FENCES, Part.FILTER, Part.BLOCKS);
    /** Loading takes minutes, so a need that has its room keeps it against any that would not save this much more. */
    private static final int INCUMBENTS_LEAD = 2;

    /** A filter saves a search of packed counts, and a read costs about as much as this many of those. */
    private static final int SEARCHES_PER_READ = 128;

    /** A part that has room in memory, and is not there yet. */
    record Load(Run run, int number, Part part) {
        /** Returns by how many bytes it is larger than was planned. */
        int perform() throws IOException {
            RunPartition partition = partition();
            int planned = partition.bytes(part);
            if (partition.held(part) == null) partition.hold(part, run.read(partition, part));
            if (part == Part.COUNTS) run.relieveStandIns(number);
            return partition.bytes(part) - planned;
        }

        boolean sparesReads() {
            return part == Part.COUNTS
                    && partition().held(Part.BLOCKS) == null
                    && run.standIns().isEmpty();
        }

        RunPartition partition() {
            return run.partitions().get(number);
        }
    }

    final long bytes;
    private final long mostFilterBytes;
    private final List<byte[]> keptPrefixes;
    private final Set<Need> incumbents = new HashSet<>();
    private byte[] reportedPrefix = {};
    private boolean hasWarned;

    Residency(IndexOptions options, long bytes) {
        this.bytes = bytes;
        this.mostFilterBytes = options.tags().mostFilterBytes();
        this.keptPrefixes = options.tags().keptPrefixes().stream()
                .map(prefix -> Name.tag(prefix).bytes)
                .toList();
    }

    /**
     * Opens a run that look-ups are about to meet, and loads what it can of it: without its filters, every one of them would read
     * it. Until the next {@link #plan} that is on top of the limit.
     */
    Run open(Path file) throws IOException {
        Run run = Run.open(file);
        try {
            var plan = new Plan(bytes / 3);
            for (Part part : STORED) plan.offer(run, part, all(run));
            for (Load load : plan.loads) load.perform();
            return run;
        } catch (IOException e) {
            run.release();
            Disk.deleteTree(file);
            throw new IOException("a new run does not read back", e);
        }
    }

    /** Lets go of what has no room any more, and returns what is to be loaded. For one thread at a time. */
    Queue<Load> plan(List<Run> runs, List<Saving> savings) {
        var plan = new Plan(bytes);
        if (runs.isEmpty()) return plan.loads;
        Run oldest = runs.getFirst();
        for (Run run : runs.subList(1, runs.size()).reversed()) {
            plan.offer(run, Part.FILTER, all(run));
            plan.offer(run, Part.FENCES, all(run));
        }
        plan.offer(oldest, Part.FENCES, all(oldest));
        long lacking = 0;
        for (Run run : runs.reversed()) {
            for (byte[] prefix : keptPrefixes) lacking += plan.offer(run, Part.BLOCKS, beginning(run, prefix));
        }
        warnOnce(lacking);

        if (!hasRoomFor(runs)) meet(savings, runs, plan);
        offerOldFilters(oldest, all(oldest), plan);
        for (Run run : runs.reversed()) plan.offer(run, Part.BLOCKS, all(run));
        plan.dropTheRest(oldest, Set.of(Part.BLOCKS));
        for (Run run : runs.subList(1, runs.size())) plan.dropTheRest(run, Set.of(Part.BLOCKS, Part.FILTER));
        return plan.loads;
    }

    boolean hasRoomFor(List<Run> runs) {
        return runs.stream().mapToLong(run -> run.bytes).sum() <= bytes;
    }

    private void meet(List<Saving> savings, List<Run> runs, Plan plan) {
        Map<Need, Double> worth = new HashMap<>();
        for (Saving saving : savings) {
            Need need = saving.need();
            int lead = incumbents.contains(need) ? INCUMBENTS_LEAD : 1;
            worth.put(need, lead * saving.reads() / Math.max(1, bytesFor(need, runs)));
        }
        incumbents.clear();
        for (Need need : savings.stream()
                .map(Saving::need)
                .sorted(Comparator.<Need>comparingDouble(worth::get).reversed())
                .toList()) {
            long room = plan.room;
            if (need.part == Part.COUNTS) offerCounts(need.prefix, runs, plan);
            else offerOldFilters(runs.getFirst(), beginning(runs.getFirst(), need.prefix), plan);
            if (room - plan.room > plan.room || room - plan.room >= bytesFor(need, runs) / 2) incumbents.add(need);
        }
    }

    private static long bytesFor(Need need, List<Run> runs) {
        return bytesFor(need.prefix, need.part, need.part == Part.COUNTS ? runs : runs.subList(0, 1));
    }

    private static long bytesFor(byte[] prefix, Part part, List<Run> runs) {
        long bytes = 0;
        for (Run run : runs)
            bytes += beginning(run, prefix).stream()
                    .mapToLong(number -> run.partitions().get(number).bytes(part))
                    .sum();
        return bytes;
    }

    private void offerCounts(byte[] prefix, List<Run> runs, Plan plan) {
        boolean isFirst = incumbents.isEmpty();
        long lacking = offerCountsOnce(prefix, runs, plan);
        if (lacking > 0) {
            long allBytes = bytesFor(prefix, Part.COUNTS, runs);
            for (Run run : runs.subList(1, runs.size())) {
                // Packed counts rule a name out too. The filter of a small run frees too little for what that costs.
                if (bytesFor(prefix, Part.FILTER, List.of(run)) * SEARCHES_PER_READ < allBytes) continue;
                BitSet packed = beginning(run, prefix);
                packed.and(plan.granted(run, Part.COUNTS));
                lacking -= plan.withdraw(run, Part.FILTER, packed, lacking);
            }
            lacking = offerCountsOnce(prefix, runs, plan);
        }
        if (lacking == 0 || !isFirst || Arrays.equals(prefix, reportedPrefix)) return;
        reportedPrefix = prefix;
        LOG.info(
                "The counts of tags that begin with '{}' would need about {} MiB more of --index-memory-mib. Those are read from the disk.",
                new String(prefix, 1, prefix.length - 1, StandardCharsets.UTF_8),
                Math.ceilDiv(lacking, 1 << 20));
    }

    private static long offerCountsOnce(byte[] prefix, List<Run> runs, Plan plan) {
        long lacking = 0;
        for (Run run : runs.reversed()) {
            BitSet wanted = beginning(run, prefix);
            wanted.andNot(plan.granted(run, Part.BLOCKS));
            lacking += plan.offer(run, Part.COUNTS, wanted);
        }
        return lacking;
    }

    /** Packed counts rule a name out too, and exactly. */
    private void offerOldFilters(Run oldest, BitSet wanted, Plan plan) {
        wanted.andNot(plan.granted(oldest, Part.COUNTS));
        long withheld = Math.max(0, plan.room - (mostFilterBytes - plan.oldFilterBytes));
        long room = plan.room -= withheld;
        plan.offer(oldest, Part.FILTER, wanted);
        plan.oldFilterBytes += room - plan.room;
        plan.room += withheld;
    }

    private void warnOnce(long lackingBytes) {
        if (lackingBytes == 0 || hasWarned) return;
        hasWarned = true;
        LOG.warn(
                "{} MiB of the tags that --keep-tags names do not fit in memory, and are read from the disk. Raise --index-memory-mib.",
                Math.ceilDiv(lackingBytes, 1 << 20));
    }

    private static BitSet all(Run run) {
        var all = new BitSet();
        all.set(0, run.partitions().size());
        return all;
    }

    private static BitSet beginning(Run run, byte[] prefix) {
        var partitions = new BitSet();
        if (run.partitions().isEmpty()) return partitions;
        // No byte of UTF-8 is this large.
        byte[] beyond = Arrays.copyOf(prefix, prefix.length + 1);
        beyond[prefix.length] = (byte) 0xFF;
        partitions.set(run.partitionFor(prefix, prefix.length), run.partitionFor(beyond, beyond.length) + 1);
        return partitions;
    }

    private static final class Plan {
        private record PartOf(Run run, Part part) {}

        final Queue<Load> loads = new ArrayDeque<>();
        private final Map<PartOf, BitSet> granted = new HashMap<>();
        long room;
        long oldFilterBytes;

        Plan(long room) {
            this.room = room;
        }

        BitSet granted(Run run, Part part) {
            return granted.computeIfAbsent(new PartOf(run, part), _ -> new BitSet());
        }

        /** Returns how many bytes had no room. */
        long offer(Run run, Part part, BitSet partitions) {
            BitSet given = granted(run, part);
            long lacking = 0;
            for (int i = partitions.nextSetBit(0); i >= 0; i = partitions.nextSetBit(i + 1)) {
                RunPartition partition = run.partitions().get(i);
                if (given.get(i)) continue;
                if (lacking > 0 || partition.bytes(part) > room) {
                    lacking += partition.bytes(part);
                    continue;
                }
                given.set(i);
                room -= partition.bytes(part);
                if (partition.held(part) == null) loads.add(new Load(run, i, part));
            }
            return lacking;
        }

        /** Takes its grants back until so many bytes are free, and returns how many that has freed. */
        long withdraw(Run run, Part part, BitSet partitions, long bytes) {
            BitSet given = granted(run, part);
            long freed = 0;
            for (int i = partitions.nextSetBit(0); i >= 0 && freed < bytes; i = partitions.nextSetBit(i + 1)) {
                if (given.get(i)) freed += run.partitions().get(i).bytes(part);
                given.clear(i);
            }
            loads.removeIf(load -> load.run.equals(run) && load.part == part && !given.get(load.number));
            room += freed;
            return freed;
        }

        /** @param untilPacked the parts that answer until counts that have room have been packed */
        void dropTheRest(Run run, Set<Part> untilPacked) {
            BitSet packed = granted(run, Part.COUNTS);
            for (Part part : Part.values()) {
                BitSet given = granted(run, part);
                for (int i = given.nextClearBit(0); i < run.partitions().size(); i = given.nextClearBit(i + 1)) {
                    RunPartition partition = run.partitions().get(i);
                    boolean isAwaited = packed.get(i) && partition.held(Part.COUNTS) == null;
                    if (!isAwaited || !untilPacked.contains(part)) partition.hold(part, null);
                }
            }
        }
    }
}
