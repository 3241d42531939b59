package io.kestrel.index.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.EventIndex;
import io.kestrel.index.History;
import io.kestrel.index.SimulatedFiles;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.files.IndexFiles.Tail;
import io.kestrel.index.memtable.ImmutableMemtable;
import io.kestrel.index.memtable.Memtable;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TailCacheTest {
    private static final Name FAN = Name.tag("fan:ada");

    @Test
    void aTailThatWasReadBeforeAFlushLeavesNoSummaryAfterIt() {
        var tailCache = new TailCache(1 << 10, 10);
        var tail = new Tail(
                FAN, PostingBlock.EMPTY.shortened(memtableWithFanAt(0, 7).run(0, 10), 2), 10, false);
        var flushed = new ImmutableMemtable(
                memtableWithFanAt(10, 15),
                new IndexCheckpoint(new ChainHead(20, ChainHead.EMPTY.hash(), 0), 1, 0),
                null,
                OptionalLong.empty());

        tailCache.update(flushed, new TermBloomFilter(64, 10), true, new FlushRateLimiter(1, () -> 1));
        tailCache.offer(tail);

        assertThat(tailCache.get(FAN, 20)).isNull();
    }

    @Test
    void aFlushThatFailsAtItsLastReadIsCountedOnce() {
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
                        medium.failTheNextScan();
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
        var buckets = new BucketCache(1 << 10);
        Map<String, byte[]> latest = new HashMap<>();
        int remembered = 0;
        for (int step = 0; step < 200_000; step++) {
            int number = random.nextInt(40);
            String tag = "t".repeat(number % 10 == 0 ? 8 * number : 1) + number;
            byte[] found = buckets.get(Name.tag(tag));
            if (found != null) {
                assertThat(found).isEqualTo(latest.get(tag));
                remembered++;
            }
            byte[] value =
                    random.nextInt(20) == 0 ? null : new byte[random.nextInt(random.nextInt(10) == 0 ? 300 : 30)];
            if (value != null) random.nextBytes(value);
            buckets.update(Name.tag(tag), _ -> value);
            latest.put(tag, value);
        }
        assertThat(remembered).isBetween(50_000, 190_000);
    }

    @Test
    void aCacheWithRoomKeepsNearlyEverythingAsItGrows() {
        var buckets = new BucketCache(16 << 20);
        int names = 200_000;
        for (int i = 0; i < names; i++) {
            byte[] value = "the value of %07d".formatted(i).getBytes(StandardCharsets.UTF_8);
            buckets.update(Name.tag("fan:" + i), _ -> value);
        }
        int kept = 0;
        for (int i = 0; i < names; i++) {
            if (!(buckets.get(Name.tag("fan:" + i)) instanceof byte[] value)) continue;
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
