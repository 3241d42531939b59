package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Ancestor;
import io.kestrel.model.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The list of a history's ancestors, on which a restored cluster's id depends. */
class ArchivedLineageTest extends ArchiveFixture {
    @Test
    void damageToItIsNamedAndItsWriterMendsIt() throws IOException {
        LocalNode node = startASecondHistory();
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();
        await("the archive", () -> !filesIn(archiveFolder(), "/ends/0").isEmpty());
        node.stop();

        for (Path place : List.of(backup, archiveFolder())) {
            Path list = filesIn(place, "/histories/0").getFirst();
            spoil(list, (int) Files.size(list) - 5);
            assertThat(check(place).endedWith(ExitCode.FAILED).err()).contains("histories/");
            String target = dir.resolve("from-" + place.getFileName()).toString();
            // Of a copy, since a restore of the archive itself would end this cluster.
            Path copy = dir.resolve("copy-of-" + place.getFileName());
            Folders.copy(place, copy);
            assertThat(CommandRun.of("restore", copy.toString(), "--data", target, "--parent-dead", "--keep-rules")
                            .endedWith(ExitCode.FAILED)
                            .err())
                    .contains("another id");
        }

        node.start();
        node.awaitReady();
        kestrel("backup", backup.toString()).succeeded();
        check(backup).succeeded();
        await("the archive to be mended", () -> check(archiveFolder()).exitCode() == ExitCode.OK);
    }

    @Test
    void aBackupStoresItBeforeAnyEvent() throws IOException {
        startASecondHistory();
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();
        Folders.delete(filesIn(backup, "/histories").getFirst());
        // A folder in the place of the mark, so that the run breaks off at its last step.
        Path mark = filesIn(backup, "/ends/0").getFirst();
        Files.delete(mark);
        Files.createDirectories(mark.resolve("obstacle"));

        Terminal terminal = closedAfterwards(new Terminal(dir));
        terminal.start("kestrel backup backup --dir second");

        await("the list of histories", () -> !filesIn(backup, "/histories/0").isEmpty());
    }

    @Test
    void aCopyThatLacksItIsNotTakenForWhole() throws IOException {
        startASecondHistory();
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();

        Folders.delete(filesIn(backup, "/histories").getFirst());

        assertThat(check(backup).endedWith(ExitCode.FAILED).err()).contains("histories/");
        String target = dir.resolve("third").toString();
        assertThat(CommandRun.of("restore", backup.toString(), "--data", target, "--parent-dead", "--keep-rules")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("another id");

        kestrel("backup", backup.toString()).succeeded();
        check(backup).succeeded();
    }

    /** A vouch leaves the name of the first history on the backup, and that has no parent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatLacksItsMarksToo(boolean isAFirstHistory) throws IOException {
        if (isAFirstHistory) start(1);
        else startASecondHistory();
        committed(client().append(sale("A2", "ada")));
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();
        for (Path folder : filesIn(backup, "histories")) {
            if (Files.isDirectory(folder)) Folders.delete(folder);
        }

        assertThat(check(backup).endedWith(ExitCode.FAILED).err()).contains("histories/");
        String target = dir.resolve("third").toString();
        assertThat(CommandRun.of("restore", backup.toString(), "--data", target, "--parent-dead", "--keep-rules")
                        .endedWith(ExitCode.FAILED)
                        .err())
                .contains("another id");

        kestrel("backup", backup.toString()).succeeded();
        check(backup).succeeded();
    }

    /** Without its marks, a backup is as d09e3105 wrote it. */
    @Test
    void oneThatIsTooOldToShowThatSharesNothingWithItsRestore() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();
        Folders.delete(filesIn(backup, "/ends/-histories").getFirst());
        for (Path mark : filesIn(backup, "-entry-format-")) Files.delete(mark);
        cluster.killAll();

        assertThat(check(backup).succeeded().err()).contains("does not say which histories came before");
        restore(backup.toString(), "third", "--nodes", "1", "--parent-dead", "--keep-rules");

        start(ClusterOptions.in(dir.resolve("third")).light());
        assertThat(logOfEveryNode()).hasSize(1);
        assertThat(cluster.leader().awaitReady().ancestors()).singleElement().satisfies(parent -> {
            assertThat(parent.sharedThrough()).isEqualTo(Position.START);
            assertThat(parent.followers()).isEqualTo(Ancestor.Followers.NOBODY);
        });
    }

    /** They would count their cursors from different positions. */
    @Test
    void votersThatProveDifferentAmountsOfTheirParentFoundNothing() throws IOException {
        startASecondHistory();
        Path backup = dir.resolve("backup");
        kestrel("backup", backup.toString()).succeeded();
        cluster.killAll();
        restore(backup.toString(), "third", "--nodes", "3");
        Folders.delete(filesIn(backup, "/histories").getFirst());
        Folders.delete(filesIn(backup, "/ends/-histories").getFirst());
        for (Path mark : filesIn(backup, "-entry-format-")) Files.delete(mark);
        cluster = closedAfterwards(
                LocalCluster.prepare(ClusterOptions.in(dir.resolve("third")).light()));
        Path odd = cluster.node("n3").dataDir();
        Folders.delete(odd);
        CommandRun.of("restore", backup.toString(), "--data", odd.toString()).endedWith(ExitCode.FAILED);
        cluster.nodes().forEach(LocalNode::start);
        cluster.nodes().forEach(node -> node.await("listening", _ -> true));

        assertThat(kestrel("init").endedWith(ExitCode.INVALID).err()).contains("how much they can prove");
    }

    private LocalNode startASecondHistory() {
        start(1);
        committed(client().append(sale("A1", "ada")));
        String first = dir.resolve("first").toString();
        kestrel("backup", first).succeeded();
        cluster.killAll();
        restore(first, "second", "--nodes", "1", "--parent-dead", "--keep-rules");
        start(archivingTo(
                archiveFolder().toString(),
                ClusterOptions.in(dir.resolve("second")).light()));
        return cluster.leader();
    }

    private static CommandRun check(Path place) {
        return CommandRun.of("backup", place.toString(), "--check");
    }
}
