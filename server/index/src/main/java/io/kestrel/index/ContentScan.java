package io.kestrel.index;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The {@link ContentCheck} of an index that is in use. It reads the files as they were when it began, in steps that the
 * caller paces. Whatever it finds wrong stops the index from answering. For one thread, except {@link #readRange}.
 */
public final class ContentScan implements AutoCloseable {
    private static final int STEP_BYTES = 256 << 10;

    /** @param state every flush and every step of a sweep changes it. A merge changes no entry. */
    private record Subject(long state, IndexCheckpoint checkpoint, OptionalLong storedDigest) {
        void writeTo(Varints.Writer out) {
            out.add(state).addSized(checkpoint.encode());
            out.add(storedDigest.isPresent() ? 1 : 0).add(storedDigest.orElse(0));
        }

        static Subject readFrom(Varints.Reader in) {
            long state = in.next();
            IndexCheckpoint checkpoint = IndexCheckpoint.decode(in.nextSized());
            boolean hasDigest = in.next() == 1;
            long digest = in.next();
            return new Subject(state, checkpoint, hasDigest ? OptionalLong.of(digest) : OptionalLong.empty());
        }

        static @Nullable Subject of(IndexStore.Snapshot files) {
            byte[] stored = read(files, IndexCheckpoint.key());
            if (stored.length == 0) return null;
            IndexCheckpoint checkpoint = IndexCheckpoint.decode(stored);
            return new Subject(
                    31 * ContentDigest.ofBytes(stored) + ContentDigest.ofBytes(read(files, TailCompactionMark.key())),
                    checkpoint,
                    files.get(ContentDigest.key(), value -> ContentDigest.decode(value, checkpoint.head())));
        }
    }

    /** The sums of the entries from one key up to another, as far as they have been read. */
    public final class Range {
        private final ContentCheck sums = new ContentCheck(subject.checkpoint, codes);
        private final LookUpCheck lookUps;
        private final byte[] from;
        private final byte @Nullable [] to;
        private long bytesRead;
        /** Null once all has been read. */
        private byte @Nullable [] nextKey;

        private Range(byte[] from, byte @Nullable [] to, boolean tablesAreProved) {
            this.from = from;
            this.to = to;
            nextKey = from;
            lookUps = new LookUpCheck(database, tablesAreProved);
        }

        private long readSome(IndexStore.Entries entries) throws RocksDBException {
            long read = 0;
            for (nextKey = keyAt(entries); nextKey != null && read < STEP_BYTES; nextKey = keyAt(entries)) {
                read += nextKey.length + sums.add(nextKey, entries, lookUps);
                onName.accept(nextKey);
                entries.next();
            }
            bytesRead += read;
            return read;
        }

        private byte @Nullable [] keyAt(IndexStore.Entries entries) throws RocksDBException {
            byte[] key = entries.key();
            return key == null || to == null || Arrays.compareUnsigned(key, to) < 0 ? key : null;
        }
    }

    private final IndexStore database;
    /** Null if a saved place has the sums of all entries. */
    private final IndexStore.@Nullable Snapshot snapshot;

    private final Subject subject;
    private final TypeCodes codes;
    private final LongPredicate isTheLogsFault;
    private final Range whole;
    private Consumer<byte[]> onName = _ -> {};

    private ContentScan(
            IndexStore database,
            IndexStore.@Nullable Snapshot snapshot,
            Subject subject,
            LongPredicate isTheLogsFault) {
        this.isTheLogsFault = isTheLogsFault;
        this.database = database;
        this.snapshot = snapshot;
        this.subject = subject;
        codes = snapshot == null
                ? new TypeCodes()
                : IndexFiles.typeCodes(subject.checkpoint.typeCodesAssigned(), key -> read(snapshot, key));
        whole = new Range(new byte[0], null, false);
    }

    /** Null if nothing has been flushed. */
    static @Nullable ContentScan of(IndexStore database, LongPredicate isTheLogsFault) {
        return of(database, database, isTheLogsFault);
    }

    /** @param files those that {@code database} has, or had earlier */
    static @Nullable ContentScan of(IndexStore database, IndexStore files, LongPredicate isTheLogsFault) {
        IndexStore.Snapshot snapshot = files.snapshot();
        ContentScan scan = null;
        try {
            if (Subject.of(snapshot) instanceof Subject subject)
                scan = new ContentScan(database, snapshot, subject, isTheLogsFault);
            return scan;
        } catch (DamagedIndexException damage) {
            throw files.remember(damage);
        } finally {
            if (scan == null) snapshot.close();
        }
    }

    /** Null unless the scan that gave this {@link #place} was over. It needs no files then. */
    public static @Nullable ContentScan overAt(byte[] place, IndexStore database, LongPredicate isTheLogsFault) {
        if (place.length == 0) return null;
        var scan = new ContentScan(database, null, Subject.readFrom(new Varints.Reader(place)), isTheLogsFault);
        return scan.resume(place) && scan.isOver() ? scan : null;
    }

    private static byte[] read(IndexStore.Snapshot snapshot, byte[] key) {
        return snapshot.get(key, value -> value == null ? new byte[0] : value);
    }

    /** Before the first step. The visitor is shown the name of each entry, and may throw {@link DamagedIndexException}. */
    void showNamesTo(Consumer<byte[]> visitor) {
        onName = visitor;
    }

    /** Where the files ended. */
    public ChainHead head() {
        return subject.checkpoint.head();
    }

    /** As the files have them. */
    public TypeCodes typeCodes() {
        return codes;
    }

    /** If so, the last step holds the contents against it. */
    public boolean hasStoredDigest() {
        return subject.storedDigest.isPresent();
    }

    /** Between two steps, none of which threw. */
    public byte[] place() {
        var out = new Varints.Writer();
        subject.writeTo(out);
        whole.sums.writeSumsTo(out.add(whole.bytesRead));
        if (whole.nextKey != null) out.addSized(whole.nextKey);
        return out.take();
    }

    /** Before the first step. Goes on from a {@link #place}, and returns true, unless the files' entries have changed since. */
    public boolean resume(byte[] place) {
        var in = new Varints.Reader(place);
        if (!in.hasNext() || !Subject.readFrom(in).equals(subject)) return false;
        whole.bytesRead = in.next();
        whole.sums.readSumsFrom(in);
        whole.nextKey = in.hasNext() ? in.nextSized() : null;
        if (isOver()) close();
        return true;
    }

    /** With those of the scan that it has resumed. */
    public long bytesRead() {
        return whole.bytesRead;
    }

    /** The first that has yet to be read. Null once it is over. */
    public byte @Nullable [] nextKey() {
        return whole.nextKey;
    }

    public boolean isOver() {
        return whole.nextKey == null;
    }

    /**
     * Returns how many bytes it read. The last step holds the contents against the digest that is stored with them, which
     * finds most faults without the log.
     */
    public long step() {
        long bytes;
        try {
            bytes = Objects.requireNonNull(snapshot).scan(Objects.requireNonNull(whole.nextKey), whole::readSome);
        } catch (DamagedIndexException damage) {
            // A table that cannot be read is remembered by its own store, which may have only earlier files.
            throw damage.getCause() instanceof RocksDBException ? damage : database.remember(damage);
        }
        whole.lookUps.finish();
        if (isOver()) finish();
        return bytes;
    }

    /**
     * In place of steps, while the index is neither flushed nor swept. For any thread.
     *
     * @param to null for all the rest
     * @param tablesAreProved whether all of {@link IndexStore#tableProofs} have held, which spares nearly all look-ups
     * @param onBytesRead may throw to end it
     */
    public Range readRange(byte[] from, byte @Nullable [] to, boolean tablesAreProved, LongConsumer onBytesRead) {
        var range = new Range(from, to, tablesAreProved);
        while (range.nextKey instanceof byte[] next) {
            long bytes = database.scan(next, IndexStore.Cache.SPARE, range::readSome);
            range.lookUps.finish();
            onBytesRead.accept(bytes);
        }
        return range;
    }

    /** Takes the ranges in order, with no gap. */
    public void add(Range range) {
        check(Arrays.equals(range.from, whole.nextKey), "a range of the audit does not follow the last");
        if (range.to == null) requireSameEntries();
        whole.sums.add(range.sums);
        whole.bytesRead += range.bytesRead;
        whole.nextKey = range.to;
        if (isOver()) finish();
    }

    private void requireSameEntries() {
        try (IndexStore.Snapshot now = database.snapshot()) {
            if (!subject.equals(Subject.of(now)))
                throw new UncheckedIOException(new IOException("the index has changed during its audit"));
        }
    }

    private void finish() {
        close();
        subject.storedDigest.ifPresent(this::requireDigest);
    }

    /**
     * Once it is over.
     *
     * @param ofLog the digest of the log through {@link #head()}
     * @throws DamagedIndexException if the contents have another
     */
    public void requireDigest(long ofLog) {
        try {
            whole.sums.requireDigest(ofLog, isTheLogsFault);
        } catch (DamagedIndexException damage) {
            throw database.remember(damage);
        }
    }

    @Override
    public void close() {
        if (snapshot != null) snapshot.close();
    }
}
