package io.kestrel.lab.bench.consumers;

import io.kestrel.client.ConsumerWorker;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One call of a worker's handler. Workers note these in mapped files, so that a killed one loses none.
 *
 * @param fan a hash of its tag
 * @param atNanos by the machine's monotonic clock
 */
record Handling(long position, long events, long fan, long appendedMillis, long atMillis, long atNanos) {
    static final int BYTES = 6 * Long.BYTES;

    /** The position goes last, since it says that the note is whole. */
    void writeTo(ByteBuffer file, int at) {
        file.slice(at + Long.BYTES, BYTES - Long.BYTES)
                .putLong(events)
                .putLong(fan)
                .putLong(appendedMillis)
                .putLong(atMillis)
                .putLong(atNanos);
        VarHandle.storeStoreFence();
        file.putLong(at, position);
    }

    /** Each of a killed worker's threads may have left a gap. */
    static List<Handling> allIn(Path file) throws IOException {
        List<Handling> all = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer in = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
            for (int gaps = 0; gaps <= ConsumerWorker.DEFAULT_CONCURRENCY && in.remaining() >= BYTES; ) {
                var note = new Handling(
                        in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
                if (note.position == 0) gaps++;
                else all.add(note);
            }
        }
        return all;
    }
}
