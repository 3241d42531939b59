package io.kestrel.log.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedRulesTest {
    /** "Aa" and "BB" have the same hash. */
    private static final List<String> SYLLABLES = List.of("Aa", "BB", "é", "x");

    private final Random random = new Random(1);

    @Test
    void onTheLargestHeapTheyArePackedWhileTheyStillFitAChunk() {
        for (long heapGib : List.of(96L, 128L, 4096L))
            assertThat(PackedRules.mostBytesOf(heapGib << 30)).isLessThanOrEqualTo(Integer.MAX_VALUE / 2 + 1);
    }

    @Test
    void theyAnswerAsRulesOnTheHeapDo() {
        RuleSet onHeap = RuleSet.EMPTY;
        RuleSet packed = RuleSet.EMPTY;
        for (int step = 0; step < 5_000; step++) {
            String name = "rule-" + random.nextInt(150);
            if (random.nextInt(3) == 0) {
                onHeap = onHeap.without(name);
                packed = packed.without(name);
            } else {
                var rule = new Rule(name, tag(), random.nextBoolean(), List.of("Sold"), List.of("Refunded"), step);
                onHeap = onHeap.with(rule);
                packed = packed.with(rule);
            }
            if (random.nextInt(40) == 0) packed = PackedRules.pack(packed);

            String tag = tag();
            String other = "rule-" + random.nextInt(150);
            assertThat(packed.size()).isEqualTo(onHeap.size());
            assertThat(packed.named(other)).isEqualTo(onHeap.named(other));
            assertThat(packed.covering(tag)).isEqualTo(onHeap.covering(tag));
            assertThat(packed.after(other, 20)).isEqualTo(onHeap.after(other, 20));
            assertThat(packed.all()).isEqualTo(onHeap.all());
        }
        assertThat(PackedRules.pack(packed).heapBytes()).isZero();
    }

    @Test
    void theWidestAreReadFromOutsideTheHeapAWindowAtATime() {
        List<ControlRecord> records = IntStream.range(0, 40)
                .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(Rule.onTag(
                        "%0128d".formatted(number),
                        "t".repeat(1024),
                        1,
                        IntStream.range(number, 64)
                                .mapToObj("%01024d"::formatted)
                                .toArray(String[]::new))))
                .toList();
        List<ControlRecord> read = new ArrayList<>();

        ControlCodec.forEach(MemorySegment.ofArray(ControlCodec.encode(records)), read::add);

        assertThat(read).isEqualTo(records);
    }

    private String tag() {
        var tag = new StringBuilder();
        for (int left = random.nextInt(4); left >= 0; left--)
            tag.append(SYLLABLES.get(random.nextInt(SYLLABLES.size())));
        return tag.toString();
    }
}
