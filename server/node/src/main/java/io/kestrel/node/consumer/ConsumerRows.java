package io.kestrel.node.consumer;

import static io.kestrel.index.encoding.TableRows.successor;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.Row;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.node.delay.DelayClock;
import io.kestrel.node.delay.StoredDelay;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes one consumer's rows of the index's table. Their bytes are part of the log's format.
 *
 * <pre>
 * c d name              id:8 kestrel.v1.Consumer
 * c r call:16           the {@link ChangeAnswer} of a call that had a key
 * c s id:8 h            {@link ConsumerProgress}
 * c s id:8 k tag        the position from which this order key is deferred
 * c s id:8 o start:8    the open messages of a {@linkplain PageRow page}
 * c s id:8 p position:8 last:8 attempts:8 error [duringReplay:8]
 * c s id:8 w            worker:8*, those that are {@linkplain RunningHandlers busy}
 * c t id:8              1, while a deleted consumer's rows are being removed
 * </pre>
 *
 * A strict consumer's parked message may be
 * {@linkplain HeldMessages deferred}, and in no page. Its tag may then be {@linkplain OwnKeys its own key}.
 */
record ConsumerRows(long id) {
    private static final int ROWS_AT_ONCE = 1000;
    private static final int DEFERRALS_AT_ONCE = 100;
    private static final byte[] DEFINITIONS = {'c', 'd'};
    private static final byte[] ANSWERS = {'c', 'r'};
    private static final byte[] STATES = {'c', 's'};
    private static final byte[] DELETED = {'c', 't'};

    /** @param duringReplay see {@link StateChanges#parked} */
    record Parked(ParkedMessage message, long duringReplay) {}

    /** The next in the order of names. They are read one at a time, since all of them together may not fit the heap. */
    static @Nullable StoredConsumer after(String name, IndexView view) {
        List<Row> next = view.rows(successor(definitionKey(name)), endOf(DEFINITIONS), 1);
        return next.isEmpty() ? null : consumerIn(next.getFirst());
    }

    static @Nullable ChangeAnswer answerTo(UUID call, IndexView view) {
        return get(view, answerKey(call)) instanceof Row row ? ChangeAnswer.decode(row.value()) : null;
    }

    static ControlRecord answer(UUID call, ChangeAnswer answer) {
        return new ControlRecord.RowSet(answerKey(call), answer.encode());
    }

    private static byte[] answerKey(UUID call) {
        return join(ANSWERS, new Encoder().uuid(call).toBytes());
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
        long frontier = in.number();
        return new ConsumerProgress(
                frontier,
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.number(),
                in.hasMore() ? in.number() : 0,
                in.hasMore() ? in.number() : frontier);
    }

    List<Long> busyWorkers(IndexView view) {
        List<Long> workers = new ArrayList<>();
        if (get(view, part('w')) instanceof Row row) {
            for (var in = new Decoder(row.value()); in.hasMore(); ) workers.add(in.number());
        }
        return workers;
    }

    /** The open messages of the first page that begins here or later, in order. */
    List<StateChanges.Entry> page(IndexView view, long from, DelayClock delays) {
        List<StateChanges.Entry> entries = new ArrayList<>();
        byte[] pages = part('o');
        for (Row row : view.rows(join(pages, bytesOf(from)), endOf(pages), 1)) {
            long start = numberIn(rest(row, pages));
            for (PageRow.Message message : PageRow.decode(row.value()))
                entries.add(new StateChanges.Entry(
                        start + message.offset(),
                        message.failures(),
                        message.held(),
                        dueNanos(message.delay(), delays)));
        }
        return entries;
    }

    /** The first open message of the first page that begins here or later. */
    OptionalLong firstOpen(IndexView view, long from) {
        byte[] pages = part('o');
        return view.rows(join(pages, bytesOf(from)), endOf(pages), 1).stream()
                .flatMapToLong(row -> PageRow.decode(row.value()).stream()
                        .mapToLong(message -> numberIn(rest(row, pages)) + message.offset()))
                .min();
    }

    List<Row> firstPages(IndexView view, int most) {
        return view.rows(part('o'), endOf(part('o')), most);
    }

    static boolean isPage(byte[] key) {
        int kindAt = STATES.length + Long.BYTES;
        return key.length > kindAt
                && Arrays.equals(key, 0, STATES.length, STATES, 0, STATES.length)
                && key[kindAt] == 'o';
    }

    /** Empty if it has passed. Here and in {@link #stored}, a pause between reading the two clocks only lengthens the delay. */
    private static OptionalLong dueNanos(@Nullable StoredDelay delay, DelayClock delays) {
        long leftMillis = delay == null ? 0 : delays.leftOf(delay);
        return leftMillis <= 0
                ? OptionalLong.empty()
                : OptionalLong.of(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leftMillis));
    }

    private static StoredDelay stored(long dueNanos, DelayClock delays) {
        return delays.store(Math.max(0, TimeUnit.NANOSECONDS.toMillis(dueNanos - System.nanoTime()) + 1));
    }

    /** Those after a key, up to so much heap, but at least one. */
    StateLoader.Deferrals deferrals(IndexView view, String afterKey, long mostBytes) {
        var from = new LinkedHashMap<String, Long>();
        byte[] keys = part('k');
        long bytes = 0;
        for (byte[] passed = deferralKey(afterKey); ; ) {
            List<Row> rows = view.rows(successor(passed), endOf(keys), DEFERRALS_AT_ONCE);
            if (rows.isEmpty()) return new StateLoader.Deferrals(from, true);
            for (Row row : rows) {
                String key = new String(rest(row, keys), StandardCharsets.UTF_8);
                bytes += OrderKeys.heapBytes(key);
                if (bytes > mostBytes && !from.isEmpty()) return new StateLoader.Deferrals(from, false);
                from.put(key, numberIn(row.value()));
                passed = row.key();
            }
        }
    }

    /** Zero if it is not deferred. */
    long deferredFrom(IndexView view, String key) {
        return get(view, deferralKey(key)) instanceof Row row ? numberIn(row.value()) : 0;
    }

    private byte[] deferralKey(String key) {
        return join(part('k'), key.getBytes(StandardCharsets.UTF_8));
    }

    /** The first ones in {@code (after, through]}. Only an empty list shows the end. */
    List<Parked> parked(IndexView view, long after, long through, int limit) {
        if (after >= through) return List.of();
        byte[] all = part('p');
        return view.rows(join(all, bytesOf(after + 1)), successor(join(all, bytesOf(through))), limit).stream()
                .map(row -> {
                    var in = new Decoder(row.value());
                    var message = new ParkedMessage(
                            Position.of(numberIn(rest(row, all))),
                            Position.of(in.number()),
                            (int) in.number(),
                            in.text());
                    return new Parked(message, in.hasMore() ? in.number() : 0);
                })
                .toList();
    }

    StateChanges writer(Consumer<ControlRecord> out, DelayClock delays) {
        return new StateChanges() {
            @Override
            public void progress(ConsumerProgress now) {
                var value = new Encoder()
                        .number(now.frontier())
                        .number(now.settledThrough())
                        .number(now.unsettledEvents())
                        .number(now.parked())
                        .number(now.replayAfter())
                        .number(now.replayThrough())
                        .number(now.replayId())
                        .number(now.lastReplayed());
                write(part('h'), value.toBytes());
            }

            @Override
            public void busyWorkers(List<Long> workers) {
                var value = new Encoder();
                for (long worker : workers) value.number(worker);
                write(part('w'), workers.isEmpty() ? null : value.toBytes());
            }

            @Override
            public void page(long start, List<StateChanges.Entry> open) {
                List<PageRow.Message> messages = new ArrayList<>(open.size());
                for (StateChanges.Entry entry : open) {
                    boolean hasDelay = entry.dueNanos().isPresent();
                    messages.add(new PageRow.Message(
                            (int) (entry.position() - start),
                            entry.failures(),
                            entry.held(),
                            hasDelay ? stored(entry.dueNanos().getAsLong(), delays) : null));
                }
                write(join(part('o'), bytesOf(start)), open.isEmpty() ? null : PageRow.encode(messages));
            }

            @Override
            public void deferred(String key, long position) {
                write(deferralKey(key), position == 0 ? null : bytesOf(position));
            }

            @Override
            public void parked(long position, @Nullable ParkedMessage message, long duringReplay) {
                write(
                        join(part('p'), bytesOf(position)),
                        message == null
                                ? null
                                : new Encoder()
                                        .number(message.last().value())
                                        .number(message.attempts())
                                        .text(message.error())
                                        .number(duringReplay)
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

    /** What follows a prefix here is a letter, UTF-8, or a number that is not negative. None begins with this byte. */
    private static byte[] endOf(byte[] prefix) {
        return join(prefix, new byte[] {-1});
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
