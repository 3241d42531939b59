package io.kestrel.index;

import io.kestrel.index.api.*;
import io.kestrel.log.batch.*;
import io.kestrel.model.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.locks.LockSupport;

/** Indexes 4 million charges of a million cards, with and without amounts, and then counts and sums them. SumCosts FOLDER */
class SumCosts {
    static final int CARDS = 1_000_000;
    static final List<String> CHARGED = List.of("Charged");
    static final IndexOptions OPTIONS = IndexOptions.DEFAULT.withMemoryBytes(256L << 20);

    public static void main(String[] arguments) {
        for (String run : List.of("warm-up", "plain", "amounts")) write(Path.of(arguments[0], run), !run.equals("plain"));
        for (int round = 0; round < 6; round++) ask(Path.of(arguments[0], "amounts"), round % 2 == 1);
    }

    static void write(Path folder, boolean amounts) {
        long nanos = 0;
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            for (int n = 0; n < 4 * CARDS; ) {
                List<Event> events = new ArrayList<>();
                for (int i = 0; i < 200; i++, n++) {
                    Event event = Event.of("Charged", card(n), "shop:" + n % 100);
                    events.add(amounts ? event.withAmount(card(n), 2500) : event);
                }
                Batch batch = Batch.seal(index.head(), 1, n, List.of(EncodedAppend.of("key" + n, events)));
                batch.bytes();
                nanos -= cpu();
                index.add(batch);
                nanos += cpu();
            }
        }
        System.out.printf("%s: %.2f µs an event on the indexer's thread%n", folder.getFileName(), nanos / 4e3 / CARDS);
    }

    static void ask(Path folder, boolean sums) {
        try (var index = EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE)) {
            LockSupport.parkNanos(2_000_000_000L);
            IndexView view = index.view();
            for (String pass : List.of("first", "again")) {
                long start = cpu(), reads = index.fileReads();
                for (int n = 0; n < 200_000; n++) {
                    long found = sums ? view.sum(card(n), CHARGED, 0, Long.MAX_VALUE).total().low() : view.balance(card(n), CHARGED, List.of(), 0);
                    if (found != (sums ? 10_000 : 4)) throw new AssertionError(found);
                }
                System.out.printf("%s, %s: %.2f µs, %.2f reads%n", sums ? "sum" : "count", pass, (cpu() - start) / 2e8, (index.fileReads() - reads) / 2e5);
            }
        }
    }

    static String card(long n) {
        return "card:" + n * 7919 % CARDS;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
