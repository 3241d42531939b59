package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.IndexFiles.Tail;
import io.kestrel.log.ChainHead;
import io.kestrel.model.Event;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StubsTest {
    private static final Name FAN = Name.tag("fan:ada");

    @Test
    void aTailThatWasReadBeforeAFlushLeavesNoStubAfterIt() {
        var stubs = new Stubs(1 << 10, 10);
        var tail =
                new Tail(FAN, PostingBlock.EMPTY.shortened(partWithFanAt(0, 7).run(0, 10), 2), 10, false);
        var flushed = new FrozenPart(partWithFanAt(10, 15), new ChainHead(20, ChainHead.EMPTY.hash(), 0), 1);

        stubs.update(flushed, new SeenTerms(64, 10), true, new FlushPace(1, () -> 1));
        stubs.offer(tail);

        assertThat(stubs.get(FAN, 20)).isNull();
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
        var buckets = new Buckets(1 << 10);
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

    private static MemoryPart partWithFanAt(long after, long position) {
        var part = new MemoryPart(after);
        part.addPosting(FAN.bytes, 0, FAN.bytes.length, FAN.hash, position, 1);
        return part;
    }
}
