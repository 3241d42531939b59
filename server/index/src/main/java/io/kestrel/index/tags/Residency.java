package io.kestrel.index.tags;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which parts of the runs are held in memory. What saves the most reads for each byte gets room first, and is loaded first:
 * the younger runs' filters and fences, the oldest run's fences, the blocks that the operator has asked for, the oldest run's
 * filters, and then blocks, youngest first.
 */
final class Residency {
    private static final Logger LOG = LoggerFactory.getLogger(Residency.class);

    /** A part that has room in memory, and is not there yet. */
    record Load(Run run, RunPartition partition, Part part) {
        int perform() throws IOException {
            if (partition.held(part) == null) partition.hold(part, run.read(partition, part));
            return partition.bytes(part);
        }
    }

    private final long bytes;
    private final long mostFilterBytes;
    private final List<byte[]> keptPrefixes;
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
            for (Part part : Part.values()) plan.offer(run, part, all(run));
            for (Load load : plan.loads) load.perform();
            return run;
        } catch (IOException e) {
            run.release();
            Disk.deleteTree(file);
            throw new IOException("a new run does not read back", e);
        }
    }

    /** Lets go of what has no room any more, and returns what is to be loaded. For one thread at a time. */
    Queue<Load> plan(List<Run> runs) {
        var plan = new Plan(bytes);
        if (runs.isEmpty()) return plan.loads;
        for (Run run : runs.subList(1, runs.size()).reversed()) {
            plan.offer(run, Part.FILTER, all(run));
            plan.offer(run, Part.FENCES, all(run));
        }
        plan.offer(runs.getFirst(), Part.FENCES, all(runs.getFirst()));
        long lacking = 0;
        for (Run run : runs.reversed()) lacking += plan.offer(run, Part.BLOCKS, kept(run));
        warnOnce(lacking);

        long withheld = Math.max(0, plan.room - mostFilterBytes);
        plan.room -= withheld;
        plan.offer(runs.getFirst(), Part.FILTER, all(runs.getFirst()));
        plan.room += withheld;

        for (Run run : runs.reversed()) {
            BitSet others = all(run);
            others.andNot(kept(run));
            plan.offer(run, Part.BLOCKS, others);
        }
        return plan.loads;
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

    private BitSet kept(Run run) {
        var kept = new BitSet();
        if (run.partitions().isEmpty()) return kept;
        for (byte[] prefix : keptPrefixes) {
            // No byte of UTF-8 is this large.
            byte[] beyond = Arrays.copyOf(prefix, prefix.length + 1);
            beyond[prefix.length] = (byte) 0xFF;
            kept.set(run.partitionFor(prefix, prefix.length), run.partitionFor(beyond, beyond.length) + 1);
        }
        return kept;
    }

    private static final class Plan {
        final Queue<Load> loads = new ArrayDeque<>();
        long room;

        Plan(long room) {
            this.room = room;
        }

        /** Returns how many bytes had no room. */
        long offer(Run run, Part part, BitSet partitions) {
            long lacking = 0;
            for (int i = partitions.nextSetBit(0); i >= 0; i = partitions.nextSetBit(i + 1)) {
                RunPartition partition = run.partitions().get(i);
                if (partition.bytes(part) > room) {
                    partition.hold(part, null);
                    lacking += partition.bytes(part);
                    continue;
                }
                room -= partition.bytes(part);
                if (partition.held(part) == null) loads.add(new Load(run, partition, part));
            }
            return lacking;
        }
    }
}
