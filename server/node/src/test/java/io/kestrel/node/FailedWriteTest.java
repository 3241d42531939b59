package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write or sync fails in work that the node could do without, or try again. It must stop all the same. */
class FailedWriteTest {
    private static final String EIO = "Input/output error";

    /** The beginning of the name of the thread whose writes fail. */
    private final AtomicReference<@Nullable String> failsToWrite = new AtomicReference<>();

    private final AtomicReference<@Nullable String> failsToSync = new AtomicReference<>();

    @TempDir
    Path root;

    @Test
    void inTheIndex() throws IOException {
        failsToWrite.set("index-flush");
        try (var node = new ScriptedNode(onFaultyDisk("data")).committingAtOnce()) {
            var _ = node.send(Append.of(Event.of("Sold", "seat:1")));
            assertStops(node);
        }
    }

    @Test
    void whileASegmentIsCompressed() throws IOException {
        var log = LogOptions.tiny().withCompression(LogOptions.Compression.olderThan(Duration.ZERO));
        try (var node = new ScriptedNode(onFaultyDisk("data"), NodeSize.tiny().withLog(log)).committingAtOnce()) {
            fillSegments(node);
            failsToWrite.set("kestrel-log-compression");
            FormatFile.inspect(root.resolve("data"), EntryFormat.NEWEST).raiseTo(EntryFormat.COMPRESSED_SEGMENTS);
            assertStops(node);
        }
    }

    @Test
    void whileTheIdentityIsMended() throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.stop("n1");
            voters.start("n1", onFaultyDisk("n1"), config -> config);
            await(() -> voters.status("n1").ready());

            failsToWrite.set("kestrel-scrubber");
            Files.writeString(voters.folder("n1").resolve("identity"), "damaged");

            assertFatal(voters.fatal);
        }
    }

    @Test
    void whileTheArchiveIsNotedAsSeen() throws IOException {
        var location = new ArchiveLocation.Folder(Files.createDirectory(root.resolve("archive")));
        var archive = new ArchiveOptions(location, Duration.ofMillis(50), Duration.ofHours(1));
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(1);
            voters.stop("n1");
            failsToSync.set("kestrel-archiver");
            voters.start("n1", onFaultyDisk("n1"), config -> config.withArchive(archive));

            assertFatal(voters.fatal);
            assertThat(voters.fatal.getFirst()).hasMessageContaining("archive-seen");
        }
    }

    @Test
    void whileTheLogIsClosed() throws IOException {
        var node = new ScriptedNode(onFaultyDisk("data")).committingAtOnce();
        fillSegments(node);

        failsToSync.set(Thread.currentThread().getName());
        node.node.close();

        assertFatal(node.fatal);
    }

    @Test
    void inACopiedSegmentWhichIsThenDeleted() throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(150);
            String laggard = voters.awaitOne(NodeStatus.Role.FOLLOWER);
            voters.stop(laggard);
            Disk.deleteTree(voters.folder(laggard));

            // The leader's entries do not reach it. Files do, since it asks for those itself.
            voters.sockets.starve(voters.address(laggard));
            failsToSync.set("kestrel-segment-copy");
            voters.start(laggard, onFaultyDisk(laggard), config -> config);

            assertFatal(voters.fatal);
            assertThat(voters.folder(laggard).resolve("log/incoming")).doesNotExist();
            voters.sockets.mend();
        }
    }

    /** With batches so small that they are stored plain. */
    private static void fillSegments(ScriptedNode node) {
        for (int i = 0; i < 6 * 3; i++)
            node.commit(Append.of(
                    Event.of("Sold").withData("x".repeat(LogOptions.tiny().segmentBytes() / 3))));
    }

    private static void assertStops(ScriptedNode node) {
        assertFatal(node.fatal);
        node.node.close();
        node.fatal.clear();
    }

    private static void assertFatal(List<Throwable> fatal) {
        await(() -> !fatal.isEmpty());
        assertThat(fatal.getFirst()).hasRootCauseMessage(EIO);
    }

    private Path onFaultyDisk(String folder) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                failOn(failsToWrite.get());
            }

            @Override
            public void beforeSync() throws IOException {
                failOn(failsToSync.get());
            }
        };
        return new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(root.resolve(folder));
    }

    private static void failOn(@Nullable String thread) throws IOException {
        if (thread != null && Thread.currentThread().getName().startsWith(thread)) throw new IOException(EIO);
    }
}
