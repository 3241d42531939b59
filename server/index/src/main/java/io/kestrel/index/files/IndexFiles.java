package io.kestrel.index.files;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.TailCompactionMark;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.IndexStore.Cache;
import io.kestrel.index.rocks.OutdatedFiles;
import io.kestrel.model.RuleSet;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads what has been flushed. What the files say about a position never changes, and they only ever reach further. So
 * a reader needs no snapshot: it ignores what lies beyond the position it asked about.
 */
public final class IndexFiles {
    /** A term's tail, which has all its postings through {@code completeThrough}, and perhaps later ones. */
    public record Tail(Name term, PostingBlock block, long completeThrough, long checksum) {
        private Tail(Name term, PostingBlock block, long completeThrough) {
            this(term, block, completeThrough, block.checksum() + completeThrough);
        }

        private boolean isSound() {
            return checksum == block.checksum() + completeThrough;
        }
    }

    private static final byte[] ABSENT = {};

    private final IndexStore database;
    private final LongAdder reads;
    /** Null if this is that one. */
    private final @Nullable IndexFiles cachesOnly;

    /** Lets the questions of one read, and a crowd on one tag, share a look-up. Entries are immutable, so races are harmless. */
    private final @Nullable Tail[] recentTails;

    public final DecodedBlockCache decodedBlocks;

    public IndexFiles(IndexStore database, IndexOptions options) {
        this.database = database;
        this.recentTails = new Tail[Integer.highestOneBit(Math.clamp(options.memoryBytes() >> 15, 16, 8192))];
        this.decodedBlocks = new DecodedBlockCache(options.decodedBlockBytes());
        this.reads = new LongAdder();
        this.cachesOnly = new IndexFiles(this);
    }

    private IndexFiles(IndexFiles shared) {
        this.database = shared.database;
        this.recentTails = shared.recentTails;
        this.decodedBlocks = shared.decodedBlocks;
        this.reads = shared.reads;
        this.cachesOnly = null;
    }

    /** The same files, but a look-up that the caches cannot answer throws {@link OutOfTimeException}. */
    public IndexFiles cachesOnly() {
        return cachesOnly == null ? this : cachesOnly;
    }

    public boolean mayRead() {
        return cachesOnly != null;
    }

    /** From now on nothing is read. */
    public DamagedIndexException remember(DamagedIndexException damage) {
        return database.remember(damage);
    }

    private void beginRead() {
        if (cachesOnly == null) throw new OutOfTimeException();
        reads.increment();
    }

    /** A tail that reaches at least to where the layers' memory starts. */
    public Tail tail(Name term, Layers layers) {

        // Each term has two slots. The second is for long histories, which a stream of one-off terms must not push out.
        int slot = (int) term.hash & (recentTails.length - 2);
        for (int at = slot; at <= slot + 1; at++) {
            Tail known = recentTails[at];
            if (known != null
                    && known.term().sameAs(term)
                    && known.completeThrough() >= layers.memoryStart()
                    && known.isSound()) return known;
        }
        var tail = new Tail(term, readTail(term.bytes), layers.flushedThrough());
        boolean isLong = tail.block().after() > 0;
        // The two tags of an intersection may share these slots, and must not push each other out at every question.
        if (isLong
                && recentTails[slot + 1] instanceof Tail other
                && !other.term().sameAs(term)) recentTails[slot] = other;
        recentTails[isLong ? slot + 1 : slot] = tail;
        return tail;
    }

    /** How many tails, blocks and keys have been looked up. */
    public long reads() {
        return reads.sum();
    }

    public PostingBlock readTail(byte[] term) {
        beginRead();
        return database.get(term, value -> value == null ? PostingBlock.EMPTY : PostingBlock.decode(value, false));
    }

    /** @param kept whether it may hold on to its place until it is closed */
    public IndexStore.Seeker newSeeker(boolean kept) {
        return kept ? database.newSeeker() : database.oneOffSeeker();
    }

    /**
     * The sealed block that covers a position, which lies before a tail that was read before the seeker was made.
     *
     * @param last what this seeker found last. A step to a neighbour costs much less than a seek, which asks every run.
     */
    public PostingBlock sealedBlock(Name term, long position, IndexStore.Seeker seeker, @Nullable PostingBlock last) {
        beginRead();
        byte[] target = blockKey(term.bytes, position);
        if (last != null) {
            boolean forwards = position > last.through();
            long beyond = forwards ? position - last.through() - 1 : last.after() - position;
            if (beyond <= (last.through() - last.after()) / 2
                    && seeker.scanNeighbour(forwards, blocks -> blockAt(blocks.key(), target, blocks))
                            instanceof PostingBlock next
                    && next.covers(position)) return next;
        }
        return seeker.scan(target, blocks -> {
            PostingBlock block = blockAt(blocks.key(), target, blocks);
            if (block.covers(position)) return block;
            throw new DamagedIndexException("the block of postings at position " + position + " is missing");
        });
    }

    /** Empty unless the key is of the target's term. */
    private static PostingBlock blockAt(byte @Nullable [] key, byte[] target, IndexStore.Entries blocks) {
        int prefix = target.length - Long.BYTES;
        boolean sameTerm =
                key != null && key.length == target.length && Arrays.equals(key, 0, prefix, target, 0, prefix);
        return sameTerm ? PostingBlock.decode(blocks.value(), true) : PostingBlock.EMPTY;
    }

    /** The length comes first, so that one term's blocks lie together even if another's name begins with its own. */
    public static byte[] blockKey(byte[] term, long lastPosition) {
        return ByteBuffer.allocate(1 + Integer.BYTES + term.length + Long.BYTES)
                .put(Name.BLOCK)
                .putInt(term.length)
                .put(term)
                .putLong(lastPosition)
                .array();
    }

    public @Nullable KeyState lookUp(Name key) {
        beginRead();
        byte[] value = read(key.bytes);
        if (value.length == 0) return null;
        if (ControlValues.isClosedKey(value)) return ControlValues.decodeClosedKey(value);
        var in = new Varints.Reader(value);
        long first = in.next();
        return new KeyRange(first, first + in.next());
    }

    public static byte[] encode(KeyState state, Varints.Writer out) {
        return switch (state) {
            case KeyRange(long first, long last) ->
                out.add(first).add(last - first).take();
            case KeyState.Closed closed -> ControlValues.encode(closed.answer());
        };
    }

    public RuleSet rules() {
        return database.scan(ControlValues.rulesKey(), Cache.SPARE, found -> {
            RuleSet rules = RuleSet.EMPTY;
            for (; found.key() instanceof byte[] key && ControlValues.isRulesKey(key); found.next()) {
                try (Arena arena = Arena.ofConfined()) {
                    rules = ControlValues.decodeRules(rules, found.largeValue(arena));
                }
            }
            return rules;
        });
    }

    /** Whether an earlier release has stored them so that a merge would put them into a block of tags. */
    public boolean rulesNeedStoringAgain() {
        return database.scan(ControlValues.rulesKey(), Cache.SPARE, OutdatedFiles::beginWithLargeRules);
    }

    /** 0 if the rules have always been one value. */
    public int partsOfRules() {
        return database.scan(ControlValues.keyOfRulesPart(0), Cache.SPARE, found -> {
            int parts = 0;
            for (; found.key() instanceof byte[] key && ControlValues.isRulesKey(key); found.next()) parts++;
            return parts;
        });
    }

    /** The names of the next few tags and types. */
    public List<byte[]> termsFrom(byte[] first, int limit) {
        return database.scan(first, Cache.SPARE, terms -> {
            List<byte[]> names = new ArrayList<>();
            for (; names.size() < limit && terms.key() instanceof byte[] name && name[0] <= Name.TYPE; terms.next())
                names.add(name);
            return names;
        });
    }

    public List<byte[]> keysStartingWith(Name prefix, int limit) {
        beginRead();
        return database.scan(prefix.bytes, Cache.FILL, keys -> {
            List<byte[]> names = new ArrayList<>();
            for (; names.size() < limit && keys.key() instanceof byte[] name && prefix.isStartOf(name); keys.next())
                names.add(name);
            return names;
        });
    }

    /** Shows stored tails in order until the visitor says no. Returns the next term, or no bytes if there is none. */
    public byte[] scanTails(byte[] first, BiPredicate<byte[], byte[]> visitor) {
        return database.scan(first, Cache.SPARE, terms -> {
            for (boolean wanted = true; terms.key() instanceof byte[] name && name[0] <= Name.TYPE; terms.next()) {
                if (!wanted) return name;
                wanted = visitor.test(name, terms.value());
            }
            return ABSENT;
        });
    }

    /** Shows the first entries in {@code [from, before)}, and returns the key before which it has shown all. */
    public byte[] readRange(
            byte[] from, byte[] before, int mostEntries, long mostBytes, BiConsumer<byte[], byte[]> visitor) {
        if (!mayRead()) throw new OutOfTimeException();
        return database.scan(from, Cache.FILL, found -> {
            long bytes = 0;
            for (int shown = 0;
                    found.key() instanceof byte[] key && Arrays.compareUnsigned(key, before) < 0;
                    found.next()) {
                if (shown++ == mostEntries || bytes >= mostBytes) return key;
                byte[] value = found.value();
                bytes += key.length + value.length;
                visitor.accept(key, value);
            }
            return before;
        });
    }

    public @Nullable TailCompactionMark sweepMark() {
        byte[] value = read(TailCompactionMark.key());
        return value.length == 0 ? null : TailCompactionMark.decode(value);
    }

    public @Nullable IndexCheckpoint checkpoint() {
        byte[] value = read(IndexCheckpoint.key());
        return value.length == 0 ? null : IndexCheckpoint.decode(value);
    }

    /** Empty if the key is absent: no stored value is. */
    public byte[] read(byte[] key) {
        return database.get(key, value -> value == null ? ABSENT : value);
    }

    public TypeCodes typeCodes(int assigned) {
        try {
            return typeCodes(assigned, this::read);
        } catch (DamagedIndexException damage) {
            throw database.remember(damage);
        }
    }

    /** @param stored gives a key's value, or no bytes */
    public static TypeCodes typeCodes(int assigned, UnaryOperator<byte[]> stored) {
        var codes = new TypeCodes();
        for (int code = 1; code <= assigned; code++) {
            byte[] name = stored.apply(typeCodeKey(code));
            if (name.length == 0 || codes.assign(name, 0, name.length, new Name(name).hash) != code)
                throw new DamagedIndexException("the name of event type " + code + " is missing");
        }
        return codes;
    }

    public static byte[] typeCodeKey(int code) {
        return new byte[] {Name.TYPE_CODE, (byte) (code >> 8), (byte) code};
    }
}
