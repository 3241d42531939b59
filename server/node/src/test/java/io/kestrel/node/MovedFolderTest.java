package io.kestrel.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.seal.SealDirectory;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.disks.PowerCut;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.Disk;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.Segment;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MovedFolderTest {
    private static final int SALES = 20;
    private static final int FILES = 30;

    private final AtomicInteger syncs = new AtomicInteger();

    @TempDir
    Path root;

    @Test
    void aCopyThatNobodySyncedSurvivesAPowerCutOnceItsNodeHasServed() throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(SALES);
            voters.stop("n1");
            Path moved = disk().wrap(root.resolve("moved"));
            copy(voters.folder("n1"), moved);

            voters.start("n1", moved, config -> config);
            voters.sell(1);
            voters.stop("n1");
            PowerCut.apply(root.resolve("undo"), PowerCut.Survivors.NONE, new SplittableRandom(1));

            LogCheck log = LogCheck.of(root.resolve("moved/log"), ChainHead.EMPTY, _ -> {});
            assertThat(log.problems()).isEmpty();
            assertThat(log.last().chain().position()).isEqualTo(SALES + 1);
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** As {@code rsync} does when it moves a folder back: it leaves the files alone that have not changed. */
    @Test
    void soDoFilesThatWereCopiedIntoAFolderThatStayed() throws IOException {
        assertAReplacedSegmentSurvives(_ -> {});
    }

    @Test
    void aStartWithNoSealGoesByNoClock() throws IOException {
        assertAReplacedSegmentSurvives(folder -> {
            SealDirectory.usual().removeSealsOf(folder);
            makeTheLastStartLookLaterThanTheCopy(folder);
        });
    }

    @Test
    void norDoesOneThatStillHasItsSeal() throws IOException {
        assertAReplacedSegmentSurvives(MovedFolderTest::makeTheLastStartLookLaterThanTheCopy);
    }

    private void assertAReplacedSegmentSurvives(ThrowingConsumer<Path> beforeTheStart) throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(SALES);
            voters.stop("n1");
            Path folder = disk().wrap(voters.folder("n1"));
            Path segment = new Segment(1, 1).file(folder.resolve("log"));
            byte[] bytes = Files.readAllBytes(segment);
            Files.delete(segment);
            Disk.syncDirectory(folder.resolve("log"));
            Files.write(segment, bytes);
            beforeTheStart.accept(voters.folder("n1"));

            voters.start("n1", folder, config -> config);
            voters.sell(1);
            voters.stop("n1");
            PowerCut.apply(root.resolve("undo"), PowerCut.Survivors.NONE, new SplittableRandom(1));

            assertThat(LogCheck.of(voters.folder("n1").resolve("log"), ChainHead.EMPTY, _ -> {})
                            .problems())
                    .isEmpty();
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void aFolderThatHasStayedWhereItWasIsNotSyncedAgain() throws IOException {
        Path folder = disk().wrap(Files.createDirectory(root.resolve("data")));
        FolderSync.unlessSyncedHere(folder);
        assertThat(syncs.getAndSet(0)).isPositive();

        FolderSync.unlessSyncedHere(folder);
        assertThat(syncs).hasValue(0);
    }

    /** After a power cut no voter may vote until all have started, so one slow disk must not take a sync's time for each file. */
    @Test
    void filesAreSyncedSideBySide() throws IOException {
        var underWay = new CountDownLatch(FILES);
        Path folder = folderOfManyFiles(new DiskHealth() {
            @Override
            public void beforeSync() {
                underWay.countDown();
                ScriptedNode.await(() -> underWay.getCount() == 0);
            }
        });

        FolderSync.unlessSyncedHere(folder);

        assertThat(underWay.getCount()).isZero();
    }

    @Test
    void oneFailedSyncAmongManyFailsTheStartAndIsNotNoted() throws IOException {
        Path folder = folderOfManyFiles(new DiskHealth() {
            @Override
            public void beforeSync() throws IOException {
                if (syncs.incrementAndGet() == FILES / 2) throw new IOException("Input/output error");
            }
        });

        assertThatThrownBy(() -> FolderSync.unlessSyncedHere(folder)).matches(Disk::hasFailed);
        assertThat(root.resolve("data/synced")).doesNotExist();
    }

    private Path folderOfManyFiles(DiskHealth health) throws IOException {
        Path log = Files.createDirectories(root.resolve("data/log"));
        for (int i = 0; i < FILES; i++) Files.writeString(log.resolve(i + ".log"), "events");
        return new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve("data"));
    }

    /** As a clock that was set back would. */
    private static void makeTheLastStartLookLaterThanTheCopy(Path folder) throws IOException {
        FileTime copied = changeTimeOf(new Segment(1, 1).file(folder.resolve("log")));
        try (DirectoryStream<Path> notes = Files.newDirectoryStream(folder, "{synced,placed-*}")) {
            for (Path note : notes) {
                while (changeTimeOf(note).compareTo(copied) <= 0) Files.setLastModifiedTime(note, copied);
            }
        }
    }

    private static FileTime changeTimeOf(Path file) throws IOException {
        return (FileTime) Files.getAttribute(file, "unix:ctime");
    }

    private FaultyDisk disk() throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeSync() {
                syncs.incrementAndGet();
            }
        };
        return new FaultyDisk(root.resolve("undo"), health, _ -> false);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Path target = to.resolve(from.relativize(path).toString());
                if (Files.isDirectory(path)) Files.createDirectories(target);
                else Files.write(target, Files.readAllBytes(path));
            }
        }
    }
}
