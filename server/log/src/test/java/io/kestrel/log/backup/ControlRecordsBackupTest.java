package io.kestrel.log.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.ControlRecord;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Event;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backups whose runs and files hold only control records, so that many begin at one position. */
class ControlRecordsBackupTest {
    private static final UUID HISTORY = new UUID(1, 2);

    /** Each E is a batch of one event, and each r one of a rule alone. The clock stands still. */
    private final List<Batch> batches = chain("rrErrrEErr");

    @TempDir
    Path folder;

    @Test
    void eachRunIsKeptThoughItAddsNoEvent() throws IOException {
        for (int count = 1; count <= batches.size(); count++) {
            backUp(count, Integer.MAX_VALUE, true);
            assertThat(restore()).isEqualTo(headsOf(count));
        }
    }

    @Test
    void aRunThatDiesBetweenItsFileAndItsManifestSparesTheEarlierOnes() throws IOException {
        backUp(1, Integer.MAX_VALUE, true);
        for (int count = 2; count <= batches.size(); count++) {
            byte[] manifest = Files.readAllBytes(folder.resolve("manifest"));
            backUp(batches.size(), count % 2 == 0 ? 1 : Integer.MAX_VALUE, true);
            Files.write(folder.resolve("manifest"), manifest);
            assertThat(restore()).isEqualTo(headsOf(count - 1));
            backUp(count, Integer.MAX_VALUE, true);
            assertThat(restore()).isEqualTo(headsOf(count));
        }
    }

    @Test
    void anInterruptedRunIsRefusedThoughItHadNoEventToAdd() throws IOException {
        backUp(3, 1, true);
        backUp(5, 1, false);
        assertThatThrownBy(this::restore).hasMessageContaining("unfinished");
        backUp(6, 1, true);
        assertThat(restore()).isEqualTo(headsOf(6));
    }

    @Test
    void noFileCanGoMissingUnnoticed() throws IOException {
        backUp(batches.size(), 1, true);
        assertThat(files()).hasSameSizeAs(batches);
        for (Path file : files()) {
            byte[] sound = Files.readAllBytes(file);
            Files.delete(file);
            assertThatThrownBy(this::restore, "without %s", file).isInstanceOf(BackupException.class);
            Files.write(file, sound);
        }
    }

    @Test
    void stoppingAtAPositionKeepsTheRecordsThatFollowIt() throws IOException {
        backUp(batches.size(), 1, true);
        assertThat(through(0)).isEqualTo(headsOf(2));
        assertThat(through(1)).isEqualTo(headsOf(6));
        assertThat(through(2)).isEqualTo(headsOf(7));
        assertThat(through(3)).isEqualTo(headsOf(10));
    }

    private void backUp(int count, long fileBytes, boolean finish) throws IOException {
        try (var writer = BackupWriter.open(folder, HISTORY, fileBytes)) {
            for (Batch batch : batches.subList(0, count)) {
                if (writer.head().isBefore(batch.head())) writer.add(batch);
            }
            if (finish) writer.finish();
        }
    }

    private List<ChainHead> restore() {
        List<ChainHead> heads = new ArrayList<>();
        BackupReader.readAll(folder, BackupReader.requireFinished(folder), batch -> heads.add(batch.head()));
        return heads;
    }

    private List<ChainHead> through(long position) {
        List<ChainHead> heads = new ArrayList<>();
        BackupReader.readThrough(folder, position, batch -> heads.add(batch.head()));
        return heads;
    }

    private List<ChainHead> headsOf(int count) {
        return batches.stream().limit(count).map(Batch::head).toList();
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(file -> file.toString().endsWith(".batches")).toList();
        }
    }

    private static List<Batch> chain(String kinds) {
        List<Batch> chain = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (int i = 0; i < kinds.length(); i++) {
            var append = EncodedAppend.of("key" + i, List.of(Event.of("Sold", "a")));
            var rule = new ControlRecord.RuleAdded(Rule.onTag("rule" + i, "a", i, "Sold"));
            chain.add(
                    kinds.charAt(i) == 'E'
                            ? Batch.seal(head, 3, 0, List.of(append))
                            : Batch.seal(head, 3, 0, List.of(), List.of(rule)));
            head = chain.getLast().head();
        }
        return chain;
    }
}
