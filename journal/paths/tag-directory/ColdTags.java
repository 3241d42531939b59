package io.kestrel.lab.bench.aged;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.*;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.PageCache;
import io.kestrel.log.batch.*;
import io.kestrel.model.*;
import java.lang.management.ManagementFactory;
import java.nio.file.*;
import java.util.*;
import java.util.function.*;

/**
 * Look-ups of tags on one thread, in the aged model's index of 100 million events. It runs on the build before the directory too.
 *
 * <pre>ColdTags write|settle|ask DATA/index</pre>
 */
public class ColdTags {
    static final AgedModel MODEL = new AgedModel(100_000_000);
    static final OnSalePlan PLAN = OnSalePlan.scaled(0.25, 1);
    static final int LOG_EVENTS = 1_000_000;
    static final List<String> HELD = List.of("Held"), RELEASED = List.of("Released");
    static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[1]);
        if (arguments[0].equals("write")) write(folder);
        else if (arguments[0].equals("ask")) ask(folder);
        else AgedIndex.settle(folder, MODEL);
    }

    static void write(Path folder) {
        AgedIndex.write(folder, MODEL, PLAN, LOG_EVENTS, _ -> {});
        try (var index = EventIndex.open(folder, AgedIndex.options(MODEL), () -> Long.MAX_VALUE)) {
            List<Event> events = new ArrayList<>();
            for (int n = 0; n < 1000; n++) events.add(Event.of(n % 2 == 0 ? "Held" : "Released", "show:1"));
            for (int n = 0; n < LOG_EVENTS / 1000; n++)
                index.add(Batch.seal(index.head(), 1, n, List.of(EncodedAppend.of("key" + n, events))));
        }
    }

    static void ask(Path folder) throws Exception {
        Fans fans = Fans.of(MODEL, PLAN);
        var random = new SplittableRandom();
        IndexOptions options = MODEL.applyTo(IndexOptions.DEFAULT.withMemoryBytes(2944L << 20));
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE)) {
            Thread.sleep(3000);
            IndexView view = index.view();
            var summary = new TagSummary();
            Consumer<byte[]> used = tag -> {
                view.summarize(tag, 0, tag.length, summary);
                if (summary.size() != 2 || summary.count(0) != summary.count(1)) throw new AssertionError();
            };
            Consumer<byte[]> balance = tag -> {
                if (view.balance(new String(tag), HELD, List.of(), 0) < PastEntries.LEAST_HOLDS) throw new AssertionError();
            };
            Supplier<String> fan = () -> "fan:" + fans.id(random.nextLong(fans.count()));
            for (int round = 0; round < 2; round++) {
                int show = round;
                if (round == 1) System.out.println("after the warm-up:");
                time(folder, "cold fan, balance", 20_000, 1, fan, balance);
                time(folder, "cold fan, summary", 20_000, 1, fan, used);
                time(folder, "cold seat of 100 shows", 20_000, 1, () -> "seat:" + fans.ofOnSale().show(random.nextInt(100)) + "x00000" + show + "/" + random.nextInt(667), used);
                time(folder, "unused tag", 50_000, 1, () -> fan.get() + "x", tag -> {
                    view.summarize(tag, 0, tag.length, summary);
                    if (summary.size() != 0) throw new AssertionError();
                });
            }
            time(folder, "warm fan, summary", 300_000, 4, fan, used);
        }
    }

    /** Only the last pass counts. */
    static void time(Path folder, String what, int count, int passes, Supplier<String> names, Consumer<byte[]> ask) throws Exception {
        byte[][] tags = new byte[count][];
        Arrays.setAll(tags, _ -> names.get().getBytes());
        PageCache.evict(folder.getParent());
        for (int pass = 1; pass < passes; pass++) for (byte[] tag : tags) ask.accept(tag);
        long reads = reads(), bytes = THREADS.getCurrentThreadAllocatedBytes(), cpu = THREADS.getCurrentThreadCpuTime();
        for (byte[] tag : tags) ask.accept(tag);
        System.out.printf("%-24s %7.2f us %6d bytes %6.3f reads%n", what, (THREADS.getCurrentThreadCpuTime() - cpu) / 1e3 / count,
                (THREADS.getCurrentThreadAllocatedBytes() - bytes) / count, (double) (reads() - reads) / count);
    }

    static long reads() throws Exception {
        return Long.parseLong(Files.readAllLines(Path.of("/proc/thread-self/io")).get(2).split(" ")[1]);
    }
}
