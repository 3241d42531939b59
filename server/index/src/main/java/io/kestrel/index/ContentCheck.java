package io.kestrel.index;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.IndexScrubber;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.rocks.TableProof;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Reads all of an index that came from elsewhere, and holds it against a {@link ContentDigest} that was computed from the
 * log. What the digest does not cover follows from what it does, and is checked too: the counts in front of each block,
 * the types' codes and the number of closed keys.
 */
public final class ContentCheck {
    private static final int KEY_BYTES_AT_ONCE = 64 << 10;
    private static final int VALUE_BYTES_PER_KEY_BYTE = 4;

    /** About what the entries of one such step take on the heap while they wait for a {@link DerivedDraft}. */
    private static final int PIECE_BYTES = 4 * KEY_BYTES_AT_ONCE;

    private final IndexCheckpoint checkpoint;
    private final TypeCodes typeCodes;
    private long digest;
    /** Each sealed block adds its end, and every block takes away its start. Blocks that follow each other cancel out. */
    private long looseEnds;

    private long closedKeys;
    private long codedTypes;

    /** Null unless a {@link DerivedDraft} wants the entries. */
    private DerivedDraft.@Nullable Gathered gathered;

    ContentCheck(IndexCheckpoint checkpoint, TypeCodes typeCodes) {
        this.checkpoint = checkpoint;
        this.typeCodes = typeCodes;
    }

    /**
     * @param folder of an index that is not open. If it passes, it gets the {@link CheckedMark}.
     * @param onProgress runs often, on several threads, and may throw to end the check
     * @throws DamagedIndexException unless the index ends at {@code head} and has that digest
     */
    public static void require(Path folder, IndexOptions options, ChainHead head, long digest, Runnable onProgress) {
        check(folder, options, null, head, digest, onProgress);
    }

    /**
     * The same, and on the way it builds the filter of keys and the tag summaries, which a copy comes without.
     *
     * @param origin the head that the log's first batch follows
     */
    public static void requireAndComplete(
            Path folder, IndexOptions options, ChainHead origin, ChainHead head, long digest, Runnable onProgress) {
        check(folder, options, origin, head, digest, onProgress);
    }

    private static void check(
            Path folder,
            IndexOptions options,
            @Nullable ChainHead origin,
            ChainHead head,
            long digest,
            Runnable onProgress) {
        requireThat(Files.exists(folder.resolve("CURRENT")), "it has no manifest");
        // A scan does not read the filters, and a look-up believes them.
        List<String> damaged = IndexScrubber.damagedFilesIn(folder, onProgress);
        if (!damaged.isEmpty()) throw new DamagedIndexException(damaged.getFirst());
        onProgress.run();
        // A node that checks a copy serves nothing, so this is most of its cores.
        int threads = 5 * options.threads() - 4;
        List<TableProof> proofs = InOrder.run(
                tablesIn(folder, options), threads, 0, (table, _) -> TableProof.of(folder, table, onProgress), _ -> {});
        try (var store = new RocksStore(folder, options)) {
            var files = new IndexFiles(store, options.withMemoryBytes(1 << 16));
            IndexCheckpoint checkpoint = files.checkpoint();
            if (checkpoint == null
                    || checkpoint.begun() != null
                    || !checkpoint.head().equals(head))
                throw new DamagedIndexException("it does not end at position " + head.position());
            OptionalLong claimed = store.get(ContentDigest.key(), value -> ContentDigest.decode(value, head));
            // One that an earlier release has written to claims nothing, and its contents decide all the same.
            requireThat(claimed.orElse(digest) == digest, "its source computed another digest from the log");
            var whole = new ContentCheck(checkpoint, files.typeCodes(checkpoint.typeCodesAssigned()));
            try (var derived = origin == null ? null : new DerivedDraft(folder, options, files, origin, checkpoint)) {
                whole.scan(store, proofs, threads, options.memtableBytes() / PIECE_BYTES, derived, onProgress);
                whole.requireDigest(digest, _ -> false);
                if (derived != null) derived.finish();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        FileRecord.ofAllIn(folder);
        CheckedMark.putIn(folder);
    }

    /** Once every entry has been added. See {@link EventIndex#scanContents(LongPredicate)}. */
    void requireDigest(long ofLog, LongPredicate isTheLogsFault) {
        boolean excused = digest != ofLog && isTheLogsFault.test(ofLog - digest);
        requireThat(excused || digest == ofLog, "its postings, keys or rules are not those of the log");
        requireThat(looseEnds == 0, "a block's counts do not follow from the blocks before it");
        requireThat(excused || closedKeys == checkpoint.closedKeys(), "its count of closed keys is wrong");
        requireThat(codedTypes == checkpoint.typeCodesAssigned(), "it has a code for a type with no events");
    }

    private static List<LiveFileMetaData> tablesIn(Path folder, IndexOptions options) {
        try (var store = RocksStore.readOnly(folder, options)) {
            return store.call(RocksDB::getLiveFilesMetaData);
        }
    }

    private void scan(
            IndexStore store,
            List<TableProof> proofs,
            int threads,
            long mostPieces,
            @Nullable DerivedDraft derived,
            Runnable onProgress) {
        var cuts = new TreeSet<byte[]>(Arrays::compareUnsigned);
        cuts.add(new byte[0]);
        proofs.forEach(proof -> cuts.addAll(proof.cuts()));
        boolean proved = proofs.stream().allMatch(TableProof::holds);
        InOrder.<byte[], DerivedDraft.Piece, ContentCheck>run(
                        cuts,
                        threads,
                        mostPieces,
                        (from, pieces) ->
                                scanRange(store, from, cuts.higher(from), new LookUpCheck(store, proved), entries -> {
                                    if (derived != null) pieces.accept(derived.pieceOf(entries));
                                    onProgress.run();
                                }),
                        piece -> Objects.requireNonNull(derived).add(piece))
                .forEach(this::add);
    }

    private ContentCheck scanRange(
            IndexStore store,
            byte[] from,
            byte @Nullable [] to,
            LookUpCheck lookUps,
            Consumer<DerivedDraft.Gathered> afterStep) {
        var part = new ContentCheck(checkpoint, typeCodes);
        for (byte[] next = from; next != null; ) {
            var step = new DerivedDraft.Gathered();
            part.gathered = step;
            next = store.scan(next, IndexStore.Cache.SPARE, entries -> part.addSome(entries, to, lookUps))
                    .orElse(null);
            lookUps.finish();
            afterStep.accept(step);
        }
        part.gathered = null;
        return part;
    }

    /** Returns the key to go on from, if one is left before {@code to}. */
    private Optional<byte[]> addSome(IndexStore.Entries entries, byte @Nullable [] to, LookUpCheck lookUps)
            throws RocksDBException {
        long keyBytes = 0;
        for (;
                entries.key() instanceof byte[] key && (to == null || Arrays.compareUnsigned(key, to) < 0);
                entries.next()) {
            if (keyBytes >= KEY_BYTES_AT_ONCE) return Optional.of(key);
            // Tails are kept until the end of the step.
            keyBytes += key.length + add(key, entries, lookUps) / VALUE_BYTES_PER_KEY_BYTE;
        }
        return Optional.empty();
    }

    void writeSumsTo(Varints.Writer out) {
        out.add(digest).add(looseEnds).add(closedKeys).add(codedTypes);
    }

    void readSumsFrom(Varints.Reader in) {
        digest = in.next();
        looseEnds = in.next();
        closedKeys = in.next();
        codedTypes = in.next();
    }

    void add(ContentCheck part) {
        digest += part.digest;
        looseEnds += part.looseEnds;
        closedKeys += part.closedKeys;
        codedTypes += part.codedTypes;
    }

    /** Adds the entry that {@code entries} is at, and returns the size of its value. */
    long add(byte[] key, IndexStore.Entries entries, LookUpCheck lookUps) {
        // The rules are only ever found by seeking.
        if (ControlValues.isRulesKey(key)) return addRules(entries);
        byte[] value = entries.value();
        add(key, value);
        lookUps.add(key, value);
        return value.length;
    }

    private long addRules(IndexStore.Entries entries) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = entries.largeValue(arena);
            requireThat(value.byteSize() > 0, "it has an empty entry");
            digest += ControlValues.digestOfRules(value);
            return value.byteSize();
        }
    }

    private void add(byte[] key, byte[] value) {
        requireThat(key.length > 0 && value.length > 0, "it has an empty entry");
        if (key[0] == Name.BLOCK) addSealedBlock(key, PostingBlock.decode(value, true));
        else if (key[0] == Name.TAG || key[0] == Name.TYPE) addTail(key, PostingBlock.decode(value, false));
        else if (key[0] >= Name.TEXT_KEY && key[0] <= Name.TIMED_KEY) addKey(key, value);
        else if (TableRows.owns(key)) digest += TableRows.digestOfEntry(key, value);
        else requireThat(isReadByName(key), "it has an entry of an unknown kind");
    }

    private boolean isReadByName(byte[] key) {
        return (key[0] == Name.TYPE_CODE && key.length == 3)
                || Arrays.equals(key, TailCompactionMark.key())
                || Arrays.equals(key, IndexCheckpoint.key())
                || Arrays.equals(key, ContentDigest.key());
    }

    private void addSealedBlock(byte[] key, PostingBlock block) {
        int termAt = 1 + Integer.BYTES;
        requireThat(key.length > termAt + Long.BYTES && block.size() > 0, "a block is cut short");
        byte[] term = Arrays.copyOfRange(key, termAt, key.length - Long.BYTES);
        requireThat(
                ByteBuffer.wrap(key).getInt(1) == term.length
                        && ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) == block.through(),
                "a block lies under another's name");
        long name = ContentDigest.ofBytes(term);
        addPostings(name, block);
        looseEnds += block.digestOfEnd(name);
    }

    private void addTail(byte[] term, PostingBlock tail) {
        requireThat(tail.size() > 0, "a tail is empty");
        if (gathered != null) gathered.tails.add(Map.entry(term, tail));
        addPostings(ContentDigest.ofBytes(term), tail);
        if (term[0] != Name.TYPE) return;
        int code = typeCodes.find(term, 0, term.length, new Name(term).hash);
        requireThat(tail.typeCode(0) == code, "a type has the wrong code");
        if (code != TypeCodes.UNCODED) codedTypes++;
    }

    private void addPostings(long term, PostingBlock block) {
        for (int i = 0; i < block.size(); i++) {
            if (!isOfBegunBatch(block.position(i))) digest += block.digest(term, i);
        }
        looseEnds -= block.digestOfStart(term);
    }

    private void addKey(byte[] name, byte[] value) {
        if (gathered != null) gathered.keys.add(name);
        if (ControlValues.isClosedKey(value)) {
            digest += ContentDigest.ofClosedKey(name, value);
            closedKeys++;
            return;
        }
        var in = new Varints.Reader(value);
        long first = in.next();
        if (!isOfBegunBatch(first))
            digest += ContentDigest.ofKey(ContentDigest.ofBytes(name), first, first + in.next());
    }

    /** The digest covers whole batches, so these are left to a later check. */
    private boolean isOfBegunBatch(long position) {
        return position > checkpoint.head().position() && position <= checkpoint.through();
    }

    private static void requireThat(boolean holds, String otherwise) {
        if (!holds) throw new DamagedIndexException(otherwise);
    }
}
