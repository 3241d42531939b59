package io.kestrel.index.flush;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.ReusedBytes;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.ValueReader;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.model.RuleSet;
import java.lang.foreign.Arena;
import java.util.Arrays;
import org.rocksdb.RocksDBException;

/**
 * Reads new files back before they are ingested, and requires that they add to the index exactly what they should. A bit that has
 * flipped in a memtable, or on its way into a file, has a right checksum there. So what the files add is summed as for the
 * {@link ContentDigest}, and held against a sum that was taken from the batches.
 */
final class NewFilesCheck {
    private final IndexStore database;

    NewFilesCheck(IndexStore database) {
        this.database = database;
    }

    /** What the files of this memtable must add. */
    static long expectedOf(ImmutableMemtable frozen, TypeCodes typeCodes) {
        long sum = frozen.memtable().digest()
                + ofEntry(IndexCheckpoint.key(), frozen.checkpoint().encode());
        for (int code = 1; code <= frozen.checkpoint().typeCodesAssigned(); code++)
            sum += ofEntry(IndexFiles.typeCodeKey(code), typeCodes.name(code));
        if (frozen.newRules() instanceof RuleSet rules) sum += ContentDigest.ofRules(rules);
        if (frozen.digest().isEmpty()) return sum;
        return sum
                + ofEntry(
                        ContentDigest.key(),
                        ContentDigest.encode(frozen.head(), frozen.digest().getAsLong()));
    }

    /** A step of a sweep only moves postings. */
    static long expectedOf(TailCompactionMark reached) {
        return ofEntry(TailCompactionMark.key(), reached.encode());
    }

    /**
     * What this file would add. Nothing may be ingested between its writing and this. For any thread.
     *
     * @param onEntry may rest
     */
    long addedBy(String file, Runnable onEntry) throws RocksDBException {
        try {
            return database.readNewFile(file, entries -> sumOf(entries, onEntry));
        } catch (DamagedIndexException malformed) {
            throw database.remember(malformed);
        }
    }

    /** @throws DamagedIndexException if they differ, after which the index answers nothing */
    void requireEqual(long added, long expected) {
        if (added != expected)
            throw database.remember(new DamagedIndexException(
                    "a new file of the index does not hold what it should, as after a fault of the machine's memory"));
    }

    private long sumOf(IndexStore.Entries entries, Runnable onEntry) throws RocksDBException {
        long sum = 0;
        var key = new ReusedBytes();
        var value = new ValueReader();
        for (; entries.keyInto(key); entries.next()) {
            onEntry.run();
            if (ControlValues.isRulesKey(key)) {
                sum += ofRules(entries);
            } else {
                entries.valueInto(value.bytes);
                sum += TableRows.owns(key) ? addedToRows(key.toArray(), value.bytes.toArray()) : addedBy(key, value);
            }
        }
        return sum;
    }

    private long addedBy(ReusedBytes key, ValueReader value) {
        byte kind = key.length() == 0 || value.bytes.length() == 0 ? 0 : key.array()[0];
        if (kind >= Name.TEXT_KEY) return value.digestOfKey(key);
        return switch (kind) {
            case Name.BLOCK -> ofSealedBlock(key.toArray(), value.block(true));
            case Name.TAG, Name.TYPE -> addedToTail(key, value);
            default -> ofEntry(key.toArray(), value.bytes.toArray());
        };
    }

    private long addedToRows(byte[] name, byte[] value) {
        // A tombstone is written only for a row that the files have.
        long replaced = database.get(name, stored -> TableRows.digestOfEntry(name, stored));
        return TableRows.digestOfEntry(name, value) - replaced;
    }

    private long addedToTail(ReusedBytes term, ValueReader value) {
        if (PostingBlock.isAddition(value.bytes.array())) return value.digestOfAddition(term);
        if (!PostingBlock.hasHeader(value.bytes.array()))
            throw new DamagedIndexException("a new tail begins in the middle");
        byte[] key = term.toArray();
        long name = ContentDigest.ofBytes(key);
        return ofBlock(name, value.block(false))
                - database.get(key, stored -> stored == null ? 0L : ofBlock(name, PostingBlock.decode(stored, false)));
    }

    private static long ofSealedBlock(byte[] key, PostingBlock block) {
        int termAt = 1 + Integer.BYTES;
        byte[] term = Arrays.copyOfRange(key, Math.min(termAt, key.length), Math.max(termAt, key.length - Long.BYTES));
        if (block.size() == 0 || !Arrays.equals(key, IndexFiles.blockKey(term, block.through())))
            throw new DamagedIndexException("a new block lies under another's name");
        long name = ContentDigest.ofBytes(term);
        return ofBlock(name, block) + block.digestOfEnd(name);
    }

    /** Every block takes away its start, and a sealed one adds its end. So the counts cancel out if they follow each other. */
    private static long ofBlock(long term, PostingBlock block) {
        long sum = -block.digestOfStart(term);
        for (int i = 0; i < block.size(); i++) sum += block.digest(term, i);
        return sum;
    }

    private static long ofRules(IndexStore.Entries entries) {
        try (Arena arena = Arena.ofConfined()) {
            return ControlValues.digestOfRules(entries.largeValue(arena));
        }
    }

    private static long ofEntry(byte[] key, byte[] value) {
        return ContentDigest.join(ContentDigest.ofBytes(key), ContentDigest.ofBytes(value));
    }
}
