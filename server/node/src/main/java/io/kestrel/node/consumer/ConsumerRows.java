package io.kestrel.node.consumer;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.index.encoding.Varints;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes one consumer's rows of the index's table. Their bytes are part of the log's format.
 *
 * <pre>
 * c d name              id:8 kestrel.v1.Consumer
 * c s id:8 h            {@link ConsumerProgress}
 * c s id:8 k tag        the position from which this order key is deferred
 * c s id:8 o start:8    (offset (failures * 2 + held))*, for the open messages of a page
 * c s id:8 p position:8 last:8 attempts:8 error
 * c t id:8              1, while a deleted consumer's rows are being removed
 * </pre>
 */
record ConsumerRows(long id) {
    private static final int ROWS_AT_ONCE = 1000;
    private static final byte[] DEFINITIONS = {'c', 'd'};
    private static final byte[] STATES = {'c', 's'};
    private static final byte[] DELETED = {'c', 't'};

    static List<StoredConsumer> all(IndexView view) {
        List<StoredConsumer> all = new ArrayList<>();
        forEach(view, DEFINITIONS, DEFINITIONS, row -> all.add(consumerIn(row)));
        return all;
    }

    static Optional<StoredConsumer> named(String name, IndexView view) {
        return Optional.ofNullable(get(view, definitionKey(name))).map(ConsumerRows::consumerIn);
    }

    static ControlRecord define(StoredConsumer consumer) {
        byte[] value = new Encoder()
                .number(consumer.id())
                .bytes(StoredConsumer.encode(consumer.definition()))
                .toBytes();
        return new ControlRecord.RowSet(definitionKey(consumer.definition().name()), value);
    }

    static List<ControlRecord> delete(StoredConsumer consumer) {
        return List.of(
                new ControlRecord.RowRemoved(definitionKey(consumer.definition().name())),
                new ControlRecord.RowSet(join(DELETED, bytesOf(consumer.id())), new byte[] {1}));
    }

    /** Removes some rows of a deleted consumer, which may have any number. Empty if none is left. */
    static List<ControlRecord> sweep(IndexView view) {
        List<Row> deleted = view.rows(DELETED, endOf(DELETED), 1);
        if (deleted.isEmpty()) return List.of();
        byte[] prefix = join(STATES, rest(deleted.getFirst(), DELETED));
        List<Row> left = view.rows(prefix, endOf(prefix), ROWS_AT_ONCE);
        return (left.isEmpty() ? deleted : left)
                .stream()
                        .<ControlRecord>map(row -> new ControlRecord.RowRemoved(row.key()))
                        .toList();
    }

    /** Null if the consumer has been deleted meanwhile. */
    @Nullable
    ConsumerProgress progress(IndexView view) {
        if (!(get(view, part('h')) instanceof Row row)) return null;
        var in = new Decoder(row.value());
        return new ConsumerProgress(in.number(), in.number(), in.number(), in.number(), in.number(), in.number());
    }

    /** Of those beyond a position, in order. */
    List<StateChanges.Entry> open(IndexView view, long after) {
        List<StateChanges.Entry> entries = new ArrayList<>();
        byte[] pages = part('o');
        forEach(view, pages, join(pages, bytesOf(after - after % StateChanges.PAGE_POSITIONS)), row -> {
            long start = numberIn(rest(row, pages));
            for (var in = new Varints.Reader(row.value()); in.hasNext(); ) {
                long position = start + in.next();
                long state = in.next();
                entries.add(new StateChanges.Entry(position, (int) (state / 2), state % 2 == 1));
            }
        });
        return entries;
    }

    Map<String, Long> deferred(IndexView view) {
        Map<String, Long> from = new LinkedHashMap<>();
        byte[] keys = part('k');
        forEach(
                view,
                keys,
                keys,
                row -> from.put(new String(rest(row, keys), StandardCharsets.UTF_8), numberIn(row.value())));
        return from;
    }

    /** The first ones in {@code (after, through]}. Only an empty list shows the end. */
    List<ParkedMessage> parked(IndexView view, long after, long through, int limit) {
        if (after >= through) return List.of();
        byte[] all = part('p');
        return view.rows(join(all, bytesOf(after + 1)), successor(join(all, bytesOf(through))), limit).stream()
                .map(row -> {
                    var in = new Decoder(row.value());
                    return new ParkedMessage(
                            Position.of(numberIn(rest(row, all))),
                            Position.of(in.number()),
                            (int) in.number(),
                            in.text());
                })
                .toList();
    }

    StateChanges writer(Consumer<ControlRecord> out) {
        return new StateChanges() {
            @Override
            public void progress(ConsumerProgress now) {
                var value = new Encoder()
                        .number(now.frontier())
                        .number(now.settledThrough())
                        .number(now.unsettledEvents())
                        .number(now.parked())
                        .number(now.replayAfter())
                        .number(now.replayThrough());
                write(part('h'), value.toBytes());
            }

            @Override
            public void page(long start, List<StateChanges.Entry> open) {
                var value = new Varints.Writer();
                for (StateChanges.Entry entry : open)
                    value.add(entry.position() - start).add(2L * entry.failures() + (entry.held() ? 1 : 0));
                write(join(part('o'), bytesOf(start)), open.isEmpty() ? null : value.take());
            }

            @Override
            public void deferred(String key, long position) {
                write(join(part('k'), key.getBytes(StandardCharsets.UTF_8)), position == 0 ? null : bytesOf(position));
            }

            @Override
            public void parked(long position, @Nullable ParkedMessage message) {
                write(
                        join(part('p'), bytesOf(position)),
                        message == null
                                ? null
                                : new Encoder()
                                        .number(message.last().value())
                                        .number(message.attempts())
                                        .text(message.error())
                                        .toBytes());
            }

            private void write(byte[] key, byte @Nullable [] value) {
                out.accept(value == null ? new ControlRecord.RowRemoved(key) : new ControlRecord.RowSet(key, value));
            }
        };
    }

    private byte[] part(char kind) {
        return join(join(STATES, bytesOf(id)), new byte[] {(byte) kind});
    }

    private static byte[] definitionKey(String name) {
        return join(DEFINITIONS, name.getBytes(StandardCharsets.UTF_8));
    }

    private static StoredConsumer consumerIn(Row row) {
        var in = new Decoder(row.value());
        return new StoredConsumer(in.number(), StoredConsumer.decode(in.bytes()));
    }

    private static @Nullable Row get(IndexView view, byte[] key) {
        List<Row> found = view.rows(key, successor(key), 1);
        return found.isEmpty() ? null : found.getFirst();
    }

    private static void forEach(IndexView view, byte[] prefix, byte[] first, Consumer<Row> action) {
        List<Row> rows = view.rows(first, endOf(prefix), ROWS_AT_ONCE);
        while (!rows.isEmpty()) {
            rows.forEach(action);
            rows = view.rows(successor(rows.getLast().key()), endOf(prefix), ROWS_AT_ONCE);
        }
    }

    /** What follows a prefix here is a letter, UTF-8, or a number that is not negative. None begins with this byte. */
    private static byte[] endOf(byte[] prefix) {
        return join(prefix, new byte[] {-1});
    }

    private static byte[] successor(byte[] key) {
        return join(key, new byte[1]);
    }

    private static byte[] rest(Row row, byte[] prefix) {
        return Arrays.copyOfRange(row.key(), prefix.length, row.key().length);
    }

    private static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    private static byte[] bytesOf(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }

    private static long numberIn(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }
}
