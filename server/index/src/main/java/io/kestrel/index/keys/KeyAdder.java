package io.kestrel.index.keys;

import static io.kestrel.model.Invariants.check;
import static java.util.Objects.requireNonNull;

/** Adds one journal's keys to their pages, a group at a time, so that their cache misses overlap. */
final class KeyAdder {
    private static final int GROUP = 32;

    private final Partitions partitions;
    private final long journal;
    private final Partition[] targets = new Partition[GROUP];
    private final long[] hashes = new long[GROUP];
    private int size;

    /** Keeps the compiler from dropping the loads. */
    long touched;

    KeyAdder(Partitions partitions, long journal) {
        this.partitions = partitions;
        this.journal = journal;
        for (Partition partition : partitions.all) partition.keysOfLastFlush = 0;
    }

    void add(byte[] name, int offset, int length) {
        Partition partition = partitions.find(name, offset, length);
        check(partition.covers(name, offset, length), "no partition of the filter covers a key");
        partition.keysOfLastFlush++;
        if (partition.page == null) return;
        targets[size] = partition;
        hashes[size] = partition.page.hash(name, offset, length);
        if (++size == GROUP) addGroup();
    }

    /** Adds the last keys. */
    void finish() {
        addGroup();
    }

    private void addGroup() {
        long sum = 0;
        for (int i = 0; i < size; i++) sum += requireNonNull(targets[i].page).touch(hashes[i]);
        touched = sum;
        for (int i = 0; i < size; i++) {
            Partition target = targets[i];
            if (requireNonNull(target.page).add(hashes[i])) target.dirtySince = Math.min(target.dirtySince, journal);
        }
        size = 0;
    }
}
