package io.kestrel.index.flush;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.IndexStore;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the files' filters into the cache before a client needs them, by asking for names that do not exist. After a start
 * it asks each file once, which opens it. Only the flusher's thread uses it.
 */
final class FilterWarmer {
    private static final Logger LOG = LoggerFactory.getLogger(FilterWarmer.class);

    private final IndexStore database;
    private final Deque<byte[]> unopened = new ArrayDeque<>();
    private boolean listed;

    FilterWarmer(IndexStore database) {
        this.database = database;
    }

    boolean hasWork() {
        return !listed || !unopened.isEmpty();
    }

    void workFor(Duration time) {
        long start = System.nanoTime();
        try {
            if (!listed) listFiles();
            while (hasWork() && System.nanoTime() - start < time.toNanos()) {
                byte[] name = unopened.remove();
                // The name itself would be found in the newest run, and the older ones would not be asked.
                database.get(Arrays.copyOf(name, name.length + 1), _ -> true);
            }
        } catch (UncheckedIOException | DamagedIndexException e) {
            // Damage has been remembered, and after a shortage the first look-up does this work.
            LOG.debug("Cannot read the index's filters", e);
        }
    }

    private void listFiles() {
        listed = true;
        database.firstKeys().stream().filter(FilterWarmer::hasUsefulFilter).forEach(unopened::add);
        if (unopened.size() > database.mostOpenFiles())
            LOG.warn(
                    "Look-ups need {} files of the index in {}, but only {} can stay open, so they will be slow. Raise the limit on open files to 65536 or more.",
                    unopened.size(),
                    database.folder(),
                    database.mostOpenFiles());
    }

    /** A new time-ordered key is known to be absent without a read, and sealed blocks are found by seeking. */
    private static boolean hasUsefulFilter(byte[] name) {
        return name[0] != Name.TIMED_KEY && name[0] != Name.BLOCK;
    }
}
