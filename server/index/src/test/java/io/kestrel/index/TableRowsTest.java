package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.encoding.TableRows;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableRowsTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withFlushAge(Duration.ofNanos(1));

    @TempDir
    Path folder;

    private final TreeMap<String, String> expected = new TreeMap<>();

    private boolean hasLongKeys;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void theTableAndItsDigestFollowTheLogThroughFlushesAndRestarts(long seed) {
        var random = new SplittableRandom(seed);
        var ofLog = new LogDigest();
        ChainHead head = ChainHead.EMPTY;
        for (int life = 0; life < 3; life++) {
            try (var index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
                for (int step = 0; step < 100; step++) {
                    Batch batch = Batch.seal(index.head(), 1, 0, List.of(), changes(random));
                    long before = ofLog.value();
                    index.add(batch);
                    ofLog.add(batch);
                    if (random.nextInt(8) == 0 || !index.hasRoom())
                        assertThat(index.flusher().flushOne(random)).isTrue();

                    assertThat(index.view().end().digest()).hasValue(ofLog.value());
                    assertThat(index.digestAt(head, () -> batch)).hasValue(before);
                    assertARangeIsRight(index.view(), random);
                    head = batch.head();
                }
            }
            ContentCheck.require(folder, OPTIONS, head, ofLog.value(), () -> {});
        }
    }

    @Test
    void soTheyDoWithLongNamesAmongShortOnes() {
        hasLongKeys = true;
        theTableAndItsDigestFollowTheLogThroughFlushesAndRestarts(1);
    }

    @Test
    void anAuditFindsARowThatIsGoneWithoutARecord() throws Exception {
        try (var index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
            index.add(Batch.seal(
                    index.head(), 1, 0, List.of(), List.of(new ControlRecord.RowSet(bytes("a"), bytes("1")))));
            assertThat(index.flusher().flushOne(new SplittableRandom(1))).isTrue();
            List<String> written = new ArrayList<>();
            try (var file = index.database().newFile("loss.sst")) {
                file.delete(TableRows.nameOf(bytes("a")));
                file.finish(written);
            }
            index.database().ingest(written);

            try (ContentScan scan = Objects.requireNonNull(index.scanContents())) {
                assertThatThrownBy(scan::step).isInstanceOf(DamagedIndexException.class);
            }
        }
    }

    private List<ControlRecord> changes(SplittableRandom random) {
        List<ControlRecord> records = new ArrayList<>();
        for (int left = random.nextInt(1, 12); left > 0; left--) {
            String key = key(random);
            if (random.nextBoolean()) {
                expected.remove(key);
                records.add(new ControlRecord.RowRemoved(bytes(key)));
            } else {
                String value = "v" + random.nextInt(3);
                expected.put(key, value);
                records.add(new ControlRecord.RowSet(bytes(key), bytes(value)));
            }
        }
        return records;
    }

    private void assertARangeIsRight(IndexView view, SplittableRandom random) {
        String from = random.nextBoolean() ? "" : key(random);
        String before = random.nextBoolean() ? "z" : key(random);
        int limit = random.nextInt(1, random.nextBoolean() ? 4 : 100);
        assertThat(view.rows(bytes(from), bytes(before), limit))
                .map(row -> text(row.key()) + "=" + text(row.value()))
                .isEqualTo(expected.tailMap(from).entrySet().stream()
                        .filter(row -> row.getKey().compareTo(before) < 0)
                        .limit(limit)
                        .map(Object::toString)
                        .toList());
    }

    private String key(SplittableRandom random) {
        String key = "k" + random.nextInt(120);
        return hasLongKeys && random.nextBoolean()
                ? key + (random.nextBoolean() ? "x" : "ж").repeat(random.nextInt(200, 202))
                : key;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
