package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.ControlValues;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One index is copied. Another, of the same log but flushed differently, says what the copy must hold. */
@SuppressWarnings("NullAway.Init")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CopiedIndexTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withThreads(2);
    private static final long ALL = Long.MAX_VALUE;

    private interface Change {
        /** Null deletes the entry. */
        byte @Nullable [] apply(byte[] value);
    }

    private Path dir;

    private final History history = new History(ChainHead.EMPTY);
    /** With more types than there are codes. */
    private final RandomTraffic traffic = new RandomTraffic(new SplittableRandom(1), 5000).withControlRecords();

    private ChainHead head;
    private long digest;
    private int copies;

    @BeforeAll
    void indexOneLogTwice(@TempDir Path folder) {
        dir = folder;
        try (var source = open("source");
                var witness = EventIndex.open(dir.resolve("witness"), IndexOptions.SMALL, () -> ALL)) {
            for (int i = 0; i < 1200; i++) traffic.commitTo(history);
            var rule = new Rule("last", "seat:", true, List.of("Sold"), List.of(), 1);
            history.commit(Map.of(), List.of(new ControlRecord.RuleAdded(rule)));
            history.batches.forEach(source::add);
            source.settle();
            head = history.head();
            history.batches.forEach(witness::add);
            List<Batch> later = new ArrayList<>();
            for (int i = 0; i < 20; i++) later.add(history.append("later" + i, Event.of("Later", "fan:" + i)));
            later.forEach(witness::add);
            digest = witness.digestAt(head, later.iterator()::next).orElseThrow();
        }
    }

    @Test
    void aSoundCopyPassesAndGoesOnLikeAnyIndex() throws IOException {
        Path copy = copy();
        check(copy);
        EventIndex.replace(dir.resolve("receiver"), copy);
        try (var receiver = open("receiver");
                var witness = open("witness")) {
            history.batches.stream()
                    .filter(batch -> head.isBefore(batch.head()))
                    .forEach(receiver::add);
            for (int i = 0; i < 300; i++) traffic.interrogate(receiver.view(), history);
            assertThat(receiver.view().end().digest())
                    .isPresent()
                    .isEqualTo(witness.view().end().digest());
        }
    }

    @Test
    void aCopyHasItsFilterOfKeysAndItsSummariesBeforeAnyUpkeepAndNoneFromItsSource() throws IOException {
        Path copy = copy();
        Path smuggled = Files.write(copy.resolve("0-1-1.tags"), new byte[9]);
        check(copy);

        assertThat(smuggled).doesNotExist();
        requireComplete(copy);
    }

    private void requireComplete(Path folder) {
        // This holds each summary and each key against RocksDB.
        assertThat(new ClosedIndexCheck(folder).problems()).isEmpty();
        try (var index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            assertThat(index.summaries().isWhole()).isTrue();
            long before = index.fileReads();
            for (int n = 0; n < 1000; n++)
                assertThat(index.view().lookUp("new-" + n)).isNull();
            assertThat(index.fileReads() - before).isLessThan(30);
        }
    }

    @Test
    void aCheckThatIsEndedHalfWayLeavesNothingThatAStartBelieves() throws IOException {
        Path copy = copy();
        assertThatThrownBy(() -> ContentCheck.requireAndComplete(copy, OPTIONS, ChainHead.EMPTY, head, digest, () -> {
                    if (Stream.of(copy.toFile().list()).anyMatch(name -> name.endsWith(".tags.new")))
                        throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);

        assertThat(copy).isDirectoryNotContaining("glob:**.tags*");
        assertThat(copy.resolve("keys/manifest")).doesNotExist();
    }

    @Test
    void whateverIsMissingOrChangedIsFoundThoughEveryChecksumIsRight() throws IOException {
        BiPredicate<byte[], byte[]> tail = (key, _) -> key[0] == Name.TAG;
        BiPredicate<byte[], byte[]> committedKey = (key, value) -> key[0] == Name.TIMED_KEY && value[0] != 0;
        BiPredicate<byte[], byte[]> closedKey = (key, value) -> key[0] == Name.TIMED_KEY && value[0] == 0;
        refused(tail, _ -> null);
        refused((key, _) -> key[0] == Name.TYPE, _ -> null);
        refused((key, _) -> key[0] == Name.BLOCK, _ -> null);
        refused(committedKey, _ -> null);
        refused(closedKey, _ -> null);
        refused(committedKey, CopiedIndexTest::withLastBitFlipped);
        refused(tail, CopiedIndexTest::withLastBitFlipped);
        refused((key, _) -> Arrays.equals(key, ControlValues.rulesKey()), _ -> null);
        refused((key, _) -> Arrays.equals(key, IndexFiles.typeCodeKey(1)), _ -> Name.type("Other").bytes);
        refused((key, _) -> Arrays.equals(key, IndexCheckpoint.key()), CopiedIndexTest::withLastBitFlipped);
        refused((key, _) -> Arrays.equals(key, ContentDigest.key()), CopiedIndexTest::withLastBitFlipped);
        // The one posting that would sell a seat twice.
        refused(
                (key, value) ->
                        key[0] == Name.TAG && PostingBlock.decode(value, false).size() > 1,
                value -> {
                    PostingBlock whole = PostingBlock.decode(value, false);
                    return whole.cutAfter(whole.newest() - 1).encode(new Varints.Writer());
                });
        // Every posting is there, but a count would be off by one.
        refused(
                (key, value) ->
                        key[0] == Name.TAG && PostingBlock.decode(value, false).after() > 0,
                value -> {
                    var in = new Varints.Reader(value);
                    var before = new Varints.Writer();
                    for (int i = 0; i < 4; i++) before.add(in.next());
                    byte[] changed = value.clone();
                    changed[before.take().length] ^= 1;
                    return changed;
                });
    }

    @Test
    void aFileThatIsDamagedOrMissingIsFound() throws IOException {
        Path copy = copy();
        Path table;
        try (var tables = Files.newDirectoryStream(copy, "*.sst")) {
            table = tables.iterator().next();
        }
        byte[] bytes = Files.readAllBytes(table);
        Files.delete(table);
        assertThatThrownBy(() -> check(copy)).isInstanceOf(DamagedIndexException.class);
        bytes[0] ^= 1;
        Files.write(table, bytes);
        assertThatThrownBy(() -> check(copy)).isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void aWitnessGivesTheSameDigestAfterTheRulesHaveChanged() {
        var log = new History(ChainHead.EMPTY);
        try (var witness = open("changing")) {
            Map<ChainHead, OptionalLong> atTheTime = new LinkedHashMap<>();
            for (int most = 1; most <= 5; most++) {
                var rule = new Rule("few", "seat:", true, List.of("Sold"), List.of(), most);
                log.commit(Map.of(), List.of(new ControlRecord.RuleAdded(rule)));
                witness.add(log.batches.getLast());
                witness.add(log.append("key" + most, Event.of("Sold", "seat:" + most)));
                atTheTime.put(log.head(), witness.digestAt(log.head(), () -> null));
            }
            atTheTime.forEach((earlier, then) -> {
                var later = log.batches.stream().dropWhile(batch -> !earlier.accepts(batch));
                assertThat(witness.digestAt(earlier, later.iterator()::next))
                        .isPresent()
                        .isEqualTo(then);
            });
        }
    }

    @Test
    void aWitnessReadsOnlyAFewBatchesHoweverFarItHasGoneOn() {
        var log = new History(ChainHead.EMPTY);
        Event[] views = Stream.generate(() -> Event.of("Viewed"))
                .limit(DigestMarks.EVENTS_APART / 4)
                .toArray(Event[]::new);
        try (var witness = EventIndex.open(dir.resolve("busy"), IndexOptions.SMALL, () -> ALL)) {
            Map<ChainHead, OptionalLong> atTheTime = new LinkedHashMap<>();
            for (int n = 0; n < 30; n++) {
                witness.add(log.append("key" + n, views));
                atTheTime.put(log.head(), witness.view().end().digest());
            }
            atTheTime.forEach((earlier, then) -> {
                var few = log.after(earlier).stream().limit(4).iterator();
                assertThat(witness.quickDigestAt(earlier, few::next))
                        .isPresent()
                        .isEqualTo(then);
                var foreign = new ChainHead(earlier.position(), ChainHead.EMPTY.hash(), earlier.timestampMillis());
                assertThat(witness.quickDigestAt(foreign, log.after(earlier).iterator()::next))
                        .isEmpty();
            });
        }
    }

    @Test
    void thereIsNoDigestForAnotherLogOrAcrossAChangeOfRulesBeforeTheStart() {
        try (var witness = open("witness")) {
            var foreign = new ChainHead(head.position(), ChainHead.EMPTY.hash(), head.timestampMillis());
            assertThat(witness.digestAt(foreign, after(head)::next)).isEmpty();
            assertThat(witness.digestAt(ChainHead.EMPTY, after(ChainHead.EMPTY)::next))
                    .isEmpty();
            assertThat(witness.digestAt(head, after(head)::next)).isEqualTo(OptionalLong.of(digest));
        }
    }

    @Test
    void anIndexThatAnEarlierReleaseAddedToHasNoDigest() throws IOException {
        Path copy = changed(
                (key, _) -> Arrays.equals(key, ContentDigest.key()), _ -> ContentDigest.encode(ChainHead.EMPTY, 0));
        try (var index = EventIndex.open(copy, OPTIONS, () -> ALL)) {
            index.add(after(head).next());
            assertThat(index.view().end().digest()).isEmpty();
        }
    }

    @Test
    void butItPassesByItsContentsAlone() throws IOException {
        Path copy = changed((key, _) -> Arrays.equals(key, ContentDigest.key()), _ -> null);
        check(copy);
        assertThatThrownBy(() -> ContentCheck.require(copy, OPTIONS, head, digest + 1, () -> {}))
                .isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void anIndexOnAMountOfItsOwnIsSetAsideAndReplaced() throws IOException {
        Path mounted = copy();

        EventIndex.setAside(asMountPoint(mounted));
        try (var empty = EventIndex.open(mounted, OPTIONS, () -> ALL)) {
            assertThat(empty.head()).isEqualTo(ChainHead.EMPTY);
        }
        Path again = asMountPoint(mounted);
        Path copy = copy();
        check(copy);
        EventIndex.replace(again, again.resolveSibling(String.valueOf(copy.getFileName())));
        requireComplete(mounted);

        check(mounted);
        check(mounted.resolve("damaged"));
    }

    /** The first change is the attempt to rename the folder, which Linux refuses. */
    private Path asMountPoint(Path folder) throws IOException {
        var refuses = new AtomicBoolean(true);
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                if (refuses.getAndSet(false)) throw new FileSystemException("index", null, "Device or resource busy");
            }
        };
        return new FaultyDisk(dir.resolve("undo" + copies++), health, _ -> true).wrap(folder);
    }

    private Iterator<Batch> after(ChainHead earlier) {
        return history.batches.stream()
                .filter(batch -> earlier.isBefore(batch.head()))
                .iterator();
    }

    private void refused(BiPredicate<byte[], byte[]> which, Change change) throws IOException {
        Path copy = changed(which, change);
        assertThatThrownBy(() -> check(copy)).as("copy %d", copies).isInstanceOf(DamagedIndexException.class);
    }

    /** A copy in which RocksDB itself has replaced or deleted the first entry of a kind. */
    private Path changed(BiPredicate<byte[], byte[]> which, Change change) throws IOException {
        Path copy = copy();
        try (var store = new RocksStore(copy, OPTIONS)) {
            store.call(rocks -> {
                try (var entries = rocks.newIterator()) {
                    entries.seekToFirst();
                    while (entries.isValid() && !which.test(entries.key(), entries.value())) entries.next();
                    assertThat(entries.isValid())
                            .as("the index has such an entry")
                            .isTrue();
                    if (change.apply(entries.value()) instanceof byte[] value) rocks.put(entries.key(), value);
                    else rocks.delete(entries.key());
                }
                rocks.compactRange();
                return true;
            });
        }
        return copy;
    }

    private Path copy() throws IOException {
        Path copy = dir.resolve("copy" + ++copies);
        try (var source = EventIndex.openWithoutFlushing(dir.resolve("source"), OPTIONS, () -> ALL, ChainHead.EMPTY)) {
            assertThat(source.checkpointTo(copy)).isEqualTo(head);
        }
        return copy;
    }

    private void check(Path copy) {
        ContentCheck.requireAndComplete(copy, OPTIONS, ChainHead.EMPTY, head, digest, () -> {});
    }

    private EventIndex open(String name) {
        return EventIndex.open(dir.resolve(name), OPTIONS, () -> ALL);
    }

    private static byte[] withLastBitFlipped(byte[] value) {
        byte[] changed = value.clone();
        changed[changed.length - 1] ^= 1;
        return changed;
    }
}
