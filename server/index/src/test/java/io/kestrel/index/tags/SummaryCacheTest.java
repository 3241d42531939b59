package io.kestrel.index.tags;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.History;
import io.kestrel.index.SimulatedFiles;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TermProbe;
import io.kestrel.index.files.FlushRateLimiter;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.BusyCores;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SummaryCacheTest {
    private static final Name FAN = Name.tag("fan:ada");

    @Test
    void aSummaryThatWasReadBeforeAFlushIsNotKeptAfterIt() {
        var cache = new SummaryCache(1 << 10, 10);

        flushFanAt15(cache);
        cache.offer(fanAt7(), 10);

        assertThat(cache.get(probe("fan:ada"))).isFalse();
    }

    @Test
    void aMemtableThatIsAppliedTwiceCountsOnce() {
        var cache = new SummaryCache(1 << 10, 10);
        cache.offer(fanAt7(), 10);

        flushFanAt15(cache);
        flushFanAt15(cache);

        TermProbe fan = probe("fan:ada");
        assertThat(cache.get(fan)).isTrue();
        assertThat(fan.found.count(0)).isEqualTo(2);
        assertThat(fan.found.newest()).isEqualTo(15);
        assertThat(fan.found.second()).isEqualTo(7);
    }

    private static TermProbe fanAt7() {
        TermProbe fan = probe("fan:ada");
        fan.found.add(1, 1, 7);
        return fan;
    }

    private static void flushFanAt15(SummaryCache cache) {
        var end = new IndexCheckpoint(new ChainHead(20, ChainHead.EMPTY.hash(), 0), 1, 0);
        cache.update(
                new ImmutableMemtable(memtableWithFanAt(10, 15), end, null, OptionalLong.empty()),
                new FlushRateLimiter(1, () -> 2, new BusyCores()));
    }

    private static TermProbe probe(String tag) {
        byte[] name = Name.tag(tag).bytes;
        return new TermProbe().aimAt(name, 0, name.length);
    }

    private static byte @Nullable [] valueOf(BucketCache buckets, String tag) {
        TermProbe probe = probe(tag);
        int length = buckets.get(probe);
        return length == BucketCache.ABSENT ? null : Arrays.copyOf(probe.scratch(length), length);
    }

    @Test
    void aFlushThatFailsAfterItsIngestionIsCountedOnce() {
        var medium = new SimulatedFiles();
        var history = new History(ChainHead.EMPTY);
        var random = new Random(1);
        var options = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));
        try (EventIndex index =
                EventIndex.openWithoutFlushing(medium.open(options), options, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
            Event sale = Event.of("Sold", "fan:ada");
            index.add(history.append("order", sale, sale, sale));
            assertThat(index.flusher().flushOne(random, files -> {
                        index.database().ingest(files);
                        throw new UncheckedIOException(new IOException("simulated"));
                    }))
                    .isFalse();

            for (int i = 0; index.view().memoryStart() < 3; i++) {
                assertThat(index.flusher().flushOne(random)).isTrue();
                index.add(history.append("other-" + i, Event.of("Other")));
            }

            assertThat(index.view().count(Query.tagged("fan:ada"), 0, Long.MAX_VALUE))
                    .isEqualTo(3);
        }
    }

    @Test
    void aBucketForgetsButNeverGivesAnOldValueOrAnothersValue() {
        var random = new Random(1);
        var buckets = new BucketCache(1536, 0);
        Map<String, byte[]> latest = new HashMap<>();
        int remembered = 0;
        for (int step = 0; step < 200_000; step++) {
            int number = random.nextInt(40);
            String tag = "t".repeat(number % 10 == 0 ? 8 * number : 1) + number;
            byte[] found = valueOf(buckets, tag);
            if (found != null) {
                assertThat(found).isEqualTo(latest.get(tag));
                remembered++;
            }
            byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 30)];
            random.nextBytes(value);
            buckets.put(probe(tag), value, value.length, 0);
            latest.put(tag, value);
        }
        assertThat(remembered).isBetween(50_000, 190_000);
    }

    @Test
    void aCacheWithRoomKeepsNearlyEverythingAsItGrows() {
        var buckets = new BucketCache(16 << 20, 0);
        int names = 200_000;
        for (int i = 0; i < names; i++) {
            byte[] value = "the value of %07d".formatted(i).getBytes(StandardCharsets.UTF_8);
            buckets.put(probe("fan:" + i), value, value.length, 0);
        }
        int kept = 0;
        for (int i = 0; i < names; i++) {
            if (!(valueOf(buckets, "fan:" + i) instanceof byte[] value)) continue;
            assertThat(value).asString().isEqualTo("the value of %07d".formatted(i));
            kept++;
        }
        assertThat(kept).isGreaterThan(names / 100 * 99);
    }

    private static Memtable memtableWithFanAt(long after, long position) {
        var memtable = new Memtable(after);
        memtable.addPosting(FAN.bytes, 0, FAN.bytes.length, FAN.hash, position, 1);
        return memtable;
    }
}
