package io.kestrel.consensus.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The previous release accepts a loss without renaming the log's owner. */
@SuppressWarnings("NullAway.Init")
class OutdatedOwnerTest {
    private static final Voters VOTERS = Voters.of(Set.of("n1", "n2", "n3"));

    @TempDir
    Path directory;

    private SegmentLog log;
    private byte[] firstOwner;

    @BeforeEach
    void runThisReleaseInTheFirstHistory() throws IOException {
        log = SegmentLog.open(directory.resolve("log"), LogOptions.tiny());
        DataFolder folder = inspect();
        folder.saveIdentity(new Identity("test", "n1", Identity.Stage.FOUNDER, UUID.randomUUID(), Map.of(), false));
        folder.saveVote(Vote.NONE);
        folder.claimLog();
        log.append(List.of(new LogEntry(1, 1, LogEntry.Kind.NO_OP, new byte[0])));
        firstOwner = Files.readAllBytes(directory.resolve("log/owner"));
    }

    @AfterEach
    void close() {
        log.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itsLogThenCountsAsNamingNoOwnerUntilItIsClaimed(int losses) throws IOException {
        for (int loss = 0; loss < losses; loss++) acceptALoss();
        checkpointAsThePreviousRelease(1);

        DataFolder upgraded = inspect();
        upgraded.recover(log);
        assertThat(upgraded.isLogUnproved()).isTrue();
        upgraded.saveCheckpoint(upgraded.bootCheckpoint());
        upgraded.mend();

        assertThat(inspect().isLogUnproved()).isTrue();
        inspect().claimLog();
        assertThat(inspect().isLogUnproved()).isFalse();
    }

    @Test
    void soItIsRefusedUntouchedIfItIsNotTheOneThatWasApplied() throws IOException {
        acceptALoss();
        checkpointAsThePreviousRelease(2);

        assertThatThrownBy(() -> inspect().recover(log)).hasMessageContaining("names no owner");

        assertThat(directory.resolve("log/owner")).hasBinaryContent(firstOwner);
    }

    @Test
    void afterALossThatThisReleaseAcceptedSuchALogIsAnotherHistorys() throws IOException {
        acceptALoss();

        assertThatThrownBy(this::inspect).hasMessageContaining("log belongs to");
    }

    private void acceptALoss() throws IOException {
        Files.delete(directory.resolve("log/owner"));
        DataFolder folder = inspect();
        folder.recover(log);
        folder.enter(
                new Lineage(UUID.randomUUID(), Objects.requireNonNull(folder.history()), new LogPoint(1, 1), Set.of()),
                true);
        Files.write(directory.resolve("log/owner"), firstOwner);
    }

    private void checkpointAsThePreviousRelease(long term) {
        Identity identity = Objects.requireNonNull(
                StoredFile.read(directory.resolve("identity"), _ -> true).owner());
        Encoder out = VOTERS.writeTo(identity.encode().number(1).number(term))
                .textMap(Map.of())
                .number(0);
        for (String name : List.of("checkpoint-a", "checkpoint-b"))
            StoredFile.unread(directory.resolve(name), () -> 2).file().write(out.toBytes());
    }

    private DataFolder inspect() {
        return DataFolder.inspect(directory, "test", "n1");
    }
}
