package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.MalformedBatchException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivedLogTest {
    private static final UUID HISTORY = new UUID(1, 1);

    private final MemoryStore store = new MemoryStore();
    private final MemoryLog log = new MemoryLog("SeatSold");

    /** Between any two calls of one uploader the log may grow, the others may take a turn, or the call may fail. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void uploadersThatInterruptEachOtherAndFailNeverLoseAnEntry(int seed) throws IOException {
        var random = new Random(seed);
        ArchivedLog archived = archived();
        List<LogUploader> idle = new ArrayList<>();
        for (int i = 0; i < 3; i++)
            idle.add(new LogUploader(archived, log, seed % 2 == 0 ? 12_000 : random.nextInt(2_000, 20_000)));
        var reached = new AtomicLong();
        Runnable takeATurn = () -> {
            Collections.shuffle(idle, random);
            LogUploader uploader = idle.removeLast();
            try {
                long committed = log.grow(random.nextInt(3)).lastIndex();
                if (uploader.findEnd().index() < committed) uploader.uploadNext(committed);
            } catch (IOException failedCall) {
                // Its next turn begins with a listing.
            }
            idle.add(uploader);
        };
        store.between = () -> {
            assertThat(coveredThrough()).isGreaterThanOrEqualTo(reached.get());
            reached.set(coveredThrough());
            if (!idle.isEmpty() && random.nextInt(8) == 0) takeATurn.run();
            if (random.nextInt(100) == 0) throw new AccessDeniedException("planted");
        };
        while (log.lastIndex() < 500) takeATurn.run();

        store.between = () -> {};
        catchUp(idle.getFirst());
        assertThat(readAll()).isEqualTo(log.heads());
        assertThat(store.keysWith(".partial.")).hasSizeLessThan(50);
    }

    @Test
    void aVoterWithSmallerSegmentsGoesOnFromALargePartialOne() throws IOException {
        catchUp(new LogUploader(archived(), log, 1 << 20), 100);
        catchUp(new LogUploader(archived(), log, 2_000), 100);

        assertThat(readAll()).isEqualTo(log.heads());
    }

    @Test
    void aSlowClusterLeavesFewSegmentsAndUploadsEachEntryOnlyAFewTimes() throws IOException {
        var uploader = new LogUploader(archived(), log, 1 << 30);
        for (int i = 0; i < 1_500; i++) {
            log.grow(1);
            catchUp(uploader);
            assertThat(store.objects).hasSizeLessThan(34);
        }
        long once = log.records.stream()
                .mapToLong(record -> record.header().recordBytes())
                .sum();
        assertThat(store.bytesPut).isLessThan(4 * once);
        assertThat(readAll()).isEqualTo(log.heads());
    }

    @Test
    void aLogOfMoreSegmentsThanOneListingHoldsIsFoundAndReadWhole() throws IOException {
        log.grow(2 * ArchivedLog.MOST_FULL_SEGMENTS + 3);
        catchUp(new LogUploader(archived(), log, 1));

        assertThat(new LogUploader(archived(), log, 1).findEnd().index()).isEqualTo(log.lastIndex());
        assertThat(ArchiveReader.endOf(archived()).index()).isEqualTo(log.lastIndex());
        assertThat(readAll()).isEqualTo(log.heads());
    }

    @Test
    void aReaderGoesOnWhenItsSegmentsAreReplaced() throws IOException {
        var uploader = new LogUploader(archived(), log, 5_000);
        for (int i = 0; i < 5; i++) catchUp(uploader, 2);
        var reader = new ArchiveReader(archived(), ArchiveReader.START);
        List<ChainHead> read =
                new ArrayList<>(List.of(Objects.requireNonNull(reader.next()).head()));
        List<String> listed = store.keysWith(".partial.");

        catchUp(uploader, 40);
        assertThat(store.objects.keySet()).doesNotContainAnyElementsOf(listed);

        while (reader.next() instanceof Batch batch) read.add(batch.head());
        assertThat(read).isEqualTo(log.heads());
    }

    @Test
    void aMissingSegmentIsNoEndAndAnUploaderStoresItAgain() throws IOException {
        var running = new LogUploader(archived(), log, 2_000);
        catchUp(running, 100);
        List<String> whole = store.keysWith("");
        store.objects.remove(whole.get(2));
        assertThatThrownBy(this::readAll).hasMessageContaining("a segment is missing");

        catchUp(new LogUploader(archived(), log, 2_000));
        assertThat(store.keysWith("")).isEqualTo(whole);

        store.objects.clear();
        catchUp(running);
        assertThat(store.keysWith("")).isEqualTo(whole);
    }

    @Test
    void aBackupThatHasLostItsLastSegmentIsNotTakenForWhole() throws IOException {
        var appender = new BatchAppender(archived(), ArchiveReader.START, 1_000);
        for (var record : log.grow(30).records) {
            if (record.batch() instanceof Batch batch) appender.add(batch);
        }
        appender.finish();
        assertThat(readAll()).isEqualTo(log.heads());

        store.objects.remove(store.keysWith("/log/").getLast());
        assertThatThrownBy(this::readAll).hasMessageContaining("a segment is missing");
    }

    @Test
    void onlyTheHighestMarkOfTheEndIsKept() throws IOException {
        for (long index : new long[] {7, 12, 9, 10}) archived().markEnd(index, Deletions.AT_ONCE);
        assertThat(archived().markedEnd()).isEqualTo(12);

        archived().markEnd(13, Deletions.AT_ONCE);
        assertThat(store.keysWith("/ends/")).hasSize(1);
    }

    @Test
    void aDamagedByteIsRefused() throws IOException {
        catchUp(new LogUploader(archived(), log, 2_000), 30);
        byte[] bytes = store.objects.lastEntry().getValue();
        bytes[bytes.length - 1] ^= 1;

        assertThatThrownBy(this::readAll).hasMessageContaining("damaged after position");
    }

    @Test
    void aNameThatIsDamagedInOneListingIsAskedForAgainAndAStrangersFileIsLeftAlone() throws IOException {
        store.objects.put("notes.txt", new byte[1]);
        assertThatThrownBy(this::archived).hasMessageContaining("neither empty nor an archive");
        store.objects.clear();
        catchUp(new LogUploader(archived(), log, 2_000), 30);
        String key = store.objects.lastKey();
        store.objects.put("notes.txt", new byte[1]);
        store.objects.put(key + ".copy", new byte[1]);
        catchUp(new LogUploader(archived(), log, 2_000), 1);

        ArchivedLog archived = archived();
        store.damagesNextPage = true;
        assertThat(ArchiveReader.endOf(archived)).isEqualTo(log.fingerprintAt(31));
        assertThat(readAll()).isEqualTo(log.heads());
    }

    @Test
    void anotherHistoryOrAnotherLogIsNeverAdded() throws IOException {
        catchUp(new LogUploader(archived(), log, 2_000), 30);
        List<String> before = store.keysWith("");

        assertThatThrownBy(() -> Archive.of(new UUID(2, 2), Archive.Kind.CLUSTER, store, Duration.ZERO))
                .hasMessageContaining("is a backup of history " + HISTORY);
        assertThatThrownBy(() -> Archive.of(HISTORY, Archive.Kind.BACKUP, store, Duration.ZERO))
                .hasMessageContaining("by itself");
        var fork = new MemoryLog("SeatHeld").grow(5);
        var forked = new LogUploader(archived(), fork, 2_000);
        // It lags, so it cannot tell yet.
        forked.findEnd();
        fork.grow(35);
        assertThatThrownBy(() -> forked.uploadNext(40)).hasMessageContaining("not this cluster's");
        assertThat(store.keysWith("")).isEqualTo(before);
    }

    @Test
    void twoClustersThatTakeOnePlaceAtOnceAreKeptApartAndTold() throws IOException {
        ArchivedLog theirs = Archive.of(new UUID(2, 2), Archive.Kind.CLUSTER, store, Duration.ZERO)
                .log();
        ArchivedLog ours = archived();
        new LogUploader(theirs, new MemoryLog("SeatHeld").grow(9), 2_000).uploadNext(9);
        catchUp(new LogUploader(ours, log, 2_000), 5);

        assertThat(ArchiveReader.endOf(ours)).isEqualTo(log.fingerprintAt(5));
        assertThatThrownBy(this::archived).hasMessageContaining("several archives");
    }

    @Test
    void aBatchWhoseHashIsWrongIsNotStored() {
        byte[] payload = log.grow(5).entry(5).payload();
        payload[payload.length - 1] ^= 1;

        assertThatThrownBy(() -> catchUp(new LogUploader(archived(), log, 2_000)))
                .isInstanceOf(MalformedBatchException.class);
        assertThat(store.objects).isEmpty();
    }

    private ArchivedLog archived() throws IOException {
        return Archive.of(HISTORY, Archive.Kind.CLUSTER, store, Duration.ZERO).log();
    }

    private void catchUp(LogUploader uploader, int moreEntries) throws IOException {
        log.grow(moreEntries);
        catchUp(uploader);
    }

    private void catchUp(LogUploader uploader) throws IOException {
        Set<ArchivedSegment> uploaded = new HashSet<>();
        while (uploader.findEnd().index() < log.lastIndex()) {
            assertThat(uploaded.add(uploader.uploadNext(log.lastIndex())))
                    .as("it uploads something new")
                    .isTrue();
        }
    }

    private List<ChainHead> readAll() throws IOException {
        var reader = new ArchiveReader(Archive.open(store, Duration.ZERO).log(), ArchiveReader.START);
        List<ChainHead> heads = new ArrayList<>();
        while (reader.next() instanceof Batch batch) heads.add(batch.head());
        return heads;
    }

    /** Worked out apart from the code under test. The keys sort by their last entry. */
    private long coveredThrough() {
        long covered = 0;
        for (String key : store.objects.keySet()) {
            var segment = Objects.requireNonNull(ArchivedSegment.parse(key.substring(key.lastIndexOf('/') + 1)));
            if (segment.before().index() <= covered) covered = segment.last().index();
        }
        return covered;
    }
}
