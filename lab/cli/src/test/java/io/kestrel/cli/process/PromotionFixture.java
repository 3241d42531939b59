package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.log.segment.Segment;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The steps of a promotion, on the folders of real read replicas. */
abstract class PromotionFixture extends ArchiveFixture {
    static final String STOPPED = "--old-voters-stopped";
    static final String LOST_LONG_AGO = "--lost-at=" + Instant.EPOCH;

    void stopCurrent(LocalNode replica) {
        replica.awaitReady();
        at(replica).wholeLog();
        replica.stop();
    }

    List<StoredEvent> loseTheRegion() {
        List<StoredEvent> log = logOfEveryNode();
        LocalNode leader = cluster.leader();
        await("the archive to have it all", () -> archiveAt(leader, "position").equals(Integer.toString(log.size())));
        cluster.killAll();
        return log;
    }

    /** Under the old cluster's name, as in the guide. */
    LocalCluster newRegion(int voters) throws IOException {
        ClusterOptions options =
                ClusterOptions.in(dir.resolve("next")).nodes(voters).light();
        LocalCluster planned = LocalCluster.prepare(options);
        planned.save();
        Path file = dir.resolve("next/cluster.json");
        Files.writeString(file, Files.readString(file).replace(planned.name(), cluster.name()));
        return closedAfterwards(LocalCluster.prepare(options));
    }

    void found(LocalCluster next) {
        cluster = next;
        next.startAll();
        next.found();
        next.awaitReady();
    }

    static Path move(LocalNode replica, LocalNode voter) throws IOException {
        return Files.move(replica.dataDir(), voter.dataDir());
    }

    CommandRun withArchive(Path data, String... more) {
        return promote(
                data,
                Stream.concat(Stream.of(STOPPED, "--archive", archiveFolder().toString()), Stream.of(more))
                        .toArray(String[]::new));
    }

    /** With the rules that survived, and however old the replica is, unless the options say otherwise. */
    static CommandRun promote(Path data, String... options) {
        List<String> all = new ArrayList<>(List.of(options));
        if (all.stream().noneMatch(option -> option.endsWith("-rules"))) all.add("--keep-rules");
        if (!all.contains("--lost-at")) all.add(LOST_LONG_AGO);
        return promoteWithOnly(data, all.toArray(String[]::new));
    }

    static CommandRun promoteWithOnly(Path data, String... options) {
        return CommandRun.of(Stream.concat(Stream.of("promote", "--data", data.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    static String refusalOf(LocalNode node) {
        var _ = catchThrowable(node::start);
        assertThat(node.awaitExit()).isNotZero();
        return node.output();
    }

    List<Path> archivedSegments() {
        return filesIn(archiveFolder(), ".full.").stream().sorted().toList();
    }

    static List<Path> segmentsOf(Path data) {
        return filesIn(data.resolve("log"), "").stream()
                .filter(file -> Segment.named(file).isPresent())
                .sorted()
                .toList();
    }

    static Object identityOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }
}
