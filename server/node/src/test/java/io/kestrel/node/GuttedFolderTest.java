package io.kestrel.node;

import static io.kestrel.node.ScriptedNode.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.folder.DataFolder;
import io.kestrel.index.EventIndex;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.node.heal.FolderCheck;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of a stopped voter's folder lack whole files. Every file that is left has the right checksums. */
class GuttedFolderTest {
    @TempDir
    static Path root;

    @TempDir
    Path copy;

    @BeforeAll
    static void sellAndStop() throws IOException {
        try (var voters = new InProcessVoters(root, 1)) {
            voters.sell(20);
            await(() -> voters.node("n1").state().indexer().index() instanceof EventIndex index
                    && index.flushedThrough() == 20);
            await(() -> DataFolder.inspect(root.resolve("n1"), "test", "n1")
                            .lastCheckpoint()
                            .index()
                    > 0);
        }
    }

    @Test
    void aWholeCopyIsSound() throws IOException {
        assertThat(problemsWithout(_ -> false)).isEmpty();
    }

    @Test
    void withoutItsIdentity() throws IOException {
        assertThat(problemsWithout("identity"::equals))
                .singleElement()
                .asString()
                .contains("identity is missing");
    }

    @Test
    void withoutBothVotes() throws IOException {
        assertThat(problemsWithout(name -> name.startsWith("vote")))
                .singleElement()
                .asString()
                .contains("vote is missing");
    }

    @Test
    void withoutTheTablesOfItsIndex() throws IOException {
        assertThat(problemsWithout(name -> name.endsWith(".sst"))).isNotEmpty();
    }

    @Test
    void withoutTheLogThatACheckpointReachesInto() throws IOException {
        assertThat(problemsWithout(name -> name.startsWith("log/") || name.startsWith("index")))
                .anyMatch(problem -> problem.contains("checkpoint-"));
    }

    @Test
    void withoutTheLogThatItsIndexWasMadeFrom() throws IOException {
        assertThat(problemsWithout(name -> name.startsWith("log/") || name.startsWith("checkpoint")))
                .singleElement()
                .asString()
                .contains("beyond the end of the log");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "log/owner",
                "log/seals",
                "log/lost",
                "log/redo",
                "behind-archive",
                "founding-restores",
                "restored-copy"
            })
    void norIsOneSoundWithAFlippedBitIn(String name) throws IOException {
        problemsWithout(_ -> false);
        if (!Files.exists(copy.resolve(name))) new CheckedFile(copy.resolve(name), 1).write(new byte[8]);

        assertThat(checkWithAFlippedBitIn(name).problems())
                .singleElement()
                .asString()
                .contains(name);
    }

    @Test
    void orInItsNoteOfTheArchive() throws IOException {
        Files.writeString(copy.resolve("archive-seen"), UUID.randomUUID() + " /mnt/archive\n");
        assertThat(problemsWithout(_ -> false)).isEmpty();

        assertThat(checkWithAFlippedBitIn("archive-seen").problems())
                .singleElement()
                .asString()
                .contains("archive-seen");
    }

    /** It is worked out again. */
    @Test
    void aDamagedOutlineIsOnlyNoted() throws IOException {
        problemsWithout(_ -> false);
        assertThat(FolderCheck.of(copy, _ -> {}).notes()).isEmpty();

        FolderCheck check = checkWithAFlippedBitIn("log/outline");

        assertThat(check.problems()).isEmpty();
        assertThat(check.notes()).singleElement().asString().contains("outline");
    }

    private FolderCheck checkWithAFlippedBitIn(String name) throws IOException {
        byte[] bytes = Files.readAllBytes(copy.resolve(name));
        bytes[0] ^= (byte) 0x80;
        Files.write(copy.resolve(name), bytes);
        return FolderCheck.of(copy, _ -> {});
    }

    private List<String> problemsWithout(Predicate<String> isMissing) throws IOException {
        Path original = root.resolve("n1");
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.skip(1).toList()) {
                String name = original.relativize(path).toString();
                if (!isMissing.test(name)) Files.copy(path, copy.resolve(name));
            }
        }
        return FolderCheck.of(copy, _ -> {}).problems();
    }
}
