package io.kestrel.log.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFolderTest {
    private static final UUID HISTORY = new UUID(1, 2);
    private static final int TWO_BATCHES = 200;

    private final List<Batch> batches = chain("Sold", 7);

    @TempDir
    Path folder;

    @Test
    void everyFlippedByteEveryCutAndEveryMissingFileIsRefused() throws IOException {
        backUp(7, true);
        assertThat(restore()).isEqualTo(14);
        List<Path> files;
        try (Stream<Path> all = Files.list(folder)) {
            files = all.filter(file -> !file.endsWith("lock")).toList();
        }
        assertThat(files).hasSizeGreaterThan(3);
        for (Path file : files) {
            byte[] sound = Files.readAllBytes(file);
            for (int at = 0; at < sound.length; at++) {
                byte[] flipped = sound.clone();
                flipped[at] ^= (byte) (1 << (at % 8));
                Files.write(file, flipped);
                assertThatThrownBy(this::restore, "%s flipped at %d", file, at).isInstanceOf(BackupException.class);
                Files.write(file, Arrays.copyOf(sound, at));
                assertThatThrownBy(this::restore, "%s cut at %d", file, at).isInstanceOf(BackupException.class);
            }
            Files.delete(file);
            assertThatThrownBy(this::restore).isInstanceOf(BackupException.class);
            Files.write(file, sound);
        }
    }

    @Test
    void anInterruptedRunIsRefusedUntilAnotherFinishesItAndSparesTheEarlierOnes() throws IOException {
        backUp(1, false);
        assertThatThrownBy(this::restore).hasMessageContaining("No run has finished");
        backUp(1, true);
        for (int reached = 2; reached <= 6; reached++) {
            backUp(reached, false);
            assertThatThrownBy(this::restore).hasMessageContaining("last that finished reached position 2");
            assertThat(lastPositionsThrough(2)).containsExactly(2L);
        }
        backUp(7, true);
        assertThat(restore()).isEqualTo(14);
    }

    @Test
    void stoppingEarlyNeverSplitsAnAppendOrInventsEvents() throws IOException {
        backUp(7, true);
        assertThat(lastPositionsThrough(5)).containsExactly(2L, 4L);
        assertThatThrownBy(() -> lastPositionsThrough(15)).hasMessageContaining("--through 14");
    }

    @Test
    void soundFilesOfOtherEventsAreRefused(@TempDir Path other) throws IOException {
        backUp(1, true);
        Batch foreign = chain("Held", 1).getFirst();
        try (var writer = BackupWriter.open(other, HISTORY, TWO_BATCHES)) {
            writer.add(foreign);
            writer.finish();
            assertThatThrownBy(() -> writer.add(batches.get(1))).isInstanceOf(BackupException.class);
            assertThatThrownBy(() ->
                            writer.requireEndsWith(batches.getFirst().hash().toString()))
                    .isInstanceOf(BackupException.class);
            assertThatThrownBy(() -> BackupWriter.open(other, HISTORY, TWO_BATCHES))
                    .hasMessageContaining("Another backup");
        }
        Files.copy(BatchFile.after(other, 0), BatchFile.after(folder, 0), StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(this::restore).hasMessageContaining("not the ones");
    }

    private void backUp(int batchCount, boolean finish) throws IOException {
        try (var writer = BackupWriter.open(folder, HISTORY, TWO_BATCHES)) {
            for (Batch batch : batches.subList((int) writer.head().position() / 2, batchCount)) writer.add(batch);
            if (finish) writer.finish();
        }
    }

    private long restore() {
        var events = new AtomicLong();
        BackupReader.readAll(
                folder, BackupReader.requireFinished(folder), batch -> events.addAndGet(batch.eventCount()));
        return events.get();
    }

    private List<Long> lastPositionsThrough(long position) {
        List<Long> ends = new ArrayList<>();
        BackupReader.readThrough(folder, position, batch -> ends.add(batch.lastPosition()));
        return ends;
    }

    private static List<Batch> chain(String type, int length) {
        List<Batch> chain = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (int i = 0; i < length; i++) {
            chain.add(Batch.seal(
                    head,
                    3,
                    i,
                    List.of(EncodedAppend.of("key" + i, List.of(Event.of(type, "a"), Event.of(type, "b"))))));
            head = chain.getLast().head();
        }
        return chain;
    }
}
