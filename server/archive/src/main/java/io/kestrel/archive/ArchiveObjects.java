package io.kestrel.archive;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.archive.store.StoreUnavailableException;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.CompressedFile;
import io.kestrel.log.compress.CompressedFileWriter;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.compress.HeaderRecovery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The objects under one folder of a store. Each is a {@link CompressedFile}, so whatever is read has been checked. A call that
 * fails, or brings damaged bytes, is tried again.
 *
 * @param root empty, or ending with a slash
 * @param patience for how long a store that fails is tried again
 * @param mayBeMistyped whether the store has yet to answer
 */
record ArchiveObjects(ObjectStore store, String root, Duration patience, boolean mayBeMistyped) {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveObjects.class);
    /** Bytes that have the same damage so often in a row were not damaged on their way. */
    private static final int MOST_DAMAGED_READS = 10;

    private static final int LEAST_TRIES = 2;
    private static final Duration BRIEFLY = Duration.ofSeconds(5);
    private static final Duration FIRST_REST = Duration.ofMillis(20);
    private static final Duration LONGEST_REST = Duration.ofSeconds(2);

    private interface Call<T> {
        T run() throws IOException;
    }

    private interface Reading<T> {
        T from(ByteSource stored) throws IOException;
    }

    ArchiveObjects(ObjectStore store, String root, Duration patience) {
        this(store, root, patience, false);
    }

    /** For the first call, which soon gives up on an address at which there is nothing. */
    ArchiveObjects atFirst() {
        return new ArchiveObjects(store, root, patience, true);
    }

    ArchiveObjects under(String folder) {
        return new ArchiveObjects(store, root + folder, patience);
    }

    /** Reads the content once, in order. It is compressed into a temporary file that has no name, so a kill leaves nothing. */
    void put(String name, ByteSource content, long bytes) throws IOException {
        try (var draft = FileChannel.open(
                Files.createTempFile("kestrel-archive-", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            long stored = CompressedFileWriter.write(content, bytes, draft).storedBytes();
            retrying(() -> {
                store.put(root + name, ByteSource.of(draft), stored);
                return true;
            });
        }
    }

    /** The content of that object, for any number of threads. */
    ByteSource open(String name) throws IOException {
        ByteSource stored = (offset, length) -> store.read(root + name, offset, length);
        try {
            CompressedFile header = read(stored, CompressedFile::open, () -> true);
            return contentOf(header, stored, () -> header.equals(CompressedFile.openIfCompressed(stored)));
        } catch (DamagedBlockException damage) {
            return contentOf(recoverHeader(name, stored, damage), stored, () -> true);
        }
    }

    private ByteSource contentOf(CompressedFile header, ByteSource stored, Call<Boolean> isTheWaySound) {
        return (offset, length) -> read(stored, bytes -> header.contentIn(bytes).read(offset, length), isTheWaySound);
    }

    /**
     * A damaged object gives the same bytes each time. If they change, it is the store or the way there that fails.
     *
     * @param isTheWaySound asked after a damaged answer, since a proxy may garble all of them alike
     */
    private <T> T read(ByteSource stored, Reading<T> reading, Call<Boolean> isTheWaySound) throws IOException {
        var lastDamaged = new AtomicLong(-1);
        return retrying(() -> {
            var answer = new CRC32C();
            try {
                return reading.from((from, count) -> {
                    byte[] bytes = stored.read(from, count);
                    answer.update(bytes);
                    return bytes;
                });
            } catch (DamagedBlockException damage) {
                long before = lastDamaged.getAndSet(answer.getValue());
                boolean hasChanged = before >= 0 && before != answer.getValue();
                if (patience.isPositive() && (hasChanged || !isTheWaySound.run()))
                    throw new IOException("its answers are damaged on their way", damage);
                throw damage;
            }
        });
    }

    /** If nothing of an object makes sense, only time can tell that from a bad moment of the store. */
    private CompressedFile recoverHeader(String name, ByteSource stored, DamagedBlockException damage)
            throws IOException {
        long believedFromNanos = System.nanoTime() + Math.min(BRIEFLY.toNanos(), patience.toNanos() / 4);
        Reading<CompressedFile> recovery = bytes -> {
            if (CompressedFile.openIfCompressed(bytes) instanceof CompressedFile soundAfterAll) return soundAfterAll;
            if (!(HeaderRecovery.byItsTable(bytes) instanceof CompressedFile recovered)) throw damage;
            LOG.warn(
                    "The header of {}{} is damaged, and was worked out from the rest. Check the disk or bucket.",
                    root,
                    name);
            return recovered;
        };
        return read(stored, recovery, () -> System.nanoTime() - believedFromNanos >= 0);
    }

    void delete(String name) throws IOException {
        retrying(() -> {
            store.delete(root + name);
            return true;
        });
    }

    <T> List<T> list(Function<String, @Nullable T> parse) throws IOException {
        return list("", parse, _ -> false);
    }

    /**
     * @param parse gives null for a name that is not ours, which is left out
     * @param isLast hears of each in order, and may end the list with it
     */
    <T> List<T> list(String after, Function<String, @Nullable T> parse, Predicate<T> isLast) throws IOException {
        List<T> found = new ArrayList<>();
        walk(after, parse, item -> {
            found.add(item);
            return isLast.test(item);
        });
        return found;
    }

    /** Like {@link #list}, but it keeps nothing. */
    <T> void walk(String after, Function<String, @Nullable T> parse, Predicate<T> isLast) throws IOException {
        for (String last = after; ; ) {
            ObjectStore.Page page = page(last, parse);
            for (String name : page.names()) {
                T item = parse.apply(name);
                if (item != null && isLast.test(item)) return;
            }
            if (!page.hasMore()) return;
            last = page.names().getLast();
        }
    }

    boolean isEmpty() throws IOException {
        return retrying(() -> store.list(root, "")).names().isEmpty();
    }

    /**
     * Leaving out a name that was damaged on its way could make the archive look shorter than it is. So a name counts as a
     * stranger's only if two listings in a row have it.
     */
    private ObjectStore.Page page(String after, Function<String, ? extends @Nullable Object> parse) throws IOException {
        return retrying(() -> steadyPage(after, parse));
    }

    private ObjectStore.Page steadyPage(String after, Function<String, ? extends @Nullable Object> parse)
            throws IOException {
        List<String> strangers = List.of();
        for (int tries = 0; tries < 2 * MOST_DAMAGED_READS; tries++) {
            ObjectStore.Page page = store.list(root, after);
            List<String> strange = page.names().stream()
                    .filter(name -> parse.apply(name) == null)
                    .toList();
            if (strangers.containsAll(strange)) return page;
            strangers = strange;
        }
        throw new IOException("its listings are damaged");
    }

    private <T> T retrying(Call<T> call) throws IOException {
        long beganNanos = System.nanoTime();
        long restNanos = FIRST_REST.toNanos();
        String lastRefusal = "";
        boolean warned = false;
        for (int failed = 0, damaged = 0; ; ) {
            try {
                return call.run();
            } catch (NoSuchFileException settled) {
                throw settled;
            } catch (AccessDeniedException refusal) {
                // An error's code can be damaged on its way too, so it counts when it is repeated.
                if (refusal.toString().equals(lastRefusal) || ++damaged >= MOST_DAMAGED_READS) throw refusal;
                lastRefusal = refusal.toString();
            } catch (DamagedBlockException damage) {
                if (++damaged >= MOST_DAMAGED_READS) throw damage;
            } catch (IOException failure) {
                damaged = 0;
                Duration waited = Duration.ofNanos(System.nanoTime() - beganNanos);
                int leastTries = failure.getCause() instanceof DamagedBlockException ? MOST_DAMAGED_READS : LEAST_TRIES;
                if (++failed >= leastTries && waited.compareTo(patience) >= 0) throw failure;
                if (failed >= LEAST_TRIES && !warned && waited.compareTo(BRIEFLY) >= 0) {
                    if (mayBeMistyped && !(failure instanceof StoreUnavailableException)) throw failure;
                    LOG.warn(
                            "Trying again for up to {} s, since {}",
                            patience.toSeconds(),
                            ArchiveException.explain(failure));
                    warned = true;
                }
                LockSupport.parkNanos(restNanos);
                restNanos = Math.min(2 * restNanos, LONGEST_REST.toNanos());
            }
        }
    }
}
