package io.kestrel.node.consumer;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.index.encoding.Varints;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.node.delay.StoredDelay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The value of the row that has a page of a consumer's open messages. Its bytes are part of the log's format. Each message is these varints:
 *
 * <pre>
 * offset  (failures * 2 + held)                                       no delay
 * offset + 256  (failures * 2 + held)  written  left                  a {@link StoredDelay} of entry format 5
 * offset + 512  (failures * 2 + held)  written  left  due             one of entry format 6
 * </pre>
 */
public final class PageRow {
    private static final int HAS_DELAY = StateChanges.PAGE_POSITIONS;
    private static final int HAS_MEASURED_DELAY = 2 * StateChanges.PAGE_POSITIONS;
    private static final int MOST_ROWS_SEARCHED = 200;

    /** @param offset from the page's start */
    record Message(
            int offset,
            int failures,
            boolean held,
            @Nullable StoredDelay delay) {
        Message portable() {
            return delay == null ? this : new Message(offset, failures, held, delay.portable());
        }
    }

    private PageRow() {}

    /** Whether a page has a delay. Also true if that would take long to find out. It may read the disk. */
    public static boolean mayBeIn(IndexView view) {
        int left = MOST_ROWS_SEARCHED;
        for (StoredConsumer consumer = ConsumerRows.after("", view);
                consumer != null;
                consumer = ConsumerRows.after(consumer.definition().name(), view)) {
            List<Row> pages = new ConsumerRows(consumer.id()).firstPages(view, left);
            left -= 1 + pages.size();
            if (left <= 0) return true;
            if (pages.stream()
                    .flatMap(page -> decode(page.value()).stream())
                    .anyMatch(message -> message.delay != null)) return true;
        }
        return false;
    }

    /** What any row says in another log that has the same events. */
    public static ControlRecord portable(ControlRecord.RowSet row) {
        if (!ConsumerRows.isPage(row.key())) return row;
        return new ControlRecord.RowSet(
                row.key(),
                encode(decode(row.value()).stream().map(Message::portable).toList()));
    }

    static byte[] encode(List<Message> messages) {
        var out = new Varints.Writer();
        for (Message message : messages) {
            StoredDelay delay = message.delay;
            int flag = delay == null ? 0 : delay.dueMillis() == 0 ? HAS_DELAY : HAS_MEASURED_DELAY;
            out.add((long) message.offset + flag).add(2L * message.failures + (message.held ? 1 : 0));
            if (delay == null) continue;
            out.add(delay.writtenMillis()).add(delay.leftMillis());
            if (flag == HAS_MEASURED_DELAY) out.add(delay.dueMillis());
        }
        return out.take();
    }

    static List<Message> decode(byte[] value) {
        List<Message> messages = new ArrayList<>();
        for (var in = new Varints.Reader(value); in.hasNext(); ) {
            long offset = in.next();
            long state = in.next();
            StoredDelay delay = offset < HAS_DELAY
                    ? null
                    : new StoredDelay(in.next(), in.next(), offset < HAS_MEASURED_DELAY ? 0 : in.next());
            messages.add(new Message(
                    (int) (offset % StateChanges.PAGE_POSITIONS), (int) (state / 2), state % 2 == 1, delay));
        }
        return messages;
    }
}
