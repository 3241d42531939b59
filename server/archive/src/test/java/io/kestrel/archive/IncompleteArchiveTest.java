package io.kestrel.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.compress.CompressedFile;
import io.kestrel.log.compress.DamagedBlockException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive or a backup that lacks something, or a log that does: what is mended, what is saved, and what is left alone. */
class IncompleteArchiveTest {
    private final MemoryStore store = new MemoryStore();
    private final MemoryLog log = new MemoryLog("SeatSold");
    private final List<ChainHead> read = new ArrayList<>();

    @Test
    void aLogThatWasRolledBackNeitherFillsAGapNorDeletesWhatLiesBeyondIt() throws IOException {
        var uploader = new LogUploader(cluster(), log, 1 << 20);
        for (int i = 0; i < 5; i++) catchUp(uploader, log.grow(4));
        store.objects.pollFirstEntry();
        List<String> onlyCopies = store.keysWith("");

        MemoryLog fork = log.forkAfter(4, "SeatHeld").grow(1);
        assertThatThrownBy(() -> catchUp(new LogUploader(cluster(), fork, 1 << 20), fork))
                .hasMessageContaining("cannot compare");
        fork.grow(30);
        assertThatThrownBy(() -> catchUp(new LogUploader(cluster(), fork, 1 << 20), fork))
                .hasMessageContaining("not this cluster's");
        assertThat(store.keysWith("")).isEqualTo(onlyCopies);
    }

    @Test
    void aLogWithFewerEntriesButLaterEventsIsAFork() {
        Fingerprint archived = log.grow(20).fingerprintAt(20);
        MemoryLog fork = log.forkAfter(4, "SeatHeld");
        var comparison = new LogComparison(fork);
        assertThat(comparison.isOwn(archived)).as("it may only lag").isFalse();
        assertThat(new LogComparison(log.forkAfter(18, "SeatSold")).isOwn(log.fingerprintAt(19)))
                .as("it lags by an entry that is no batch")
                .isFalse();

        fork.growByABatchOf(100);

        assertThatThrownBy(() -> comparison.isOwn(archived)).isInstanceOf(ForkedArchiveException.class);
    }

    @Test
    void aBackupWithAGapIsNotMendedFromAClusterThatWasRolledBack() throws IOException {
        backUp(log.grow(30), 1).finish();
        store.objects.remove(store.keysWith("/log/").get(2));
        List<String> before = store.keysWith("");

        assertThatThrownBy(() ->
                        backUp(log.forkAfter(10, "SeatHeld").grow(40), 1 << 20).finish())
                .hasMessageContaining("not those in the backup");
        assertThat(store.keysWith("")).isEqualTo(before);
    }

    @Test
    void aGapIsFilledByOneSegmentThatReachesBeyondAWholeListing() throws IOException {
        backUp(log.grow(2 * ArchivedLog.MOST_FULL_SEGMENTS), 1).finish();
        store.objects.remove(store.keysWith("/log/").get(2));
        assertThatThrownBy(() -> readAll(backup())).hasMessageContaining("a segment is missing");

        backUp(log, 1 << 30).finish();

        assertThat(readAll(backup())).isEqualTo(log.heads());
    }

    @Test
    void anUploaderAndARepairGoOnFromSuchASegmentToo() throws IOException {
        int entries = ArchivedLog.MOST_FULL_SEGMENTS + 50;
        catchUp(new LogUploader(cluster(), log, 1), log.grow(entries));
        store.objects.remove(store.keysWith("/log/").get(2));
        var uploader = new LogUploader(cluster(), log, log.bytesAfter(2));

        assertThat(uploader.findEnd().index()).isEqualTo(2);
        assertThat(uploader.uploadNext(entries).isFull()).isTrue();

        assertThat(uploader.findEnd().index()).isEqualTo(entries);
        assertThat(uploader.findEnd().index()).isEqualTo(entries);
        assertThat(new ArchivedEntries(cluster(), () -> {}).leadingTo(log.fingerprintAt(3), 3, 3, 1))
                .hasSize(1);
    }

    @Test
    void aBackupIsUnfinishedFromARunsFirstSegmentUntilItsEnd() throws IOException {
        for (int run = 0; run < 2; run++) {
            BatchAppender interrupted = backUp(log.grow(30), 1_000);
            long stored = ArchiveReader.endOf(backup()).chain().position();
            assertThatThrownBy(this::requireFinished).hasMessageContainingAll("unfinished", "--through " + stored);

            interrupted.finish();
            requireFinished();
        }
    }

    @Test
    void aPlaceWithCheckpointsAloneIsNoArchive() throws IOException {
        archive(Archive.Kind.CLUSTER).indexes().publish(new ArchivedIndex(ChainHead.EMPTY, 1, "n1"), List.of());

        assertThatThrownBy(this::requireFinished).hasMessageContaining("none of the log");
    }

    /** With small segments the next upload would be a full one, which has the damaged entry in it. */
    @Test
    void damageToTheLastArchivedEntryStopsNeitherTheArchiveNorItsOwnRepair() throws IOException {
        for (int last = 10; last < 19; last++) {
            store.objects.clear();
            var own = new MemoryLog("SeatSold").grow(last);
            var uploader = new LogUploader(cluster(), own, own.bytesAfter(0) + 1);
            catchUp(uploader, own);
            own.grow(30).damaged.add((long) last);

            catchUp(uploader, own);

            Fingerprint anchor = own.fingerprintAt(last + 1);
            assertThat(new ArchivedEntries(cluster(), () -> {}).leadingTo(anchor, last, last, 1))
                    .hasSize(1);
            own.damaged.clear();
            catchUp(uploader, own.grow(30));
            assertThat(readAll(cluster())).isEqualTo(own.heads());
        }
    }

    @Test
    void damageDoesNotHideAFork() throws IOException {
        catchUp(new LogUploader(cluster(), log, 1 << 20), log.grow(13));
        MemoryLog fork = log.forkAfter(4, "SeatHeld").grow(20);
        fork.damaged.add(13L);

        assertThatThrownBy(() -> new LogUploader(cluster(), fork, 1 << 20).findEnd())
                .hasMessageContaining("not this cluster's");
    }

    @Test
    void aDamagedBlockCostsNoEntryBeforeIt() throws IOException {
        catchUp(new LogUploader(cluster(), log, 1 << 30), log.grow(2_000));
        byte[] bytes = store.objects.lastEntry().getValue();
        bytes[bytes.length - 1] ^= 1;

        assertThatThrownBy(() -> readAll(cluster())).hasMessageContaining("damaged after position");

        // Every record is longer than 64 bytes, so a block of 16 KiB has parts of 256 at most.
        assertThat(read).hasSizeGreaterThan(log.heads().size() - 256);
        assertThat(log.heads()).startsWith(read.toArray(ChainHead[]::new));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 2_000})
    void aFlippedBitInTheHeaderOfASegmentCostsNoEntry(int entries) throws IOException {
        catchUp(new LogUploader(cluster(), log, 1 << 30), log.grow(entries));
        byte[] bytes = store.objects.lastEntry().getValue();

        for (int at = 0; at < CompressedFile.HEADER_BYTES; at++) {
            bytes[at] ^= 1;
            read.clear();
            readAll(cluster());
            assertThat(read).isEqualTo(log.heads());
            bytes[at] ^= 1;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 2_000})
    void aDamagedHeaderHidesNoOtherDamage(int entries) throws IOException {
        catchUp(new LogUploader(cluster(), log, 1 << 30), log.grow(entries));
        ArchivedSegment segment = cluster().after(0).chain().getLast();
        byte[] bytes = store.objects.lastEntry().getValue();
        bytes[0] ^= 1;

        for (int at = CompressedFile.HEADER_BYTES; at < bytes.length; at += at < 200 ? 1 : bytes.length / 50) {
            bytes[at] ^= (byte) 0x80;
            assertThatThrownBy(() -> cluster().open(segment).read(0, (int) segment.bytes()))
                    .as("byte %d", at)
                    .isInstanceOf(DamagedBlockException.class);
            bytes[at] ^= (byte) 0x80;
        }
    }

    private Archive archive(Archive.Kind kind) throws IOException {
        return Archive.of(new UUID(1, 1), kind, store, Duration.ZERO);
    }

    private ArchivedLog cluster() throws IOException {
        return archive(Archive.Kind.CLUSTER).log();
    }

    private ArchivedLog backup() throws IOException {
        return archive(Archive.Kind.BACKUP).log();
    }

    private void requireFinished() throws IOException {
        Archive.open(store, Duration.ZERO).requireFinished();
    }

    /** A run, all but its last step. */
    private BatchAppender backUp(MemoryLog source, long segmentBytes) throws IOException {
        Fingerprint end = ArchiveReader.endOf(backup());
        var appender = new BatchAppender(backup(), end, segmentBytes);
        for (var record : source.records) {
            if (record.batch() instanceof Batch batch && end.chain().isBefore(batch.head())) appender.add(batch);
        }
        return appender;
    }

    private static void catchUp(LogUploader uploader, MemoryLog source) throws IOException {
        while (uploader.findEnd().index() < source.lastIndex()) uploader.uploadNext(source.lastIndex());
    }

    private List<ChainHead> readAll(ArchivedLog archived) throws IOException {
        read.clear();
        var reader = new ArchiveReader(archived, ArchiveReader.START);
        while (reader.next() instanceof Batch batch) read.add(batch.head());
        return read;
    }
}
