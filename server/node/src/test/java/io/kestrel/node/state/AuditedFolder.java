package io.kestrel.node.state;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A log and its index, which take an audit several steps each. */
public final class AuditedFolder implements AutoCloseable {
    public static final int SEATS = 4_000;

    private static final IndexOptions OPTIONS =
            IndexOptions.TINY.withMemoryBytes(64 << 20).withFlushAge(Duration.ofHours(1));
    private static final int SEATS_PER_BATCH = 500;

    public final SegmentLog log;
    public final Path index;
    private final String show;

    public AuditedFolder(Path folder, String show) {
        this.show = show;
        log = SegmentLog.open(folder.resolve("log"), LogOptions.defaults());
        index = folder.resolve("index");
        try (EventIndex open = openIndex()) {
            while (log.head().position() < SEATS) sell(open);
        }
    }

    public EventIndex openIndex() {
        return EventIndex.open(index, OPTIONS, () -> Long.MAX_VALUE);
    }

    public void sell(EventIndex open) {
        long first = log.head().position();
        List<Event> sales = IntStream.range(0, SEATS_PER_BATCH)
                .mapToObj(n -> Event.of("Sold", show, seat(first + n)))
                .toList();
        Batch batch = Batch.seal(log.head(), 1, 1, List.of(EncodedAppend.of("key" + first, sales)));
        log.append(List.of(new LogEntry(log.lastIndex() + 1, 1, LogEntry.Kind.BATCH, batch.bytes())));
        open.add(batch);
    }

    public static String seat(long number) {
        return "seat:%05d-%s".formatted(number, "x".repeat(200));
    }

    /** From the closed index, under right checksums. The node then takes it for a checked one. */
    public void lose(byte[]... keys) {
        try (var store = new RocksStore(index, OPTIONS)) {
            store.call(rocks -> {
                for (byte[] key : keys) rocks.delete(key);
                rocks.compactRange();
                return true;
            });
        }
        FileRecord.ofAllIn(index);
        CheckedMark.putIn(index);
    }

    @Override
    public void close() {
        log.close();
    }
}
