package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.model.StartupException;
import io.kestrel.node.heal.FolderCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The marks of a restore are damaged before a cluster is founded on it, when no other node can stand in for them. */
class DamagedRestoreTest {
    enum Way {
        FLIPPED_BIT,
        CUT_SHORT,
        DELETED,
        BYTES_OF_THE_ID,
        BYTES_OF_A_CHECKPOINT
    }

    @TempDir
    Path root;

    /** Each voter has another of the three files damaged. */
    @ParameterizedTest
    @EnumSource
    void theClusterIsFoundedAllTheSame(Way way) throws IOException {
        List<String> marks = List.of("restored", "restored-copy", "restore-id");
        for (int i = 0; i < marks.size(); i++) damage(restore("n" + (i + 1)).resolve(marks.get(i)), way);

        try (var voters = new InProcessVoters(root, 3)) {
            await(() -> voters.status("n1").head().value() == 2);
            assertThat(voters.fatal).isEmpty();
        }
        if (way != Way.DELETED) assertThat(root.resolve("n1/damaged")).isNotEmptyDirectory();
        assertThat(root.resolve("n1/restored-copy")).doesNotExist();
    }

    @ParameterizedTest
    @EnumSource(names = {"FLIPPED_BIT", "CUT_SHORT", "DELETED"})
    void aSoleVoterStillKnowsWhereItsLogCameFrom(Way way) throws IOException {
        UUID parent = UUID.randomUUID();
        try (BackupRestorer restorer = BackupRestorer.begin(root.resolve("n1"))) {
            restorer.add(Specimens.sale(ChainHead.EMPTY, 1, "show:1"));
            restorer.finish(parent, null, true);
        }
        damage(root.resolve("n1/restore-id"), way);

        assertThat(new RestoreMark(root.resolve("n1")).lineageOf(UUID.randomUUID()))
                .map(Lineage::parent)
                .contains(parent);
        try (var voters = new InProcessVoters(root, 1)) {
            await(() -> voters.status("n1").head().value() == 2);
        }
        assertThat(root.resolve("n1/lineage")).exists();
        assertThat(root.resolve("n1/restore-id-copy")).doesNotExist();
    }

    @Test
    void oneThatNoLongerKnowsDoesNotStartAndFailsItsCheck() throws IOException {
        Path folder = restore("n1");
        damage(folder.resolve("restore-id"), Way.FLIPPED_BIT);
        Files.deleteIfExists(folder.resolve("restore-id-copy"));

        assertThat(FolderCheck.of(folder, _ -> {}).problems()).anyMatch(problem -> problem.contains("restore-id"));
        assertThatThrownBy(() -> new InProcessVoters(root, 1))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("damaged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butTheCopyDoesNotVouchForAFolderThatIsBeingFilledAgain(boolean markIsDamaged) throws IOException {
        Path folder = restore("n1");
        new RestoreMark(folder).begin();
        if (markIsDamaged) damage(folder.resolve("restored"), Way.FLIPPED_BIT);

        assertThatThrownBy(() -> new InProcessVoters(root, 1))
                .isInstanceOf(StartupException.class)
                .hasMessageContaining("did not finish");
    }

    @Test
    void aCopyThatAnEarlierReleaseLeftAfterTheFoundingGoes() throws IOException {
        Path copy = restore("n1").resolve("restored-copy");
        byte[] left = Files.readAllBytes(copy);
        try (var voters = new InProcessVoters(root, 1)) {
            voters.stop("n1");
            Files.write(copy, left);
            voters.start("n1");

            assertThat(copy).doesNotExist();
            assertThat(root.resolve("n1/restored")).doesNotExist();
        }
    }

    private Path restore(String id) throws IOException {
        try (BackupRestorer restorer = BackupRestorer.begin(root.resolve(id))) {
            restorer.add(Specimens.sale(ChainHead.EMPTY, 1, "show:1"));
            restorer.finish();
        }
        return root.resolve(id);
    }

    private static void damage(Path file, Way way) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        switch (way) {
            case FLIPPED_BIT -> {
                bytes[bytes.length - 1] ^= 1;
                Files.write(file, bytes);
            }
            case CUT_SHORT -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
            case DELETED -> Files.delete(file);
            case BYTES_OF_THE_ID -> Files.write(file, Files.readAllBytes(file.resolveSibling("restore-id")));
            case BYTES_OF_A_CHECKPOINT -> new CheckedFile(file, 2).write(new byte[100]);
        }
    }
}
