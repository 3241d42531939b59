package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a kill leaves in an index's folder is no damage, and hides none. */
class ClosedIndexCheckTest {
    @TempDir
    Path folder;

    private final History history = new History(ChainHead.EMPTY);

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void theUnfinishedTableOfAMergeIsNoDamage(int bytesWritten) throws IOException {
        killDuringAMerge(bytesWritten);

        assertThat(problems()).isEmpty();
    }

    @Test
    void besideItAFlipInALiveTableIsFound() throws IOException {
        Path live = killDuringAMerge(100);
        byte[] bytes = Files.readAllBytes(live);
        bytes[10] ^= 0x10;
        Files.write(live, bytes);

        assertThat(problems()).anyMatch(problem -> problem.startsWith(live + ": "));
    }

    @Test
    void besideItALiveTableThatIsCutShortIsFound() throws IOException {
        Path live = killDuringAMerge(100);
        Files.write(live, Arrays.copyOf(Files.readAllBytes(live), 100));

        assertThat(problems()).anyMatch(problem -> problem.startsWith(live + ": "));
    }

    @Test
    void besideItAMissingTableIsFound() throws IOException {
        Path live = killDuringAMerge(100);
        Files.delete(live);

        assertThat(problems())
                .anyMatch(problem -> problem.contains(live.getFileName().toString()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST"})
    void besideItAMissingManifestIsFound(String name) throws IOException {
        killDuringAMerge(100);
        for (Path file : filesWith(name)) Files.delete(file);

        assertThat(problems()).contains(folder + ": its manifest is missing or damaged");
    }

    @Test
    void anIndexThatWasJustBeingCreatedIsNotDamaged() throws IOException {
        assertThat(problems()).isEmpty();
        for (String name : List.of("LOG", "LOCK", "000000.dbtmp", "IDENTITY", "MANIFEST-000001", "000001.dbtmp")) {
            Files.createFile(folder.resolve(name));

            assertThat(problems()).isEmpty();
        }
    }

    @Test
    void anIndexWithNoTablesThatHasLostItsManifestIsDamaged() throws IOException {
        open().close();
        for (Path table : filesWith(".sst")) Files.delete(table);
        Files.delete(folder.resolve("CURRENT"));

        assertThat(problems()).containsExactly(folder + ": its manifest is missing or damaged");
    }

    /** Returns a live table. */
    private Path killDuringAMerge(int bytesWritten) throws IOException {
        try (var index = open()) {
            index.add(new RandomTraffic(new SplittableRandom(1), 5).commitTo(history));
        }
        Path live = filesWith(".sst").getLast();
        Files.write(folder.resolve("000999.sst"), Arrays.copyOf(Files.readAllBytes(live), bytesWritten));
        return live;
    }

    private EventIndex open() {
        return EventIndex.open(folder, IndexOptions.TINY.withMemoryBytes(512 << 10), () -> Long.MAX_VALUE);
    }

    private List<String> problems() throws IOException {
        Map<Path, Integer> before = contents();
        var check = new ClosedIndexCheck(folder);
        history.batches.forEach(check::add);
        assertThat(contents()).as("the folder after its check").isEqualTo(before);
        return check.problems();
    }

    private Map<Path, Integer> contents() throws IOException {
        Map<Path, Integer> contents = new TreeMap<>();
        for (Path file : filesWith("")) contents.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        return contents;
    }

    private List<Path> filesWith(String partOfName) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile)
                    .filter(file -> file.getFileName().toString().contains(partOfName))
                    .sorted()
                    .toList();
        }
    }
}
