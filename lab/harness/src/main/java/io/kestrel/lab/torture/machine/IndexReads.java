package io.kestrel.lab.torture.machine;

import java.lang.instrument.UnmodifiableClassException;
import java.util.List;
import java.util.Set;
import org.rocksdb.AbstractRocksIterator;
import org.rocksdb.RocksDB;

/** RocksDB reads natively, past the faulty disk. So its reads are met at the last Java methods before that. */
public final class IndexReads {
    private static final List<Class<?>> READERS = List.of(RocksDB.class, AbstractRocksIterator.class);
    private static final Set<String> READS = Set.of(
            "org.rocksdb.RocksDB.get",
            "org.rocksdb.AbstractRocksIterator.seek",
            "org.rocksdb.AbstractRocksIterator.next",
            "org.rocksdb.AbstractRocksIterator.prev");

    private static volatile Runnable beforeRead = () -> {};

    private IndexReads() {}

    /** Only in a process that has the {@link StallAgent}. */
    static void precedeBy(Runnable action) {
        beforeRead = action;
        try {
            new EntryCalls(IndexReads.class).addTo(READERS, StallAgent.instrumentation());
        } catch (UnmodifiableClassException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Each method of a changed class begins with this. */
    public static void onEntry(String method) {
        if (READS.contains(method)) beforeRead.run();
    }
}
