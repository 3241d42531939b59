package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One small file has the bytes of another, with their right checksum, as a misdirected write leaves them. */
class MisplacedFileTest {
    private static final Vote VOTE = new Vote(3, "n2");
    private static final UUID HISTORY = UUID.randomUUID();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {EntryFormat.OLDEST, EntryFormat.NEWEST})
    void aCheckpointIsNoFormat(int format) throws IOException {
        fill(format);
        misplace("checkpoint-a", "format");
        FormatFile found = FormatFile.inspect(directory, EntryFormat.NEWEST);
        assertThat(found.holds(EntryFormat.OLDEST)).isFalse();
        assertThat(found.format()).as("by its copy").isEqualTo(format);
    }

    @Test
    void aCheckpointIsNoVote() throws IOException {
        fill(EntryFormat.NEWEST);
        misplace("checkpoint-a", "vote");
        assertThat(inspect().bootVote()).isEqualTo(VOTE);
    }

    @Test
    void aCheckpointIsNoListOfRestores() throws IOException {
        fill(EntryFormat.NEWEST);
        misplace("checkpoint-a", "founding-restores");
        assertThat(new FoundingRestores(directory).of(HISTORY)).isEmpty();
    }

    /** Entries' indexes and random digests can happen to read as an identity, whose cluster then has no name. */
    @Test
    void theSegmentsDigestsAreNoOtherNodesFile() {
        fill(EntryFormat.NEWEST);
        byte[] seals =
                ByteBuffer.allocate(128).putLong(8).putLong(0x6e326e326e326e32L).array();
        new CheckedFile(directory.resolve("lineage"), 1).write(seals);

        assertThat(inspect().history()).isEqualTo(HISTORY);
    }

    /** Its copy of the identity is from before the loss. */
    @Test
    void aVoteDoesNotHideThatDataWasLost() throws IOException {
        fill(EntryFormat.NEWEST);
        inspect().saveCheckpoint(Checkpoint.START);
        inspect().setLostData(true);
        misplace("vote", "identity");

        DataFolder folder = inspect();
        try (var log = SegmentLog.open(directory.resolve("log"), LogOptions.tiny())) {
            folder.recover(log);
        }
        assertThat(folder.identity()).extracting(Identity::lostData).isEqualTo(true);
    }

    private void fill(int format) {
        FormatFile.inspect(directory, format).raiseTo(format);
        DataFolder folder = inspect();
        folder.saveIdentity(new Identity("test", "n1", Identity.Stage.JOINED, HISTORY, Map.of(), false));
        folder.saveVote(VOTE);
        folder.saveCheckpoint(new Checkpoint(1000, 3, Voters.of(List.of("n1", "n2", "n3")), Map.of(), Map.of()));
    }

    private DataFolder inspect() {
        return DataFolder.inspect(directory, "test", "n1");
    }

    private void misplace(String from, String to) throws IOException {
        Files.write(directory.resolve(to), Files.readAllBytes(directory.resolve(from)));
    }
}
