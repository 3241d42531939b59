package io.kestrel.index.tags;

import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.memtable.Memtable;

/** The summaries of what an immutable memtable holds. */
final class MemtableSummaries implements Summaries {
    /** So many terms' memory is asked for at once, so that their misses in the processor's cache overlap. */
    private static final int GROUP = 32;

    private final Memtable memtable;
    private final int[] order;
    private int index = -1;
    private byte[] name = {};

    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    MemtableSummaries(Memtable memtable) {
        this.memtable = memtable;
        this.order = memtable.terms.sorted();
    }

    @Override
    public boolean next() {
        if (index + 1 == order.length) return false;
        if (++index % GROUP == 0) touched = memtable.touchTerms(order, index, Math.min(order.length, index + GROUP));
        NameTable terms = memtable.terms;
        if (nameLength() > name.length) name = new byte[nameLength()];
        System.arraycopy(terms.bytes(), terms.start(order[index]), name, 0, nameLength());
        return true;
    }

    @Override
    public byte[] name() {
        return name;
    }

    @Override
    public int nameLength() {
        return memtable.terms.length(order[index]);
    }

    @Override
    public void addTo(TypeCounts sum) {
        memtable.addSummary(order[index], sum);
    }
}
