package io.kestrel.index.bench;

import io.kestrel.index.EventIndex;
import io.kestrel.index.History;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Times ANDs of tags that never meet, over two million events: in memory, from files, and from files with too little memory
 * to keep their blocks.
 *
 * <pre>IntersectionBenchmark EMPTY_FOLDER</pre>
 */
public final class IntersectionBenchmark {
    private static final int EVENTS = 2_000_000;
    private static final int BATCH = 1000;
    private static final int TOPICS = 500;
    private static final IndexOptions ROOMY =
            IndexOptions.DEFAULT.withMemoryBytes(3200L << 20).withFlushAge(Duration.ofDays(1));

    private IntersectionBenchmark() {}

    public static void main(String[] arguments) {
        Path folder = Path.of(arguments[0]);
        try (var index = EventIndex.open(folder, ROOMY, () -> Long.MAX_VALUE)) {
            var history = new History(ChainHead.EMPTY);
            for (int first = 0; first < EVENTS; first += BATCH) {
                index.add(history.append(
                        "key" + first,
                        IntStream.range(first, first + BATCH)
                                .mapToObj(IntersectionBenchmark::event)
                                .toArray(Event[]::new)));
            }
            ask("in memory", index);
        }
        try (var index = EventIndex.open(folder, ROOMY, () -> Long.MAX_VALUE)) {
            ask("from files", index);
        }
        try (var index = EventIndex.open(folder, ROOMY.withMemoryBytes(64 << 20), () -> Long.MAX_VALUE)) {
            ask("from files, 64 MiB", index);
        }
    }

    private static Event event(int n) {
        return n % 2 == 1
                ? Event.of("Posted", "tenant:big")
                : Event.of("Posted", "tenant:other", "topic:" + n / 2 % TOPICS);
    }

    private static void ask(String where, EventIndex index) {
        System.out.printf(
                "%-20s 2,000 and a million: %.2f ms   a million and a million: %.1f ms   (memory starts at %,d)%n",
                where,
                medianMillis(index, 2 * TOPICS, n -> Query.tagged("tenant:big", "topic:" + n % TOPICS)),
                medianMillis(index, 30, _ -> Query.tagged("tenant:big", "tenant:other")),
                index.view().memoryStart());
    }

    private static double medianMillis(EventIndex index, int times, IntFunction<Query> query) {
        long[] nanos = new long[times];
        for (int n = 0; n < times; n++) {
            long start = System.nanoTime();
            if (index.view().find(query.apply(n), 0, EVENTS, true, 1).length > 0)
                throw new IllegalStateException("the tags never meet");
            nanos[n] = System.nanoTime() - start;
        }
        Arrays.sort(nanos);
        return nanos[times / 2] / 1e6;
    }
}
