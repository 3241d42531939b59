package io.kestrel.log.segment;

import static io.kestrel.model.Invariants.check;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Bytes;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the batches' chain leaves open about the entries from before the entry chain began. It has a row for the first entry of
 * each term, and for each that is no batch of that chain, so it grows with the elections and not with the events. Its digest is
 * the log's <i>anchor</i>. Immutable.
 *
 * <pre>
 * last:48 (index:8 term:8 kind:1 payloadBytes:4 payloadChecksum:4 content:16)*
 * </pre>
 */
public final class UnlinkedOutline {
    private static final int ROW_BYTES = 2 * Long.BYTES + 1 + 2 * Integer.BYTES + ChainHash.BYTES;

    /** The kind of a row that only begins a term. Its other fields are zero. */
    private static final byte CHAINED_BATCH = -1;

    private record Row(long index, long term, byte kind, int payloadBytes, int payloadChecksum, ChainHash content) {
        /** Whether it can be written over the other, and Raft can have learnt nothing wrong from that. */
        boolean replacesInPlace(Row other) {
            return index == other.index
                    && kind == other.kind
                    && payloadBytes == other.payloadBytes
                    && (kind != LogEntry.Kind.CONFIGURATION.ordinal() || content.equals(other.content));
        }
    }

    /** Takes the entries in order, from the first. */
    public static final class Builder {
        private final ByteArrayOutputStream rows = new ByteArrayOutputStream();
        private @Nullable Fingerprint last;

        public long nextIndex() {
            return last == null ? 1 : last.index() + 1;
        }

        /** @param payload null for a chained batch */
        public void add(RecordHeader header, byte @Nullable [] payload) {
            check(
                    header.index() == nextIndex() && header.link() == null,
                    "an outline takes unlinked entries, in order");
            long term = header.fingerprint().term();
            if (payload != null || last == null || last.term() != term) {
                var row = ByteBuffer.allocate(ROW_BYTES).putLong(header.index()).putLong(term);
                row.put(payload == null ? CHAINED_BATCH : (byte) header.kind().ordinal());
                if (payload != null)
                    ChainHash.of(payload, 0).writeTo(row.putInt(payload.length).putInt(header.payloadChecksum()));
                rows.writeBytes(row.array());
            }
            last = header.fingerprint();
        }

        public UnlinkedOutline build() {
            var out =
                    Objects.requireNonNull(last).writeTo(ByteBuffer.allocate(Fingerprint.UNLINKED_BYTES + rows.size()));
            return new UnlinkedOutline(out.put(rows.toByteArray()).array());
        }
    }

    private final byte[] bytes;
    private final Fingerprint last;

    private UnlinkedOutline(byte[] bytes) {
        this.bytes = bytes;
        last = Fingerprint.readFrom(ByteBuffer.wrap(bytes));
    }

    /** Null unless it has the shape of one. Only its digest can show that it is a log's. */
    public static @Nullable UnlinkedOutline parse(byte[] bytes) {
        int rowsBytes = bytes.length - Fingerprint.UNLINKED_BYTES;
        return rowsBytes > 0
                        && rowsBytes % ROW_BYTES == 0
                        && Fingerprint.parse(bytes, 0, Fingerprint.UNLINKED_BYTES) != null
                ? new UnlinkedOutline(bytes)
                : null;
    }

    /** The bytes themselves. They must not be changed. */
    public byte[] bytes() {
        return bytes;
    }

    public String digest() {
        return ChainHash.of(bytes, 0).toString();
    }

    public long lastIndex() {
        return last.index();
    }

    /** The first entry at which a log with this outline cannot be made into one with that, by repairs in place. */
    public OptionalLong firstBeyondRepairBy(UnlinkedOutline right) {
        List<Row> own = unchainedRows();
        List<Row> theirs = right.unchainedRows();
        for (int i = 0; i < Math.max(own.size(), theirs.size()); i++) {
            if (i >= own.size() || i >= theirs.size())
                return OptionalLong.of((i < own.size() ? own : theirs).get(i).index);
            if (!theirs.get(i).replacesInPlace(own.get(i)))
                return OptionalLong.of(Math.min(own.get(i).index, theirs.get(i).index));
        }
        return OptionalLong.empty();
    }

    /** Each run of entries that differs between the two begins at one of these. */
    public List<Long> differencesFrom(UnlinkedOutline other) {
        return Stream.concat(rows(), other.rows())
                .filter(row -> !row.equals(rowAtOrBefore(row.index)) || !row.equals(other.rowAtOrBefore(row.index)))
                .map(Row::index)
                .toList();
    }

    public boolean contradicts(LogRecord record) {
        return contradicts(record.header()) || contradictsThePayloadOf(record);
    }

    boolean contradicts(RecordHeader header) {
        if (header.index() > lastIndex() || header.link() != null)
            return header.index() <= lastIndex() || header.link() == null;
        Row row = rowAtOrBefore(header.index());
        if (row.term != header.fingerprint().term()) return true;
        if (row.index != header.index() || row.kind == CHAINED_BATCH) return !header.chained();
        return header.chained()
                || row.kind != header.kind().ordinal()
                || row.payloadChecksum != header.payloadChecksum();
    }

    /** For a record whose header it does not contradict. */
    boolean contradictsThePayloadOf(LogRecord record) {
        RecordHeader header = record.header();
        return header.link() == null
                && !header.chained()
                && !rowAtOrBefore(header.index()).content.equals(ChainHash.of(record.payload(), 0));
    }

    private List<Row> unchainedRows() {
        return rows().filter(row -> row.kind != CHAINED_BATCH).toList();
    }

    private Stream<Row> rows() {
        return IntStream.range(0, rowCount()).mapToObj(this::row);
    }

    private int rowCount() {
        return (bytes.length - Fingerprint.UNLINKED_BYTES) / ROW_BYTES;
    }

    private Row rowAtOrBefore(long index) {
        int low = 0;
        for (int high = rowCount() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (Bytes.getLong(bytes, offsetOf(middle)) <= index) low = middle;
            else high = middle - 1;
        }
        return row(low);
    }

    private Row row(int number) {
        var in = ByteBuffer.wrap(bytes).position(offsetOf(number));
        return new Row(in.getLong(), in.getLong(), in.get(), in.getInt(), in.getInt(), ChainHash.readFrom(in));
    }

    private static int offsetOf(int row) {
        return Fingerprint.UNLINKED_BYTES + row * ROW_BYTES;
    }
}
