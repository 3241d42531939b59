package io.kestrel.index.bench;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.*;
import io.kestrel.log.batch.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/** First and second look-ups of an on-sale's tags, with all runs in memory and two memtables unflushed. {@code WarmTags NEW_FOLDER} */
public class WarmTags {
    public static void main(String[] arguments) {
        var traffic = new TicketTraffic(2_000_000, false);
        var synced = new java.util.concurrent.atomic.AtomicLong(7_000_000);
        var index = EventIndex.open(Path.of(arguments[0]), IndexOptions.DEFAULT.withMemoryBytes(2944L << 20), synced::get);
        while (index.head().position() < 8_300_000) {
            List<EncodedAppend> some = new ArrayList<>();
            while (some.size() < 120) traffic.addOrder(some);
            index.add(Batch.seal(index.head(), 1, 0, some));
        }
        java.util.concurrent.locks.LockSupport.parkNanos(3_000_000_000L);
        index.summaries().settle();
        System.out.print(index.summaries().runs() + " runs; ns:");
        IndexView view = index.view().withoutFileReads();
        var summary = new TagSummary();
        for (int round = 0; round < 3; round++) {
            byte[][] tags = new byte[300_000][];
            Arrays.setAll(tags, n -> (n % 2 == 0 ? traffic.fan() : traffic.seat()).getBytes());
            for (String pass : List.of("first", "second")) {
                long cpu = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                for (byte[] tag : tags) if (view.summarize(tag, 0, tag.length, summary) != TagSummary.Outcome.FILLED) throw new AssertionError();
                if (round > 0) System.out.print(" " + pass + " " + (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpu) / tags.length);
            }
        }
        System.out.println();
        index.close();
        EventIndex.destroy(Path.of(arguments[0]));
    }
}
