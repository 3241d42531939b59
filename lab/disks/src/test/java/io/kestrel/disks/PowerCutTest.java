package io.kestrel.disks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PowerCutTest {
    private static final DiskHealth SOUND = new DiskHealth() {
        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public void beforeWrite(boolean needsSpace) {}

        @Override
        public void beforeSync() {}
    };

    @TempDir
    Path root;

    @Test
    void unsyncedWritesAreLostEvenIfAnEarlierProcessMadeThem() throws IOException {
        Path file = boot().resolve("file");
        writeDurably(file, "synced");
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.wrap("overwritten and longer".getBytes(StandardCharsets.UTF_8)), 2);
        }
        assertThat(Files.readString(boot().resolve("file"))).isEqualTo("syoverwritten and longer");

        cutPower(PowerCut.Survivors.NONE, 1);

        assertThat(root.resolve("data/file")).hasContent("synced");
    }

    @Test
    void aRenameIsLostUnlessItsDirectoryIsSynced() throws IOException {
        for (boolean synced : List.of(false, true)) {
            Path data = boot();
            writeDurably(data.resolve("vote"), "old");
            writeDurably(data.resolve("vote.new"), "new");
            Files.move(data.resolve("vote.new"), data.resolve("vote"), StandardCopyOption.ATOMIC_MOVE);
            if (synced) sync(data);

            cutPower(PowerCut.Survivors.NONE, 1);

            assertThat(root.resolve("data/vote")).hasContent(synced ? "new" : "old");
        }
    }

    @Test
    void tearingKeepsWhatWasSyncedAndOnlySomeOfTheRest() throws IOException {
        for (var survivors : List.of(PowerCut.Survivors.A_PREFIX, PowerCut.Survivors.RANDOM_SECTORS)) {
            Path file = boot().resolve("file");
            writeDurably(file, "s".repeat(700));
            Files.writeString(file, "u".repeat(50_000), StandardOpenOption.APPEND);

            cutPower(survivors, 7);

            String left = Files.readString(root.resolve("data/file"));
            assertThat(left).startsWith("s".repeat(700));
            assertThat(left.chars().filter(c -> c == 'u').count()).isBetween(1L, 49_999L);
        }
    }

    private Path boot() throws IOException {
        return Files.createDirectories(
                new FaultyDisk(root.resolve("undo"), SOUND, _ -> false).wrap(root.resolve("data")));
    }

    private void cutPower(PowerCut.Survivors survivors, long seed) throws IOException {
        PowerCut.apply(root.resolve("undo"), survivors, new SplittableRandom(seed));
    }

    private static void writeDurably(Path file, String text) throws IOException {
        Files.writeString(file, text);
        sync(file);
        sync(Objects.requireNonNull(file.getParent()));
    }

    private static void sync(Path path) throws IOException {
        try (var channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
