package io.kestrel.index;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.AuditPlace;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.log.batch.ChainHead;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ContentCheck} of an index that is in use. It reads the files as they were when it began, in steps that the
 * caller paces. Whatever it finds wrong stops the index from answering. For one thread.
 */
public final class ContentScan implements AutoCloseable {
    private static final int STEP_BYTES = 256 << 10;
    private static final int PLACE_BYTES_BEFORE_KEY = 2 * Long.BYTES + ContentCheck.SUMS_BYTES;

    private final IndexStore database;
    private final IndexStore.Snapshot snapshot;
    private final ChainHead head;
    private final OptionalLong storedDigest;
    private final ContentCheck contents;
    private final LongPredicate isTheLogsFault;
    /** Every flush and every step of a sweep changes it. A merge changes no entry. */
    private final long stateOfFiles;

    private Consumer<byte[]> onName = _ -> {};
    private LookUpCheck lookUps;
    private long bytesRead;
    /** Null once all has been read. */
    private byte @Nullable [] nextKey = {};

    private ContentScan(
            IndexStore database,
            IndexStore.Snapshot snapshot,
            IndexCheckpoint checkpoint,
            LongPredicate isTheLogsFault) {
        this.isTheLogsFault = isTheLogsFault;
        this.database = database;
        this.snapshot = snapshot;
        head = checkpoint.head();
        storedDigest = snapshot.get(ContentDigest.key(), value -> ContentDigest.decode(value, head));
        TypeCodes codes = IndexFiles.typeCodes(checkpoint.typeCodesAssigned(), key -> read(snapshot, key));
        contents = new ContentCheck(checkpoint, codes);
        lookUps = new LookUpCheck(database);
        stateOfFiles = 31 * ContentDigest.ofBytes(checkpoint.encode())
                + ContentDigest.ofBytes(read(snapshot, TailCompactionMark.key()));
    }

    /** Null if nothing has been flushed. */
    static @Nullable ContentScan of(IndexStore database, LongPredicate isTheLogsFault) {
        IndexStore.Snapshot snapshot = database.snapshot();
        ContentScan scan = null;
        try {
            byte[] checkpoint = read(snapshot, IndexCheckpoint.key());
            if (checkpoint.length > 0)
                scan = new ContentScan(database, snapshot, IndexCheckpoint.decode(checkpoint), isTheLogsFault);
            return scan;
        } catch (DamagedIndexException damage) {
            throw database.remember(damage);
        } finally {
            if (scan == null) snapshot.close();
        }
    }

    private static byte[] read(IndexStore.Snapshot snapshot, byte[] key) {
        return snapshot.get(key, value -> value == null ? new byte[0] : value);
    }

    /** Before the first step. The visitor is shown the name of each entry, and may throw {@link DamagedIndexException}. */
    void showNamesTo(Consumer<byte[]> visitor) {
        onName = visitor;
    }

    /** Between two steps, once all of {@link IndexStore#tableProofs} have held. It spares nearly all look-ups. */
    public void takeTablesAsProved() {
        lookUps = new LookUpCheck(database, true);
    }

    /** Where the files ended. */
    public ChainHead head() {
        return head;
    }

    /** If so, the last step holds the contents against it. */
    public boolean hasStoredDigest() {
        return storedDigest.isPresent();
    }

    /** Before the first step. Goes on from {@link #savePlace}, unless the files' entries have changed since. */
    public void resume() {
        var place = ByteBuffer.wrap(AuditPlace.in(database.folder()));
        if (place.remaining() < PLACE_BYTES_BEFORE_KEY || place.getLong() != stateOfFiles) return;
        bytesRead = place.getLong();
        contents.readSumsFrom(place);
        nextKey = Arrays.copyOfRange(place.array(), place.position(), place.limit());
    }

    /** After a step that did not throw, and was not the last. */
    public void savePlace() {
        byte[] key = Objects.requireNonNull(nextKey);
        var place = ByteBuffer.allocate(PLACE_BYTES_BEFORE_KEY + key.length);
        contents.writeSumsTo(place.putLong(stateOfFiles).putLong(bytesRead));
        AuditPlace.putIn(database.folder(), place.put(key).array());
    }

    /** With those of the scan that it has resumed. */
    public long bytesRead() {
        return bytesRead;
    }

    public boolean isOver() {
        return nextKey == null;
    }

    /**
     * Returns how many bytes it read. The last step holds the contents against the digest that is stored with them, which
     * finds most faults without the log.
     */
    public long step() {
        long bytes = snapshot.scan(Objects.requireNonNull(nextKey), entries -> {
            long read = 0;
            for (nextKey = entries.key(); nextKey != null && read < STEP_BYTES; nextKey = entries.key()) {
                read += nextKey.length + contents.add(nextKey, entries, lookUps);
                onName.accept(nextKey);
                entries.next();
            }
            return read;
        });
        lookUps.finish();
        bytesRead += bytes;
        if (isOver()) {
            snapshot.close();
            storedDigest.ifPresent(this::requireDigest);
        }
        return bytes;
    }

    /**
     * Once it is over.
     *
     * @param ofLog the digest of the log through {@link #head()}
     * @throws DamagedIndexException if the contents have another
     */
    public void requireDigest(long ofLog) {
        try {
            contents.requireDigest(ofLog, isTheLogsFault);
        } catch (DamagedIndexException damage) {
            throw database.remember(damage);
        }
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
