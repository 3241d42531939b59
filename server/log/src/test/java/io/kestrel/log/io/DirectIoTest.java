package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectIoTest {
    private static final int[] AROUND_BLOCK_EDGES = {0, 1, 4095, 4096, 4097, 8192, 10_000, 1 << 20, 3_000_000};

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 8192, 10_000, 2_500_000})
    void aReadGivesAnyRangeAsFarAsTheFileGoes(int size) throws IOException {
        byte[] content = new byte[size];
        new Random(size).nextBytes(content);
        Path file = Files.write(dir.resolve("file"), content);

        for (int offset : AROUND_BLOCK_EDGES) {
            for (int length : AROUND_BLOCK_EDGES) {
                byte[] target = new byte[length];
                int filled = DirectIo.read(file, offset, target);
                assertThat(Arrays.copyOf(target, filled))
                        .as("%d bytes from %d", length, offset)
                        .isEqualTo(
                                Arrays.copyOfRange(content, Math.min(offset, size), Math.min(offset + length, size)));
            }
        }
    }

    @Test
    void aFileThatIsMissingIsNotTakenForEmpty() {
        assertThatThrownBy(() -> DirectIo.read(dir.resolve("none"), 0, new byte[1]))
                .isInstanceOf(NoSuchFileException.class);
    }
}
