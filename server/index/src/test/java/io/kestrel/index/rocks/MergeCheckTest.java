package io.kestrel.index.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.StringAppendOperator;

/** A table is spelt as its entries: {@code key=value}, {@code key+addition}, or {@code key-} for a tombstone. */
@Timeout(120)
class MergeCheckTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withThreads(3).withMostFileBytes(16 << 10);

    @TempDir
    Path folder;

    private int tables;

    @BeforeEach
    void prepare() {
        IndexFolder.prepare(folder);
        IndexFolder.emptyStaging(folder);
    }

    /** RocksDB joins wrongly, which passes all its own checks. Afterwards it has the right operator again. */
    @Test
    void aWrongMergeAnswersNothingNorPassesForCheckedAfterARestart() throws RocksDBException {
        try (var store = RocksStore.inUse(folder, OPTIONS);
                var wrong = new StringAppendOperator("?")) {
            CheckedMark.putIn(folder);
            store.settings.database.setMergeOperator(wrong);
            store.reopen(bytes("seat"), _ -> true);
            for (int flush = 0; flush < MergePlan.MOST_RUNS; flush++) store.ingest(write(store, "seat+x"));
            awaitMerges(store);

            assertThatThrownBy(() -> store.get(bytes("seat"), _ -> true)).hasMessageContaining("a merge");
        }
        RocksStore.inUse(folder, OPTIONS).close();
        assertThat(CheckedMark.isIn(folder)).isFalse();
    }

    @Test
    void soundMergesPassAndAreRecorded() throws RocksDBException {
        var random = new SplittableRandom(1);
        Map<String, String> expected = new TreeMap<>();
        try (var store = RocksStore.inUse(folder, OPTIONS)) {
            CheckedMark.putIn(folder);
            for (int flush = 0; flush < 250; flush++) {
                List<String> entries = new ArrayList<>();
                // Some overlap no other table, as time-ordered keys do.
                int first = flush % 5 == 0 ? 10_000 * (flush + 1) : 0;
                for (int n = random.nextInt(30); n < 10_000; n += 1 + random.nextInt(60)) {
                    String key = "%08d".formatted(first + n);
                    String value = Long.toHexString(random.nextLong());
                    switch (random.nextInt(4)) {
                        case 0 -> {
                            expected.remove(key);
                            entries.add(key + "-");
                        }
                        case 1 -> {
                            expected.put(key, value);
                            entries.add(key + "=" + value);
                        }
                        default -> {
                            expected.merge(key, value, String::concat);
                            entries.add(key + "+" + value);
                        }
                    }
                }
                // Most flushes have several files.
                List<String> files = new ArrayList<>();
                for (int part = 0, parts = 1 + flush % 3; part < parts; part++) {
                    var share = entries.subList(entries.size() * part / parts, entries.size() * (part + 1) / parts);
                    files.addAll(write(store, String.join(" ", share)));
                }
                store.ingest(files);
            }
            awaitMerges(store);
            expected.forEach((key, value) ->
                    assertThat(store.getAll(List.of(bytes(key))).getFirst()).isEqualTo(bytes(value)));
        }
        RocksStore.inUse(folder, OPTIONS).close();
        assertThat(CheckedMark.isIn(folder)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a=12 b=3 c+4 d- e- f+6", "a=12 b=3|c+4 d-|f=6"})
    void rightTablesPass(String outputs) throws Exception {
        check(outputs);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a=21 b=3 c+4 d- f+6",
                "a=2 b=3 c+4 d- f+6",
                "a=112 b=3 c+4 d- f+6",
                "a+12 b=3 c+4 d- f+6",
                "a=12 b=0 c+4 d- f+6",
                "a=12 c+4 d- f+6",
                "a=12 b=3 bb=3 c+4 d- f+6",
                "a=12 b=3 c=4 d- f+6",
                "a=12 b=3 c+4 f+6",
                "a=12 b=3 c+4 d- e=5 f+6",
                "b=3 c+4 d- f+6",
                "a=12|c+4 d- f+6",
                "a=12 b=3 c+4|c+4 d- f+6",
                "a=12 b=3 c+4 d-",
                "a=12 b=3 c+4 d- f+6 g=7"
            })
    void wrongOnesDoNot(String outputs) {
        assertThatThrownBy(() -> check(outputs)).isInstanceOf(DamagedIndexException.class);
    }

    /** Of a merge of the two newer tables. */
    private void check(String outputs) throws RocksDBException, IOException {
        try (var store = new RocksStore(folder, OPTIONS)) {
            for (String table : List.of("a=0 c=0 d=0", "a=1 b=0 e=5", "a+2 b=3 c+4 d- e- f+6"))
                store.ingest(write(store, table));
            List<LiveFileMetaData> live = store.call(RocksDB::getLiveFilesMetaData);
            var check = new MergeCheck(
                    folder, new MergePlan(List.of(live.subList(0, 1), live.subList(1, 2)), 1, live.subList(2, 3)));
            String[] written = outputs.split("\\|", -1);
            for (String table : written)
                check.requireRight(Path.of(write(store, table).getFirst()), () -> {});
            check.requireWhole(written.length);
        }
    }

    private static void awaitMerges(RocksStore store) {
        try {
            while (MergePlan.next(store.call(RocksDB::getLiveFilesMetaData), List.of(), OPTIONS.fileBytes())
                            .isPresent()
                    || store.isMerging()) LockSupport.parkNanos(1_000_000);
        } catch (DamagedIndexException _) {
            // The caller's next question meets it.
        }
    }

    private List<String> write(RocksStore store, String entries) throws RocksDBException {
        List<String> paths = new ArrayList<>();
        try (SortedFile file = store.newFile(++tables + ".sst")) {
            for (String entry : entries.split(" ", -1)) {
                String[] parts = entry.splitWithDelimiters("[=+-]", 2);
                switch (parts[1]) {
                    case "=" -> file.put(bytes(parts[0]), bytes(parts[2]));
                    case "+" -> file.append(bytes(parts[0]), bytes(parts[2]));
                    default -> file.delete(bytes(parts[0]));
                }
            }
            file.finish(paths);
        }
        return paths;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
