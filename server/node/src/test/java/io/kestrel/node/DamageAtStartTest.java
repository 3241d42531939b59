package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.RecordHeader;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The header of an entry that a voter needs in order to start is damaged. The others have it. */
class DamageAtStartTest {
    @Test
    void beforeAnEntryThatNobodyElseHas(@TempDir Path root) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.sell(2);
            String leader = voters.awaitOne(NodeStatus.Role.LEADER);
            List<String> others =
                    Stream.of("n1", "n2", "n3").filter(id -> !id.equals(leader)).toList();
            List<SegmentLog> theirLogs =
                    others.stream().map(id -> voters.node(id).state().log()).toList();
            others.forEach(voters::stop);
            voters.stop(leader);
            long shared = Math.max(
                    theirLogs.getFirst().lastIndex(), theirLogs.getLast().lastIndex());
            Path folder = voters.folder(leader).resolve("log");
            try (var log = SegmentLog.open(folder, LogOptions.tiny().withSegmentBytes(64 << 10))) {
                long last = log.lastIndex();
                log.append(List.of(new LogEntry(last + 1, log.termAt(last), LogEntry.Kind.NO_OP, new byte[0])));
            }
            damageHeader(new Segment(1, 1).file(folder), shared);
            others.forEach(voters::start);
            await(() -> others.stream().allMatch(id -> voters.status(id).ready()));

            var started = CompletableFuture.runAsync(
                    () -> voters.start(leader), Thread.ofPlatform().daemon()::start);
            await(started::isDone);
            started.join();
            await(() -> voters.status(leader).ready()
                    && voters.status(leader).head().value() == 2);
            assertThat(voters.status(leader).details().toString()).contains("repairedEntries=1", "suffixesSetAside=0");
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void onAFounderWhoseCommandLineNamesNoOtherVoterThatRuns(@TempDir Path root) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.replaceVoter("n2");
            voters.replaceVoter("n3");
            Path folder = voters.folder("n1");
            Checkpoint early = stopBeyondACheckpoint(voters, "n1", List.of("n1", "n4", "n5"));
            damageHeader(new Segment(1, 1).file(folder.resolve("log")), early.index());

            voters.start("n1");
            await(() ->
                    voters.status("n1").ready() && voters.status("n1").head().value() == 2);
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void onAnAddedVoterWhoseCommandLineNamesNoOther(@TempDir Path root) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            voters.replaceVoter("n3");
            Path folder = voters.folder("n4");
            Checkpoint early = stopBeyondACheckpoint(voters, "n4", List.of("n1", "n2", "n4"));
            damageHeader(new Segment(1, 1).file(folder.resolve("log")), early.index());

            voters.start(
                    "n4",
                    folder,
                    config -> NodeConfig.of(
                                    config.peer(), ConsensusOptions.of(folder, Map.of("n4", voters.address("n4"))))
                            .withSize(config.size())
                            .withOnFatal(config.onFatal()));

            await(() ->
                    voters.status("n4").ready() && voters.status("n4").head().value() == 2);
            assertThat(voters.fatal).isEmpty();
        }
    }

    @Test
    void onALaggardWhoseLogNamesOnlyRetiredVoters(@TempDir Path root) throws IOException {
        try (var voters = new InProcessVoters(root, 3)) {
            Checkpoint early = stopBeyondACheckpoint(voters, "n1", List.of("n1", "n2", "n3"));
            damageHeader(new Segment(1, 1).file(voters.folder("n1").resolve("log")), early.index());
            voters.replaceVoter("n2");
            voters.replaceVoter("n3");

            var started = CompletableFuture.runAsync(
                    () -> voters.start("n1"), Thread.ofPlatform().daemon()::start);

            await(started::isDone);
            started.join();
            await(() ->
                    voters.status("n1").ready() && voters.status("n1").head().value() == 2);
            assertThat(voters.fatal).isEmpty();
        }
    }

    /** Sells two seats, and leaves that node stopped with a checkpoint from before the second. */
    private static Checkpoint stopBeyondACheckpoint(InProcessVoters voters, String id, List<String> members) {
        Path folder = voters.folder(id);
        voters.sell(1);
        await(() -> DataFolder.inspect(folder, "test", id)
                .lastCheckpoint()
                .voters()
                .all()
                .equals(members));
        Checkpoint early = DataFolder.inspect(folder, "test", id).lastCheckpoint();
        voters.sell(1);
        await(() -> voters.node(id).state().log().head().position() == 2);
        voters.stop(id);
        DataFolder files = DataFolder.inspect(folder, "test", id);
        files.saveCheckpoint(early);
        files.saveCheckpoint(early);
        return early;
    }

    @Test
    void onASoleVoterWhoseArchiveHasIt(@TempDir Path root) throws IOException {
        var location = new ArchiveLocation.Folder(Files.createDirectory(root.resolve("archive")));
        var archive = new ArchiveOptions(location, Duration.ofMillis(50), Duration.ofHours(1));
        try (var voters = new InProcessVoters(root, 1)) {
            Path folder = voters.folder("n1");
            voters.sell(1);
            voters.stop("n1");
            Checkpoint early = DataFolder.inspect(folder, "test", "n1").lastCheckpoint();
            voters.start("n1", folder, config -> config.withArchive(archive));
            voters.sell(1);
            await(() -> voters.status("n1").details().get("archive") instanceof Map<?, ?> archived
                    && Long.valueOf(2).equals(archived.get("position")));
            voters.stop("n1");
            DataFolder files = DataFolder.inspect(folder, "test", "n1");
            files.saveCheckpoint(early);
            files.saveCheckpoint(early);
            damageHeader(new Segment(1, 1).file(folder.resolve("log")), early.index());

            voters.start("n1", folder, config -> config.withArchive(archive));
            await(() ->
                    voters.status("n1").ready() && voters.status("n1").head().value() == 2);
            assertThat(voters.status("n1").details().toString()).contains("repairedEntries=1", "from the archive");
            assertThat(voters.fatal).isEmpty();
        }
    }

    private static void damageHeader(Path segment, long index) throws IOException {
        byte[] bytes = Files.readAllBytes(segment);
        int at = 0;
        for (long before = 1; before < index; before++)
            at += (int)
                    Objects.requireNonNull(RecordHeader.decode(bytes, at, at)).recordBytes();
        bytes[at + 30] ^= 1;
        Files.write(segment, bytes);
    }
}
