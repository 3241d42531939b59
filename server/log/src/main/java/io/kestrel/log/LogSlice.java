package io.kestrel.log;

import io.kestrel.log.batch.Batch;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Some events of a few batches, read in place. It keeps the batches in memory, so what is kept for long is an {@link EventPack}. */
public final class LogSlice extends PackedEvents {
    private final List<Batch> batches;
    private final long[] positions;
    private final int sizeBytes;

    /** Both are in the log's order, and must not be changed afterwards. */
    public LogSlice(List<Batch> batches, long[] positions) {
        this.batches = batches;
        this.positions = positions;
        long bytes = 0;
        int at = 0;
        for (long position : positions) {
            while (batches.get(at).lastPosition() < position) at++;
            bytes += lengthOf(batches.get(at), position);
        }
        this.sizeBytes = Math.clamp(bytes, 0, Integer.MAX_VALUE);
    }

    @Override
    public int size() {
        return positions.length;
    }

    @Override
    public StoredEvent get(int index) {
        return batchAt(positions[index]).event(positions[index]);
    }

    @Override
    public int sizeBytes() {
        return sizeBytes;
    }

    @Override
    public int sizeBytes(int index) {
        return lengthOf(batchAt(positions[index]), positions[index]);
    }

    @Override
    public void forEachField(Fields fields) {
        int next = 0;
        for (int at = 0; next < positions.length; at++) {
            Batch batch = batches.get(at);
            long last = batch.lastPosition();
            if (last < positions[next]) continue;
            for (; next < positions.length && positions[next] <= last; next++)
                batch.blockAt(positions[next]).visit(positions[next], fields);
        }
    }

    @Override
    public LogSlice subList(int from, int to) {
        Objects.checkFromToIndex(from, to, positions.length);
        return new LogSlice(batches, Arrays.copyOfRange(positions, from, to));
    }

    private Batch batchAt(long position) {
        int at = 0;
        while (batches.get(at).lastPosition() < position) at++;
        return batches.get(at);
    }

    private static int lengthOf(Batch batch, long position) {
        return Long.BYTES + batch.blockAt(position).length(position);
    }
}
