package io.kestrel.cli.process;

import static io.kestrel.lab.check.Promise.ARCHIVED_INDEX_RESTORES;
import static io.kestrel.lab.check.Promise.ARCHIVE_CATCHES_UP;
import static io.kestrel.lab.check.Promise.ARCHIVE_IS_THE_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.ArchivedIndexes;
import io.kestrel.archive.ArchivedSegment;
import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.archive.store.ObjectStore;
import io.kestrel.client.KestrelClient;
import io.kestrel.disks.Noise;
import io.kestrel.lab.bucket.FaultyBucket;
import io.kestrel.lab.bucket.TestCredentials;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.ArchiveCheck;
import io.kestrel.lab.torture.ArchiveCheck.IndexFile;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.model.Append;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fault run's checks of an archive must fail when a real one has been tampered with. */
@SuppressWarnings("NullAway.Init")
class ArchiveCheckTest extends RealProcessTest {
    private Path folder;
    private FaultyBucket bucket;
    private String hash;

    @BeforeEach
    void archiveALog() throws IOException {
        TestCredentials.useInThisProcess();
        folder = dir.resolve("bucket");
        bucket = closedAfterwards(new FaultyBucket(folder, 5));
        start(options(1)
                .customise(spec -> spec.plusJvmFlags(TestCredentials.jvmFlags())
                        .plusArguments("--archive", bucket.location(), "--archive-interval-ms", "200")
                        .plusArguments(
                                "--archive-checkpoint-seconds", "1", "--segment-mib", "1", "--index-memory-mib", "1")));
        append(15_000);
        await("a checkpoint", () -> check(PATIENCE, Set.of()).containsKey(ARCHIVED_INDEX_RESTORES));
        assertThat(check(PATIENCE, Set.of()))
                .isEqualTo(Map.of(ARCHIVE_CATCHES_UP, true, ARCHIVE_IS_THE_LOG, true, ARCHIVED_INDEX_RESTORES, true));
    }

    @Test
    void anArchiveThatStaysBehindIsNoticed() {
        bucket.close();
        append(100);

        assertThat(check(BRIEFLY, Set.of())).isEqualTo(Map.of(ARCHIVE_CATCHES_UP, false));
    }

    @Test
    void aSegmentThatHoldsOtherEntriesIsNoticed() throws IOException {
        cluster.killAll();
        List<Path> segments = objects(".full.");
        Files.write(segments.get(1), Files.readAllBytes(segments.get(0)));

        assertThat(check(PATIENCE, Set.of())).isEqualTo(Map.of(ARCHIVE_CATCHES_UP, true, ARCHIVE_IS_THE_LOG, false));
    }

    @Test
    void anUploadOfABatchThatNeverCommittedIsNoticedThoughItIsGone() throws IOException {
        cluster.killAll();
        Path real = objects(".full.").getFirst();
        var segment = Objects.requireNonNull(ArchivedSegment.parse(String.valueOf(real.getFileName())));
        byte[] end = segment.last().toBytes();
        end[Fingerprint.UNLINKED_BYTES - 1] ^= 1;
        var other = new ArchivedSegment(segment.before(), Fingerprint.readFrom(ByteBuffer.wrap(end)), 1, false);
        String key = folder.relativize(real.resolveSibling(other.name())).toString();
        try (ObjectStore store = ArchiveLocation.parse(bucket.location()).open()) {
            store.put(key, ByteSource.of(new byte[1]), 1);
            store.delete(key);
        }

        assertThat(check(PATIENCE, Set.of())).isEqualTo(Map.of(ARCHIVE_CATCHES_UP, true, ARCHIVE_IS_THE_LOG, false));
    }

    @Test
    void checkpointsThatAreAllRefusedAreExcusedOnlyByDamageToTheirOwnFiles() throws IOException {
        cluster.killAll();
        Set<IndexFile> tables = new HashSet<>();
        try (ObjectStore store = new ArchiveLocation.Folder(folder).open()) {
            ArchivedIndexes indexes = Archive.open(store, PATIENCE).indexes();
            for (ArchivedIndex checkpoint : indexes.list()) {
                for (ArchivedIndex.File file : indexes.filesOf(checkpoint)) {
                    if (!file.name().endsWith(".sst") || !tables.add(new IndexFile(checkpoint.node(), file.name())))
                        continue;
                    // As if it had been wrong before its upload, so that the archive's own checksums are right.
                    indexes.put(checkpoint.node(), file, (_, length) -> new byte[length]);
                }
            }
        }
        Set<IndexFile> others = new HashSet<>(Set.of(new IndexFile("n1", "999999.sst")));
        tables.forEach(table -> others.add(new IndexFile("n2", table.name())));

        assertThat(check(PATIENCE, others))
                .isEqualTo(Map.of(ARCHIVE_CATCHES_UP, true, ARCHIVE_IS_THE_LOG, true, ARCHIVED_INDEX_RESTORES, false));
        assertThat(check(PATIENCE, tables)).isEqualTo(Map.of(ARCHIVE_CATCHES_UP, true, ARCHIVE_IS_THE_LOG, true));
    }

    /** Whether each promise that was checked held. */
    private Map<Promise, Boolean> check(Duration timeToCatchUp, Set<IndexFile> damaged) {
        Map<Promise, Boolean> results = new EnumMap<>(Promise.class);
        ArchiveCheck.Observer observer = (promise, held, _) -> results.merge(promise, held, Boolean::logicalAnd);
        new ArchiveCheck(bucket, folder, dir.resolve("restored"), observer, _ -> {})
                .run(() -> Optional.of(hash), timeToCatchUp, damaged);
        return results;
    }

    private void append(int events) {
        KestrelClient client = client();
        for (int done = 0; done < events; done += 100) {
            committed(client.append(Append.of(IntStream.range(done, done + 100)
                    .mapToObj(i -> Event.of("Poster", "poster:" + i).withData(Data.wrap(Noise.bytes(i, 200))))
                    .toList())));
        }
        byte[] start =
                ChainHead.EMPTY.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array();
        hash = client.admin()
                .batchesAfter(client.history().orElseThrow(), start, true)
                .headHash();
    }

    private List<Path> objects(String partOfName) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().contains(partOfName))
                    .sorted()
                    .toList();
        }
    }
}
