package io.kestrel.log.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scrubber reads the last segment past the page cache while the writer makes it longer. */
class ReadAheadTest {
    @TempDir
    Path folder;

    @Test
    void aFileThatGrowsMeanwhileIsReadAsFarAsItReachedAtFirst() throws IOException {
        for (int round = 0; round < 60; round++) {
            // Less than one piece, and several with a last one that ends within a block.
            byte[] start = new byte[round % 2 == 0 ? 300_000 : 1_300_001];
            new Random(round).nextBytes(start);
            Path file = Files.write(folder.resolve("segment"), start);
            var read = new CompletableFuture<Void>();
            var writer = CompletableFuture.runAsync(
                    () -> grow(file, read), task -> Thread.ofPlatform().start(task));
            while (Files.size(file) == start.length) Thread.onSpinWait();

            try (ReadAhead in = ReadAhead.pastTheCache(file, _ -> {})) {
                assertThat(Arrays.equals(in.bytesAt(0, start.length), start)).isTrue();
            } finally {
                read.complete(null);
                writer.join();
            }
        }
    }

    private static void grow(Path file, CompletableFuture<Void> until) {
        try (var channel = FileChannel.open(file, StandardOpenOption.APPEND)) {
            while (!until.isDone()) channel.write(ByteBuffer.allocate(7));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
