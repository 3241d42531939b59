package io.kestrel.index.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NativeLibraryTest {
    @Test
    void aCopyThatIsDeletedBeforeItIsLoadedIsUnpackedAgain() throws IOException {
        List<Path> copies = new ArrayList<>();

        NativeLibrary.loadCopy(folder -> {
            try (var files = Files.list(folder)) {
                copies.add(files.findAny().orElseThrow());
                if (copies.size() > 1) return;
                Files.delete(copies.getFirst());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            System.load(copies.getFirst().toString());
        });

        assertThat(copies).hasSize(2).noneMatch(copy -> Files.exists(copy.resolveSibling(".")));
    }
}
