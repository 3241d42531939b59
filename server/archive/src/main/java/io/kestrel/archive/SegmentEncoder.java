package io.kestrel.archive;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.segment.LogRecord;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongFunction;

/** Lays entries out as a segment file. Every voter makes the very same bytes of them. It must be read once, in order. */
final class SegmentEncoder implements ByteSource {
    private final ArchivedSegment segment;
    private final LongFunction<LogEntry> entries;
    private final Deque<ByteBuffer> unread = new ArrayDeque<>();
    private Fingerprint reached;
    private long encodedBytes;

    SegmentEncoder(ArchivedSegment segment, LongFunction<LogEntry> entries) {
        this.segment = segment;
        this.entries = entries;
        reached = segment.before();
    }

    @Override
    public byte[] read(long offset, int length) {
        byte[] bytes = new byte[length];
        for (int filled = 0; filled < length; ) {
            if (unread.isEmpty()) encodeNext();
            ByteBuffer next = unread.getFirst();
            int count = Math.min(length - filled, next.remaining());
            next.get(bytes, filled, count);
            filled += count;
            if (!next.hasRemaining()) unread.removeFirst();
        }
        return bytes;
    }

    private void encodeNext() {
        LogEntry entry = entries.apply(reached.index() + 1);
        // The log has checked only a checksum, and what enters the archive may be all that is left one day.
        if (entry.kind() == LogEntry.Kind.BATCH) Batch.parse(entry.payload());
        LogRecord record = LogRecord.following(reached, entry, reached.index());
        unread.add(ByteBuffer.wrap(record.header().encode(encodedBytes)));
        unread.add(ByteBuffer.wrap(record.payload()));
        encodedBytes += record.header().recordBytes();
        reached = record.header().fingerprint();
        boolean isLast = reached.index() >= segment.last().index() || encodedBytes >= segment.bytes();
        if (isLast && !(reached.equals(segment.last()) && encodedBytes == segment.bytes())) {
            throw new ArchiveException(
                    "The entries after position %d do not lead to where they should. Run 'kestrel verify'."
                            .formatted(segment.before().chain().position()));
        }
    }
}
