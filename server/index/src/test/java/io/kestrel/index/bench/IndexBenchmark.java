package io.kestrel.index.bench;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.log.batch.Batch;
import io.kestrel.model.Query;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Builds an index as fast as it goes, then times the on-sale's questions while 200,000 events arrive each second.
 *
 * <pre>IndexBenchmark FOLDER EVENTS SECONDS onsale|spread [CACHE_MIB]</pre>
 */
public final class IndexBenchmark {
    private static final int EVENTS_PER_SECOND = 200_000;

    private record Question(String name, BiConsumer<IndexView, TicketTraffic> ask, LongStream.Builder nanos) {
        Question(String name, BiConsumer<IndexView, TicketTraffic> ask) {
            this(name, ask, LongStream.builder());
        }
    }

    private IndexBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        long events = Long.parseLong(arguments[1]);
        boolean spread = arguments[3].equals("spread");
        long seats = spread ? 10 * Math.max(events, 20_000_000) : 2_000_000;
        IndexOptions options = arguments.length > 4
                ? IndexOptions.DEFAULT.withCacheBytes(Long.parseLong(arguments[4]) << 20)
                : IndexOptions.DEFAULT;

        long opening = System.nanoTime();
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE)) {
            System.out.printf("opened at %,d in %.2f s%n", index.head().position(), secondsSince(opening));
            var feed = new Feed(index.head(), seats, spread ? TicketTraffic::addSale : TicketTraffic::addOrder);
            if (events > 0) build(index, feed, events);
            askUnderLoad(index, feed, new TicketTraffic(seats), Integer.parseInt(arguments[2]));
            System.out.printf("%.1f bytes of disk an event%n", (double) bytesIn(folder) / index.flushedThrough());
        }
    }

    private static void build(EventIndex index, Feed feed, long events) throws InterruptedException {
        long end = index.head().position() + events;
        long start = System.nanoTime();
        long cpuBefore = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long starvedNanos = 0;
        while (index.head().position() < end) {
            long asked = System.nanoTime();
            Batch batch = feed.next();
            starvedNanos += System.nanoTime() - asked;
            index.add(batch);
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuBefore;
        System.out.printf(
                "built %,d events at %,.0f/s; writer %d ns of CPU an event; waited %.1f s for input%n",
                events, events / secondsSince(start), cpuNanos / events, starvedNanos / 1e9);
    }

    private static void askUnderLoad(EventIndex index, Feed feed, TicketTraffic traffic, int seconds)
            throws InterruptedException {
        List<Question> questions = questions();
        var done = new AtomicBoolean();
        Thread reader = Thread.ofPlatform().name("reader").start(() -> {
            while (!done.get()) questions.forEach(question -> time(question, index.view(), traffic));
        });
        LongStream.Builder addNanos = LongStream.builder();
        long first = index.head().position();
        long start = System.nanoTime();
        while (secondsSince(start) < seconds) {
            Batch batch = feed.next();
            LockSupport.parkNanos(
                    start + (batch.firstPosition() - first) * 1_000_000_000L / EVENTS_PER_SECOND - System.nanoTime());
            long before = System.nanoTime();
            index.add(batch);
            addNanos.add(System.nanoTime() - before);
        }
        done.set(true);
        reader.join();
        System.out.printf("%-24s %9s %8s %8s %8s %8s%n", "microseconds", "n", "mean", "p50", "p99", "max");
        questions.forEach(question -> report(question.name(), question.nanos()));
        report("add a batch", addNanos);
        System.out.printf(
                "memory reaches %,d events back%n",
                index.view().head() - index.view().memoryStart());
    }

    private static List<Question> questions() {
        long all = Long.MAX_VALUE;
        return List.of(
                new Question(
                        "newest on a seat",
                        (view, traffic) -> view.find(Query.tagged(traffic.seat()), 0, all, true, 1)),
                new Question(
                        "newest on an unused seat",
                        (view, traffic) -> view.find(Query.tagged(traffic.seat() + "x"), 0, all, true, 1)),
                new Question("3 counts on a fan", (view, traffic) -> countByType(view, traffic.fan())),
                new Question("3 counts on a promo", (view, traffic) -> countByType(view, traffic.promo())),
                new Question(
                        "recent count on a fan",
                        (view, traffic) ->
                                view.count(Query.typeAndTags("SeatHeld", traffic.fan()), view.head() - 5000, all)),
                new Question("new key", (view, traffic) -> view.lookUp(traffic.key())),
                new Question(
                        "recent events of a show",
                        (view, traffic) ->
                                view.find(Query.tagged(traffic.show()), view.head() - 1000, all, false, 1000)));
    }

    private static void countByType(IndexView view, String tag) {
        for (String type : TicketTraffic.TYPES.subList(0, 3))
            view.count(Query.typeAndTags(type, tag), 0, Long.MAX_VALUE);
    }

    private static void time(Question question, IndexView view, TicketTraffic traffic) {
        long before = System.nanoTime();
        question.ask().accept(view, traffic);
        question.nanos().add(System.nanoTime() - before);
    }

    private static void report(String name, LongStream.Builder samples) {
        long[] nanos = samples.build().sorted().toArray();
        if (nanos.length == 0) return;
        System.out.printf(
                "%-24s %9d %8.1f %8.1f %8.1f %8.0f%n",
                name,
                nanos.length,
                LongStream.of(nanos).average().orElse(0) / 1e3,
                nanos[nanos.length / 2] / 1e3,
                nanos[(int) (nanos.length * 0.99)] / 1e3,
                nanos[nanos.length - 1] / 1e3);
    }

    private static double secondsSince(long nanos) {
        return (System.nanoTime() - nanos) / 1e9;
    }

    private static long bytesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
