package io.kestrel.index.query;

import io.kestrel.index.api.TagSummary.Outcome;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.index.tags.TagSummaries;

/** A tag's summary as of one head: that of the files through the end of some memtable, and the memtables from there on. */
final class SummaryLookUp {
    private SummaryLookUp() {}

    /** Keeps the types that have an event in {@code (after, head]}. Their counts are whole only if {@code after} is the log's origin. */
    static Outcome fill(TermProbe probe, long after, long head, Layers layers, TagSummaries files, boolean mayRead) {
        if (after >= head) return Outcome.FILLED;
        TypeCounts rows = probe.found;
        long split;
        if (after >= layers.memoryStart()) {
            split = layers.memtables().get(layers.memtableAt(after + 1)).after;
        } else {
            touch(probe, layers, layers.flushedThrough());
            files.touch(probe);
            split = files.lookUp(probe, layers, mayRead);
            if (split == TagSummaries.UNKNOWN || rows.newest() > head) {
                if (!mayRead) return Outcome.NEEDS_DISK;
                split = files.workOut(probe, layers, head);
            }
        }
        addMemtables(probe, layers, split, head);
        return keepAfter(rows, after);
    }

    /** Like {@link #fill}, but it stops at the newest memtable that has the tag. */
    static Outcome fillLatest(
            TermProbe probe, long after, long head, Layers layers, TagSummaries files, boolean mayRead) {
        if (after >= head) return Outcome.FILLED;
        touch(probe, layers, Math.max(after, layers.memoryStart()));
        for (int index = layers.memtables().size() - 1; index >= 0; index--) {
            Memtable memtable = layers.memtables().get(index);
            add(probe, memtable, head);
            if (probe.found.size() > 0 || memtable.after <= after) return keepAfter(probe.found, after);
        }
        return fill(probe, after, head, layers, files, mayRead);
    }

    private static Outcome keepAfter(TypeCounts rows, long after) {
        rows.keepAfter(after);
        return rows.size() > 0 && rows.code(0) == TypeCodes.UNCODED ? Outcome.NEEDS_QUERY : Outcome.FILLED;
    }

    /** So that the misses in the processor's cache overlap. */
    private static void touch(TermProbe probe, Layers layers, long after) {
        for (int index = layers.memtableAt(after + 1);
                index < layers.memtables().size();
                index++) probe.touched += layers.memtables().get(index).terms.touch(probe.hash());
    }

    /** If the split lies within a memtable, that has been flushed since the layers were read, and the files' summary has all of it. */
    private static void addMemtables(TermProbe probe, Layers layers, long split, long head) {
        for (int index = layers.memtables().size() - 1; index >= 0; index--) {
            Memtable memtable = layers.memtables().get(index);
            if (memtable.after < split) return;
            add(probe, memtable, head);
        }
    }

    private static void add(TermProbe probe, Memtable memtable, long head) {
        memtable.addCounts(memtable.terms.lookUp(probe.name(), 0, probe.length(), probe.hash()), head, probe.found);
    }
}
