package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.FileRecord;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Limits;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleSet;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

@Tag("slow")
class HugeRulesTest {
    private static final int RULES = 33_000;

    /** The rules share them, and so take little of the heap. */
    private static final List<String> TYPES = IntStream.range(0, Limits.RULE_TYPES)
            .mapToObj(number -> String.valueOf(1000 + number).repeat(Limits.NAME_BYTES / 4))
            .toList();

    @Test
    void thoseOfOverTwoGibibytesInAllCanBeStored() {
        RuleSet rules = RuleSet.EMPTY;
        for (int number = 0; number < RULES; number++) rules = rules.with(widest(number));
        var bytes = new LongAdder();
        var digest = new LongAdder();

        ControlValues.encode(rules, 0, (_, value) -> {
            bytes.add(value.asByteBuffer().remaining());
            digest.add(ControlValues.digestOfRules(value));
        });

        assertThat(bytes.sum()).isGreaterThan(2L << 30);
        assertThat(digest.sum()).isEqualTo(ContentDigest.ofRules(rules));
    }

    @Test
    void thoseInSeveralPartsOutlastARestartAndDoNotComeBackOnceRemoved(@TempDir Path folder) {
        changeAndCheck(folder, 0, 10, number -> new ControlRecord.RuleAdded(widest(number)), 10);
        changeAndCheck(folder, 10, 1_100, number -> new ControlRecord.RuleAdded(widest(number)), 1_100);
        changeAndCheck(folder, 5, 1_100, number -> new ControlRecord.RuleRemoved("promo-" + number), 5);
        changeAndCheck(folder, 0, 5, number -> new ControlRecord.RuleRemoved("promo-" + number), 0);
    }

    /** Each such look-up would unpack all the rules, which no cache has room for. */
    @Test
    void aLookUpOfTheEntriesBeforeThemDoesNotReadThem(@TempDir Path folder) {
        try (var index = EventIndex.open(folder, IndexOptions.SMALL, () -> Long.MAX_VALUE)) {
            List<ControlRecord> rules = IntStream.range(0, 100)
                    .<ControlRecord>mapToObj(number -> new ControlRecord.RuleAdded(widest(number)))
                    .toList();
            var sale = EncodedAppend.of("sale", List.of(Event.of("Sold", "seat:A1")));
            index.add(Batch.seal(index.head(), 1, 0, List.of(sale), rules));
        }
        try (var store = new RocksStore(folder, IndexOptions.SMALL)) {
            long bytesRead = store.call(rocks -> {
                rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
                long before = rocks.getPerfContext().getBlockReadByte();
                assertThat(rocks.get(Name.tag("seat:A1").bytes)).isNotNull();
                return rocks.getPerfContext().getBlockReadByte() - before;
            });

            assertThat(bytesRead).isBetween(1L, 4096L);
        }
    }

    /** Expected to fail. The previous release joins up to 64 MiB of them into one value, and RocksDB holds a value whole. */
    @Test
    void aLargePartOfThePreviousReleaseIsSplit(@TempDir Path folder) {
        changeAndCheck(folder, 0, 100, number -> new ControlRecord.RuleAdded(widest(number)), 100);
        try (var store = new RocksStore(folder, IndexOptions.SMALL)) {
            store.call(HugeRulesTest::joinTheLaterParts);
        }
        FileRecord.ofAllIn(folder);

        try (var index = EventIndex.open(folder, IndexOptions.SMALL, () -> Long.MAX_VALUE)) {
            assertThat(index.view().end().rules().size()).isEqualTo(100);
            var sale = EncodedAppend.of("sale", List.of(Event.of("Sold", "seat:A1")));
            index.add(Batch.seal(index.head(), 1, 0, List.of(sale), List.of()));
            index.settle();
        }

        try (var store = new RocksStore(folder, IndexOptions.SMALL)) {
            int heldBytes = store.call(rocks -> rocks.get(ControlValues.keyOfRulesPart(1)).length);
            assumeTrue(
                    heldBytes < 1 << 20,
                    "expected failure: an index of the previous release keeps its large parts of rules");
        }
    }

    private static boolean joinTheLaterParts(RocksDB rocks) throws RocksDBException {
        var joined = new ByteArrayOutputStream();
        joined.write(0);
        for (int number = 1; rocks.get(ControlValues.keyOfRulesPart(number)) instanceof byte[] part; number++) {
            joined.write(part, 1, part.length - 1);
            rocks.delete(ControlValues.keyOfRulesPart(number));
        }
        rocks.put(ControlValues.keyOfRulesPart(1), joined.toByteArray());
        rocks.compactRange();
        return true;
    }

    private static void changeAndCheck(
            Path folder, int from, int to, IntFunction<ControlRecord> change, int rulesLeft) {
        IndexOptions options = IndexOptions.SMALL;
        IndexHead end;
        ChainHead head;
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE)) {
            for (int first = from; first < to; first += 100) {
                var records = IntStream.range(first, Math.min(to, first + 100))
                        .mapToObj(change)
                        .toList();
                index.add(Batch.seal(index.head(), 1, 0, List.of(), records));
            }
            index.settle();
            end = index.view().end();
            head = index.head();
        }
        ContentCheck.require(folder, options, head, end.digest().orElseThrow(), () -> {});
        try (var index = EventIndex.open(folder, options, () -> Long.MAX_VALUE)) {
            RuleSet stored = index.view().end().rules();
            assertThat(stored.size()).isEqualTo(rulesLeft);
            assertThat(ContentDigest.ofRules(stored)).isEqualTo(ContentDigest.ofRules(end.rules()));
        }
    }

    private static Rule widest(int number) {
        return new Rule("promo-" + number, "promo:" + number, false, TYPES, List.of(), 1);
    }
}
