package io.kestrel.log;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EventBlock;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some events of a few batches, read in place. It keeps the batches in memory, so what is kept for long is an {@link EventPack}. */
public final class LogSlice extends PackedEvents {
    private final List<Batch> batches;
    private final long[] positions;

    /** The match after the last of them, if the batches have one. */
    private final long nextMatch;

    private final int sizeBytes;

    /** Both are in the log's order, and must not be changed afterwards. No later event of the batches matches the reader's query. */
    public LogSlice(List<Batch> batches, long[] positions) {
        this(batches, positions, Long.MAX_VALUE);
    }

    private LogSlice(List<Batch> batches, long[] positions, long nextMatch) {
        this.nextMatch = nextMatch;
        this.batches = batches;
        this.positions = positions;
        long bytes = 0;
        var walk = new Walk(batches);
        for (long position : positions) bytes += lengthOf(walk.blockAt(position), position);
        this.sizeBytes = Math.clamp(bytes, 0, Integer.MAX_VALUE);
    }

    @Override
    public int size() {
        return positions.length;
    }

    @Override
    public StoredEvent get(int index) {
        EventBlock block = batchAt(positions[index]).blockAt(positions[index]);
        return block.event(positions[index], isLastOfAppend(block, index));
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    @Override
    public int sizeBytes(int index) {
        return lengthOf(batchAt(positions[index]).blockAt(positions[index]), positions[index]);
    }

    @Override
    public void copyTo(Sink sink) {
        String writer = "";
        var walk = new Walk(batches);
        for (int index = 0; index < positions.length; index++) {
            long position = positions[index];
            EventBlock block = walk.blockAt(position);
            writer = block.writer(position, writer);
            sink.event(
                    position,
                    block.timestampMillis(position),
                    isLastOfAppend(block, index),
                    writer,
                    block.array(),
                    block.offset(position),
                    block.length(position));
        }
    }

    @Override
    public LogSlice subList(int from, int to) {
        Objects.checkFromToIndex(from, to, positions.length);
        return new LogSlice(batches, Arrays.copyOfRange(positions, from, to), matchAt(to));
    }

    private boolean isLastOfAppend(EventBlock block, int index) {
        return matchAt(index + 1) > block.appendEnd(positions[index]);
    }

    private long matchAt(int index) {
        return index < positions.length ? positions[index] : nextMatch;
    }

    private Batch batchAt(long position) {
        int at = 0;
        while (batches.get(at).lastPosition() < position) at++;
        return batches.get(at);
    }

    private static int lengthOf(EventBlock block, long position) {
        return Long.BYTES + block.writerLength(position) + block.length(position);
    }

    /** Finds the blocks of rising positions. */
    private static final class Walk {
        private final List<Batch> batches;
        private int at;
        private @Nullable EventBlock block;

        Walk(List<Batch> batches) {
            this.batches = batches;
        }

        EventBlock blockAt(long position) {
            if (block != null && block.holds(position)) return block;
            while (batches.get(at).lastPosition() < position) at++;
            block = batches.get(at).blockAt(position);
            return block;
        }
    }
}
