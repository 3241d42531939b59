package io.kestrel.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.EventIndex;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.log.batch.ChainHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("NullAway.Init")
class FirstAuditTest {
    /** Parts end within batches, and at their ends, and some hold no end. */
    private static final FirstAudit.Pace PACE = new FirstAudit.Pace(3, 250, 1, Duration.ZERO);

    @TempDir
    Path dir;

    private AuditedFolder folder;

    @BeforeEach
    void fill() {
        folder = new AuditedFolder(dir, "show:1");
    }

    @AfterEach
    void close() {
        folder.close();
    }

    @Test
    void itEndsThoughItIsRestartedInEachStage() {
        CheckedMark.disputeIn(folder.index);

        assertThat(auditWithRestarts())
                .contains("35% of the log", "70% of the log")
                .anyMatch(reached -> reached.matches("[1-9][0-9]% of the tag summaries"));
        assertThat(CheckedMark.isIn(folder.index)).isTrue();
    }

    /** Without its stored digest, only the log can tell. */
    @ParameterizedTest
    @ValueSource(ints = {0, 499, 500, AuditedFolder.SEATS - 1})
    void andStillFindsALostSale(int seat) {
        folder.lose(Name.tag(AuditedFolder.seat(seat)).bytes, ContentDigest.key());
        CheckedMark.disputeIn(folder.index);

        assertThatThrownBy(this::auditWithRestarts).hasMessageContaining("not those of the log");
    }

    @Test
    void aPlaceIsNoUseOnceTheFilesHaveChanged() throws IOException {
        CheckedMark.disputeIn(folder.index);
        runUntil("70% of the log", true);
        byte[] place = Files.readAllBytes(folder.index.resolve("audit-place"));
        try (EventIndex index = folder.openIndex()) {
            folder.sell(index);
        }
        assertThat(folder.index.resolve("audit-place")).hasBinaryContent(place);

        assertThat(bytesAtTheStart(true)).isZero();
    }

    @Test
    void norAfterAnotherProgramHasWrittenATable() throws IOException {
        CheckedMark.disputeIn(folder.index);
        runUntil("70% of the log", true);
        byte[] place = Files.readAllBytes(folder.index.resolve("audit-place"));
        byte[] record = Files.readAllBytes(folder.index.resolve("checked-files"));
        folder.lose(Name.tag(AuditedFolder.seat(0)).bytes);
        CheckedMark.disputeIn(folder.index);
        Files.write(folder.index.resolve("audit-place"), place);
        Files.write(folder.index.resolve("checked-files"), record);

        assertThatThrownBy(this::auditWithRestarts).isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void norForAnotherIndexOfTheSameLogOrAnotherKindOfAudit() throws IOException {
        CheckedMark.disputeIn(folder.index);
        runUntil("70% of the log", true);
        assertThat(bytesAtTheStart(true)).isPositive();
        assertThat(bytesAtTheStart(false)).isZero();

        byte[] place = Files.readAllBytes(folder.index.resolve("audit-place"));
        folder.close();
        folder = new AuditedFolder(dir.resolve("twin"), "show:1");
        CheckedMark.disputeIn(folder.index);
        Files.write(folder.index.resolve("audit-place"), place);
        assertThat(bytesAtTheStart(true)).isZero();
    }

    @Test
    void partsRunSideBySideAreTakenInOrderAndAreTriedAgain() {
        var together = new CyclicBarrier(3);
        var hasFailed = new AtomicBoolean();
        List<Integer> taken = new ArrayList<>();
        try (var stage = new AuditStage("it", 0, 5, 3, _ -> {}, (part, _) -> {
            if (part < 3) meet(together);
            if (part == 3 && !hasFailed.getAndSet(true)) throw new IllegalStateException("once");
            return () -> taken.add(part);
        })) {
            Runnable toTheEnd = () -> {
                while (!stage.isOver()) stage.step();
            };
            assertThatThrownBy(toTheEnd::run).hasMessage("once");
            toTheEnd.run();
        }
        assertThat(taken).isEqualTo(Arrays.asList(0, 1, 2, 3, 4));
    }

    private static void meet(CyclicBarrier others) {
        try {
            others.await(1, TimeUnit.MINUTES);
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    /** Each run ends at the first progress that no run has made before. Returns all that it reported. */
    private List<String> auditWithRestarts() {
        List<String> reached = new ArrayList<>();
        for (int restarts = 0; restarts < 100; restarts++) {
            try (EventIndex index = folder.openIndex();
                    FirstAudit audit = auditOf(index, true)) {
                boolean wasInTheLog = reached.contains("35% of the log");
                do {
                    if (audit.step()) return reached;
                    if (wasInTheLog) assertThat(audit.progress()).isNotEqualTo("0% of the log");
                } while (reached.contains(audit.progress()));
                reached.add(audit.progress());
            }
        }
        throw new AssertionError("it does not end: " + reached);
    }

    private void runUntil(String progress, boolean isDisputed) {
        try (EventIndex index = folder.openIndex();
                FirstAudit audit = auditOf(index, isDisputed)) {
            while (!audit.progress().equals(progress)) assertThat(audit.step()).isFalse();
        }
    }

    private long bytesAtTheStart(boolean isDisputed) {
        try (EventIndex index = folder.openIndex();
                FirstAudit audit = auditOf(index, isDisputed)) {
            return audit.bytesRead();
        }
    }

    private FirstAudit auditOf(EventIndex index, boolean isDisputed) {
        var applied = new AppliedLog(folder.log, folder.log.head(), folder.log::lastIndex, 1 << 20);
        return new FirstAudit(index, applied, ChainHead.EMPTY, isDisputed, PACE);
    }
}
