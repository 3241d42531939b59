package io.kestrel.log.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The body from format 4 on: {@link StoredBlock}s of events, and then one of no events, which holds the {@link PrivateSection}. The hash
 * covers the rest of the header and the plain content of the blocks, so it does not depend on how they are cut or compressed.
 *
 * <p>A block is unpacked when it is first wanted. Threads that race for one each unpack it, which does no harm.
 */
final class BlockBody implements BatchBody {
    /** A larger batch keeps only the block that was last used, so that it is never in memory twice. */
    private static final int MOST_KEPT_BYTES = 1 << 20;
    /** Batches are fetched and checked by their stored size, so checking one keeps no more than this multiple of that. */
    private static final long MOST_KEPT_RATIO = 8;
    /** The objects that stand for a block, stored and unpacked. */
    private static final int BLOCK_OVERHEAD_BYTES = 128;

    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private int touched;

    private final byte[] bytes;
    private final List<StoredBlock> blocks = new ArrayList<>();
    private final StoredBlock privateBlock;
    private final int plainBytes;
    private final int heapBytes;
    /** Whether {@link #heapBytes} counts all of the plain events. */
    private final boolean keepsACopy;

    private final @Nullable EventBlock[] unpacked;
    private volatile @Nullable ByteRange privateSection;
    private volatile boolean staysPacked;

    BlockBody(byte[] bytes, long firstPosition, int eventCount, long timestampMillis) {
        this.bytes = bytes;
        long plain = 0;
        int largest = 0;
        StoredBlock block = blockStarting(Batch.HEADER_BYTES, firstPosition, timestampMillis);
        while (block.eventCount() > 0) {
            blocks.add(block);
            plain += block.plainBytes();
            if (block.isCompressed()) largest = Math.max(largest, block.plainBytes());
            block = blockStarting(block.offset() + block.length(), block.lastPosition() + 1, timestampMillis);
        }
        privateBlock = block;
        if (block.offset() + block.length() != bytes.length)
            throw new MalformedBatchException("bytes follow the last block");
        if (block.firstPosition() != firstPosition + eventCount)
            throw new MalformedBatchException("its blocks do not hold " + eventCount + " events");
        if (eventCount == 0 && block.plainBytes() <= 1) throw new MalformedBatchException("it holds nothing");
        if (plain + block.plainBytes() > Batch.MOST_PLAIN_BYTES) throw new MalformedBatchException("it is too large");
        boolean keepsAll = plain <= MOST_KEPT_BYTES;
        unpacked = new EventBlock[keepsAll ? blocks.size() : 1];
        plainBytes = Batch.HEADER_BYTES + (int) plain + block.plainBytes();
        keepsACopy = keepsAll && largest > 0;
        heapBytes = bytes.length
                + (keepsACopy ? (int) plain : largest)
                + (block.isCompressed() ? block.plainBytes() : 0)
                + (blocks.size() + 1) * BLOCK_OVERHEAD_BYTES
                + eventCount * EventBlock.ROW * Integer.BYTES;
    }

    /** Keeps what the blocks were packed from, to spare unpacking them. */
    BlockBody madeFrom(List<BlockPacker> parts) {
        int number = 0;
        for (BlockPacker part : parts.subList(0, parts.size() - 1)) {
            for (int from = 0; from < part.plain.length; number++) {
                StoredBlock block = blocks.get(number);
                var plain = new ByteRange(part.plain, from, from + block.plainBytes());
                if (keepsACopy)
                    unpacked[number] =
                            new EventBlock(plain, block.firstPosition(), block.eventCount(), block.timestampMillis());
                from = plain.to();
            }
        }
        if (privateBlock.isCompressed()) privateSection = ByteRange.of(parts.getLast().plain);
        return this;
    }

    private StoredBlock blockStarting(int at, long firstPosition, long timestampMillis) {
        if (!StoredBlock.fits(bytes, at)) throw new MalformedBatchException("a block is cut off");
        var block = new StoredBlock(bytes, at);
        if (block.firstPosition() != firstPosition || block.timestampMillis() != timestampMillis)
            throw new MalformedBatchException("a block is out of place");
        return block;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    @Override
    public int plainBytes() {
        return plainBytes;
    }

    @Override
    public int heapBytes() {
        return heapBytes;
    }

    void stayPacked() {
        staysPacked = true;
        Arrays.fill(unpacked, null);
        privateSection = null;
    }

    /** It also verifies the blocks' checksums, which are all that the hash and the layout leave open. */
    @Override
    public ChainHash computeHash() {
        boolean keeps = plainBytes <= MOST_KEPT_RATIO * bytes.length;
        var hasher = new ChainHash.Hasher().add(bytes, ChainHash.BYTES, Batch.HEADER_BYTES);
        for (int number = 0; number < blocks.size(); number++) {
            requireChecksum(blocks.get(number));
            hasher.add((keeps ? block(number) : blocks.get(number).unpack()).plain());
        }
        requireChecksum(privateBlock);
        return hasher.add(keeps ? privateSection() : privateBlock.plain()).finish();
    }

    private static void requireChecksum(StoredBlock block) {
        if (!block.hasItsChecksum()) throw new MalformedBatchException("a block's checksum does not match");
    }

    @Override
    public EventBlock blockAt(long position) {
        return block(numberOfBlockAt(position));
    }

    @Override
    public List<StoredBlock> storedBlocks() {
        return Collections.unmodifiableList(blocks);
    }

    @Override
    public void locate(StoredUnit.Locations locations) {
        for (StoredBlock block : blocks) {
            int at = block.offset() - StoredBlock.HEADER_BYTES;
            locations.add(block.firstPosition(), block.eventCount(), at, StoredUnit.checksum(bytes, at));
        }
    }

    @Override
    public long scan(Batch.Visitor visitor, long after, BooleanSupplier goOn) {
        var keys = new PrivateSection.Keys(privateFields(), Batch.firstPositionIn(bytes));
        long position = after;
        for (int number = numberOfBlockAt(after + 1); number < blocks.size(); number++) {
            EventBlock block = block(number);
            touched = block.touchNames();
            var in = new FieldReader(block.array());
            for (long last = block.lastPosition(); position < last; ) {
                keys.visitAt(++position, visitor);
                block.scan(position, in, visitor);
                if (!goOn.getAsBoolean()) return position;
            }
        }
        return position;
    }

    @Override
    public void forEachPart(AppendPart part, AppendPart.Visitor visitor) {
        new PrivateSection.Keys(privateFields(), Batch.firstPositionIn(bytes)).visitAll(part, visitor);
    }

    @Override
    public void forEachControlRecord(Consumer<ControlRecord> action) {
        ControlCodec.forEach(PrivateSection.controlRecords(privateFields()), action);
    }

    private int numberOfBlockAt(long position) {
        int low = 0;
        int high = blocks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (blocks.get(middle).firstPosition() <= position) low = middle;
            else high = middle - 1;
        }
        return low;
    }

    private EventBlock block(int number) {
        StoredBlock stored = blocks.get(number);
        int slot = number % unpacked.length;
        if (unpacked[slot] instanceof EventBlock kept && kept.firstPosition() == stored.firstPosition()) return kept;
        EventBlock block = stored.unpack();
        if (!staysPacked) unpacked[slot] = block;
        return block;
    }

    byte[] salt() {
        ByteRange section = privateSection();
        return Arrays.copyOfRange(
                section.array(), section.from(), section.from() + (isSalted() ? PrivateSection.SALT_BYTES : 0));
    }

    private boolean isSalted() {
        return EntryFormat.ofBatch(bytes) >= EntryFormat.SALTED_BATCHES;
    }

    private ByteRange privateFields() {
        return isSalted() ? PrivateSection.afterSalt(privateSection()) : privateSection();
    }

    private ByteRange privateSection() {
        if (privateSection instanceof ByteRange kept) return kept;
        ByteRange section = privateBlock.plain();
        if (!staysPacked) privateSection = section;
        return section;
    }
}
