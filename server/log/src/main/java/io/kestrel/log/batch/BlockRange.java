package io.kestrel.log.batch;

import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Consecutive events in the blocks that the log stores, for a reader that unpacks those by itself. */
public final class BlockRange extends PackedEvents {
    /** The first and the last may hold other events too. */
    private final List<StoredBlock> blocks;

    private final long after;
    private final long through;
    private final int sizeBytes;

    private BlockRange(List<StoredBlock> blocks, long after, long through) {
        this.blocks = blocks;
        this.after = after;
        this.through = through;
        long bytes = 0;
        for (StoredBlock block : blocks) bytes += StoredBlock.HEADER_BYTES + block.length();
        this.sizeBytes = Math.toIntExact(bytes);
    }

    /**
     * As much of {@code (after, through]} as it can, from the start. It ends before a batch that it is not given or that is of an
     * earlier format, and after the block that spends the budget. It keeps the batches' bytes in memory.
     *
     * @param budgetBytes counts plain bytes, since those are what the reader must hold, and {@code eventBytes} more for each event
     */
    public static BlockRange gather(
            LongFunction<@Nullable Batch> batchAt, long after, long through, long budgetBytes, int eventBytes) {
        List<StoredBlock> blocks = new ArrayList<>();
        long reached = after;
        long bytesLeft = budgetBytes;
        while (reached < through
                && bytesLeft > 0
                && batchAt.apply(reached + 1) instanceof Batch batch
                && !batch.storedBlocks().isEmpty()) {
            for (StoredBlock block : batch.storedBlocks()) {
                if (block.lastPosition() <= reached) continue;
                if (reached == through || bytesLeft <= 0) break;
                blocks.add(block);
                reached = Math.min(through, block.lastPosition());
                bytesLeft -= block.plainBytes() + (long) eventBytes * block.eventCount();
            }
        }
        return new BlockRange(blocks, after, reached);
    }

    /** The same events, holding no more memory than {@link #sizeBytes()}. */
    public BlockRange detached() {
        return new BlockRange(blocks.stream().map(BlockRange::copyOf).toList(), after, through);
    }

    private static StoredBlock copyOf(StoredBlock block) {
        int from = block.offset() - StoredBlock.HEADER_BYTES;
        return new StoredBlock(Arrays.copyOfRange(block.array(), from, block.offset() + block.length()), 0);
    }

    @Override
    public int size() {
        return (int) (through - after);
    }

    /** Each call unpacks a block. */
    @Override
    public StoredEvent get(int index) {
        long position = after + 1 + Objects.checkIndex(index, size());
        EventBlock block = subList(index, index + 1).blocks.getFirst().unpack();
        return block.event(position, block.appendEnd(position) == position);
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    /** An even share, since the events are compressed together. */
    @Override
    public int sizeBytes(int index) {
        return sizeBytes / size();
    }

    @Override
    public void copyTo(Sink sink) {
        for (StoredBlock block : blocks) {
            long first = Math.max(block.firstPosition(), after + 1);
            int count = (int) (Math.min(block.lastPosition(), through) - first + 1);
            int skipped = (int) (first - block.firstPosition());
            sink.block(
                    new Block(first, count, skipped, block.timestampMillis(), block.plainBytes()),
                    block.array(),
                    block.offset(),
                    block.length());
        }
    }

    @Override
    public BlockRange subList(int from, int to) {
        Objects.checkFromToIndex(from, to, size());
        List<StoredBlock> kept = blocks.stream()
                .filter(block ->
                        from < to && block.lastPosition() > after + from && block.firstPosition() <= after + to)
                .toList();
        return new BlockRange(kept, after + from, after + to);
    }
}
