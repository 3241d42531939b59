package io.kestrel.node.heal;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.LargeCopies;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Asks for entries from a replica whose log holds {@code anchor}. The answer is a list of them, perhaps empty. */
record EntryRequest(long firstIndex, long lastIndex, Fingerprint anchor) {
    private static final int ANCHOR_AT = 2 * Long.BYTES;
    private static final int ENTRY_HEADER_BYTES = Long.BYTES + 1 + Integer.BYTES;
    private static final List<LogEntry.Kind> KINDS = List.of(LogEntry.Kind.values());

    byte[] encode() {
        return anchor.writeTo(ByteBuffer.allocate(ANCHOR_AT + anchor.bytes())
                        .putLong(firstIndex)
                        .putLong(lastIndex))
                .array();
    }

    static EntryRequest decode(byte[] bytes) {
        require(Fingerprint.parse(bytes, ANCHOR_AT, bytes.length) != null);
        var in = ByteBuffer.wrap(bytes);
        return new EntryRequest(in.getLong(), in.getLong(), Fingerprint.readFrom(in));
    }

    static byte[] encodeAnswer(List<LogEntry> entries) {
        var out = ByteBuffer.allocate(entries.stream()
                .mapToInt(entry -> ENTRY_HEADER_BYTES + entry.payload().length)
                .sum());
        for (LogEntry entry : entries) {
            out.putLong(entry.term())
                    .put((byte) entry.kind().ordinal())
                    .putInt(entry.payload().length)
                    .put(entry.payload());
        }
        return out.array();
    }

    List<LogEntry> decodeAnswer(byte[] bytes) {
        return decodeAnswer(ByteBuffer.wrap(bytes));
    }

    List<LogEntry> decodeAnswer(ByteBuffer in) {
        List<LogEntry> entries = new ArrayList<>();
        while (in.hasRemaining()) {
            require(in.remaining() >= ENTRY_HEADER_BYTES);
            long term = in.getLong();
            int kind = in.get();
            int length = in.getInt();
            require(kind >= 0 && kind < KINDS.size() && length >= 0 && length <= in.remaining());
            byte[] payload = LargeCopies.allocate(length);
            in.get(payload);
            entries.add(new LogEntry(firstIndex + entries.size(), term, KINDS.get(kind), payload));
        }
        return entries;
    }

    private static void require(boolean wellFormed) {
        if (!wellFormed) throw new IllegalArgumentException("a malformed repair message");
    }
}
