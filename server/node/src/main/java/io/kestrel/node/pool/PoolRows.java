package io.kestrel.node.pool;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.ControlRecord.RowRemoved;
import io.kestrel.log.batch.ControlRecord.RowSet;
import io.kestrel.model.UnavailableException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How pools lie in the table of rows. A pool is the bytes of a {@code kestrel.v1.Pool}, in pages, since a row must be small.
 *
 * <pre>
 * 'p'                        1                             there once any pool has been set
 * 'p' 'd' name               stamp:16 bytes:4 places:4     the pool's header
 * 'p' 'g' stamp:16 page:1    part of its bytes
 * </pre>
 *
 * The stamp belongs to one change. That writes the new pages, then the header, and then removes the old pages, so the table holds a
 * whole pool after each record.
 */
public final class PoolRows {
    static final int STAMP_BYTES = 16;

    private static final int PAGE_BYTES = 64 << 10;
    private static final byte[] MARK = {'p'};

    /** @param places its tags and rows together */
    public record Header(String stamp, int bytes, int places) {
        int pages() {
            return Math.ceilDiv(bytes, PAGE_BYTES);
        }
    }

    private PoolRows() {}

    /** False only if no append in the log has picked anything. */
    public static boolean wereEverSet(IndexView view) {
        return valueOf(MARK, view) != null;
    }

    /** Null if there is no such pool. Like every row, it may be newer than the view. */
    public static @Nullable Header header(String name, IndexView view) {
        if (!(valueOf(headerKey(name), view) instanceof byte[] value)) return null;
        ByteBuffer numbers = ByteBuffer.wrap(value).position(STAMP_BYTES);
        return new Header(HexFormat.of().formatHex(value, 0, STAMP_BYTES), numbers.getInt(), numbers.getInt());
    }

    /** @throws UnavailableException if the pool has been changed since it had this header */
    static byte[] content(Header header, IndexView view) {
        byte[] content = new byte[header.bytes];
        for (int page = 0; page < header.pages(); page++) {
            if (!(valueOf(pageKey(header, page), view) instanceof byte[] part)) throw changed();
            System.arraycopy(part, 0, content, page * PAGE_BYTES, part.length);
        }
        return content;
    }

    static UnavailableException changed() {
        return new UnavailableException("the pool or one of its rules has just been changed", Duration.ZERO);
    }

    /** The records that make the change. */
    public static void write(PoolWrite change, @Nullable Header replaced, Consumer<ControlRecord> log) {
        if (change.header() instanceof Header header) {
            log.accept(new RowSet(MARK, new byte[] {1}));
            for (int page = 0; page < header.pages(); page++)
                log.accept(new RowSet(pageKey(header, page), change.content(page * PAGE_BYTES, PAGE_BYTES)));
            byte[] value = ByteBuffer.allocate(STAMP_BYTES + 2 * Integer.BYTES)
                    .put(HexFormat.of().parseHex(header.stamp))
                    .putInt(header.bytes)
                    .putInt(header.places)
                    .array();
            log.accept(new RowSet(headerKey(change.name()), value));
        } else if (replaced != null) {
            log.accept(new RowRemoved(headerKey(change.name())));
        }

        if (replaced == null || replaced.equals(change.header())) return;
        for (int page = 0; page < replaced.pages(); page++) log.accept(new RowRemoved(pageKey(replaced, page)));
    }

    private static byte[] headerKey(String name) {
        return ("pd" + name).getBytes(StandardCharsets.UTF_8);
    }

    private static byte[] pageKey(Header header, int page) {
        return ByteBuffer.allocate(STAMP_BYTES + 3)
                .put((byte) 'p')
                .put((byte) 'g')
                .put(HexFormat.of().parseHex(header.stamp))
                .put((byte) page)
                .array();
    }

    private static byte @Nullable [] valueOf(byte[] key, IndexView view) {
        List<Row> found = view.rows(key, Arrays.copyOf(key, key.length + 1), 1);
        return found.isEmpty() ? null : found.getFirst().value();
    }
}
