package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promotion takes the best copy of each entry, and says what no copy has. */
class DamagedPromotionTest extends PromotionFixture {
    @ParameterizedTest
    @ValueSource(ints = {1_000, 12_000})
    void aReplicasDamageIsMendedFromAnArchiveThatEndsBeforeIt(int archivedEvents) throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        fill(archivedEvents);
        awaitArchived();
        cluster.node("n1").stop();
        Folders.copy(archiveFolder(), dir.resolve("shorter"));
        cluster.node("n1").start();
        fill(500);
        List<StoredEvent> log = logOfEveryNode();
        LocalNode replica = cluster.node("r2");
        cluster.stopAll();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        spoil(segmentsOf(data).getFirst(), 50_000);

        assertThat(promote(data, STOPPED).endedWith(ExitCode.FAILED).err()).contains("a gap from entry");
        promote(data, STOPPED, "--archive", dir.resolve("shorter").toString()).succeeded();

        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @Test
    void anArchiveMustBeWholeButMayBeDamagedWhereTheReplicaIsSound() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        fill(1_500);
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        fill(12_000);
        List<StoredEvent> log = loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        spoil(archivedSegments().getFirst(), 100_000);

        Path ends = filesIn(archiveFolder(), "/ends").getFirst();
        Path aside = Files.move(ends, dir.resolve("aside"));
        assertThat(withArchive(data).endedWith(ExitCode.FAILED).err())
                .contains("unfinished", "promote --through 13500");
        Files.move(aside, ends);
        withArchive(data).succeeded();

        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    /** Only the damaged replica has the last events, and only the second has the damaged ones. */
    @ParameterizedTest
    @ValueSource(ints = {1_000, 12_000})
    void theFoundersTakeEachEntryFromWhoeverHasItIntact(int sharedEvents) throws IOException {
        start(options(1).replicas(3).customise(spec -> spec.plusArguments("--segment-mib", "1")));
        fill(100);
        stopCurrent(cluster.node("r4"));
        fill(sharedEvents);
        stopCurrent(cluster.node("r3"));
        fill(500);
        List<StoredEvent> log = logOfEveryNode();
        cluster.stopAll();
        spoil(segmentsOf(cluster.node("r2").dataDir()).getFirst(), 100_000);

        LocalCluster next = newRegion(3);
        for (int i = 0; i < 3; i++) {
            promote(move(cluster.replicas().get(i), next.nodes().get(i)), STOPPED)
                    .endedWith(i == 0 ? ExitCode.FAILED : ExitCode.OK);
        }
        found(next);

        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @Test
    void throughAPositionItKeepsTheRecordsThatFollowThatEvent() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        committed(client().append(sale("A2", "bo")));
        client().abandon("cancelled");
        committed(client().append(sale("A3", "cy")));
        loseTheRegion();

        withArchive(replica.dataDir(), "--through", "2").succeeded();

        assertThat(CommandRun.of("salvage", replica.dataDir().toString())
                        .succeeded()
                        .out())
                .contains("seat:A2", "cancelled")
                .doesNotContain("seat:A3");
    }

    @Test
    void aLostEndIsNamedByEveryRunUntilAnArchiveGivesIt() throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        fill(1_000);
        LocalNode replica = cluster.node("r2");
        stopCurrent(replica);
        List<StoredEvent> log = loseTheRegion();
        LocalCluster next = newRegion(1);
        Path data = move(replica, next.node("n1"));
        Path segment = segmentsOf(data).getLast();
        Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 100_000));

        for (int run = 0; run < 2; run++)
            assertThat(promote(data, STOPPED).endedWith(ExitCode.FAILED).err()).contains("at its end, after position");

        withArchive(data).succeeded();
        found(next);
        assertThat(logOfEveryNode()).isEqualTo(log);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatARestoreLeftBehindIsNotPromotedUnasked(boolean wasStopped) throws IOException {
        start(archivingTo(archiveFolder().toString(), options(1).replicas(1)));
        committed(client().append(sale("A1", "ada")));
        committed(client().append(sale("A2", "mallory")));
        logOfEveryNode();
        awaitArchived();
        LocalNode voter = cluster.node("n1");
        LocalNode replica = cluster.node("r2");
        if (wasStopped) replica.stop();
        voter.stop();
        voter.wipe();
        String first = Files.move(archiveFolder(), dir.resolve("old-archive")).toString();
        String second = archiveFolder().toString();
        CommandRun.of(
                        "restore",
                        first,
                        "--data",
                        voter.dataDir().toString(),
                        "--through",
                        "1",
                        "--parent-dead",
                        "--keep-rules")
                .succeeded();
        voter.start();
        voter.await(
                "it to ask for init",
                status -> String.valueOf(status.waitingFor()).contains("kestrel init"));
        CommandRun.of("init", "--connect", voter.spec().grpc(), "--timeout", "120")
                .succeeded();
        committed(at(voter).settle(sale("A2", "bo")));
        await("the new archive", () -> !filesIn(Path.of(second), "/ends/0").isEmpty());
        if (wasStopped) assertThat(refusalOf(replica)).contains("have history");
        else
            replica.await(
                    "it to stop", status -> String.valueOf(status.waitingFor()).contains("now have history"));
        cluster.killAll();

        assertThat(promote(replica.dataDir(), STOPPED, "--archive", first)
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("had given up");
        if (!wasStopped) assertThatARehearsalChangesNothingOfThat(replica.dataDir());
        assertThat(promote(replica.dataDir(), STOPPED, "--revive", "--archive", second)
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("A restore replaced");
        promote(replica.dataDir(), STOPPED, "--revive", "--archive", first).succeeded();
    }

    private void assertThatARehearsalChangesNothingOfThat(Path leftBehind) {
        Path rehearsed = dir.resolve("rehearsed");
        Folders.copy(leftBehind, rehearsed);
        promote(rehearsed, "--rehearsal").succeeded();
        assertThat(promote(rehearsed, STOPPED).endedWith(ExitCode.FAILED).err()).contains("had given up");
    }
}
