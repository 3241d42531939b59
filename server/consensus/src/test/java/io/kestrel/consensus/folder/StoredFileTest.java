package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.io.CheckedFile;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredFileTest {
    @TempDir
    Path directory;

    @Test
    void aReleaseThatReadsOnlyTheFirstVersionOpensTheFolderUntilItsEntryFormatMoves() {
        DataFolder folder = DataFolder.inspect(directory, "c", "n1");
        folder.saveIdentity(new Identity("c", "n1", Identity.Stage.FOUNDER, UUID.randomUUID(), Map.of(), false));
        folder.saveVote(new Vote(1, "n1"));
        folder.saveCheckpoint(Checkpoint.START);
        for (String name : List.of("identity", "vote", "vote-copy", "checkpoint-a", "checkpoint-b"))
            assertThat(asThatRelease(name).read()).isPresent();

        FormatFile.inspect(directory, 2).raiseTo(2);
        folder.saveVote(new Vote(2, "n1"));

        assertThatThrownBy(asThatRelease("vote")::read).isInstanceOf(StartupException.class);
    }

    private CheckedFile asThatRelease(String name) {
        return new CheckedFile(directory.resolve(name), 1);
    }
}
