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
            touch(probe, layers, files);
            split = files.lookUp(probe, layers, mayRead);
            if (split == TagSummaries.UNKNOWN || rows.newest() > head) {
                if (!mayRead) return Outcome.NEEDS_DISK;
                split = files.workOut(probe, layers, head);
            }
        }
        addMemtables(probe, layers, split, head);
        rows.keepAfter(after);
        return rows.size() > 0 && rows.code(0) == TypeCodes.UNCODED ? Outcome.NEEDS_QUERY : Outcome.FILLED;
    }

    /** So that the misses in the processor's cache overlap. */
    private static void touch(TermProbe probe, Layers layers, TagSummaries files) {
        for (int index = layers.memtableAt(layers.flushedThrough() + 1);
                index < layers.memtables().size();
                index++) probe.touched += layers.memtables().get(index).terms.touch(probe.hash());
        files.touch(probe);
    }

    /** If the split lies within a memtable, that has been flushed since the layers were read, and the files' summary has all of it. */
    private static void addMemtables(TermProbe probe, Layers layers, long split, long head) {
        for (int index = layers.memtables().size() - 1; index >= 0; index--) {
            Memtable memtable = layers.memtables().get(index);
            if (memtable.after < split) return;
            memtable.addCounts(memtable.terms.lookUp(probe.name(), 0, probe.length(), probe.hash()), head, probe.found);
        }
    }
}
