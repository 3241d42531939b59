package io.kestrel.lab.torture.machine;

import java.lang.instrument.UnmodifiableClassException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * RocksDB reads natively, past the faulty disk. So its reads are met at the last Java methods before that. Like every method
 * that the agent holds they are only named, and never called from here.
 */
public final class IndexReads {
    private static final List<String> READERS = List.of("org.rocksdb.RocksDB", "org.rocksdb.AbstractRocksIterator");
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
            List<Class<?>> readers = new ArrayList<>();
            for (String name : READERS) readers.add(Class.forName(name, false, IndexReads.class.getClassLoader()));
            new EntryCalls(IndexReads.class).addTo(readers, StallAgent.instrumentation());
        } catch (ClassNotFoundException | UnmodifiableClassException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Each method of a changed class begins with this. */
    public static void onEntry(String method) {
        if (READS.contains(method)) beforeRead.run();
    }
}
