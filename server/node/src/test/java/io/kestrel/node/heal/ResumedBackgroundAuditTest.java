package io.kestrel.node.heal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.EventIndex;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.CheckedMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.node.state.AuditedFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a long log an audit in the background takes weeks, in which the node sells and restarts. */
@SuppressWarnings("NullAway.Init")
class ResumedBackgroundAuditTest {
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
    void itEndsThoughEachStepIsFollowedByAFlushAndARestart() {
        assertThat(auditWithRestarts())
                .contains("has read 0 MiB of the postings", "has read the log through position 4000 of 4000")
                .filteredOn("comparing the tag summaries"::equals)
                .hasSizeGreaterThan(1);
        assertThat(folder.index.resolve("audited")).doesNotExist();
    }

    @Test
    void andStillFindsAFaultThatItPassedBeforeTheRestarts() {
        folder.lose(Name.tag(AuditedFolder.seat(0)).bytes, ContentDigest.key());

        assertThatThrownBy(this::auditWithRestarts).hasMessageContaining("not those of the log");
    }

    @Test
    void theNextOneReadsOnlyWhatTheLogHasGained() {
        auditWithRestarts();

        assertThat(auditAtOneGo(folder.log))
                .anyMatch(doing -> doing.contains("position 4500 of"))
                .noneMatch(doing -> doing.contains("position 500 of"));
    }

    @Test
    void theDigestOfAnotherLogIsNotUsed() {
        while (!String.valueOf(stepAndSell(false)).contains("position 1000 of")) {}

        try (var other = new AuditedFolder(dir.resolve("other"), "show:2")) {
            assertThat(auditAtOneGo(other.log)).anyMatch(doing -> doing.contains("position 500 of"));
        }
    }

    @Test
    void damageToPinnedTablesAloneCondemnsNoIndex() throws IOException {
        stepAndSell(true);
        try (var tables = Files.newDirectoryStream(folder.index.resolve("audited"), "*.sst")) {
            for (Path table : tables) {
                byte[] bytes = Files.readAllBytes(table);
                for (int at = bytes.length / 3; at < bytes.length / 3 * 2; at += 1000) bytes[at] ^= 1;
                Files.delete(table);
                Files.write(table, bytes);
            }
        }

        assertThat(auditAtOneGo(folder.log)).contains("has read the log through position 4500 of 4500");
    }

    @Test
    void aDisputeDropsItsPlaceAndItsTables() {
        stepAndSell(false);
        assertThat(folder.index.resolve("audited")).exists();
        CheckedMark.disputeIn(folder.index);

        stepAndSell(false);

        assertThat(folder.index.resolve("audited")).doesNotExist();
        assertThat(folder.index.resolve("audit-place")).doesNotExist();
    }

    private List<String> auditWithRestarts() {
        List<String> steps = new ArrayList<>();
        for (String doing = stepAndSell(true); !doing.isEmpty(); doing = stepAndSell(true)) {
            steps.add(doing);
            assertThat(steps).hasSizeLessThan(40);
        }
        return steps;
    }

    /** Returns what it is doing, which is nothing at its end. */
    private String stepAndSell(boolean sells) {
        try (EventIndex index = folder.openIndex();
                IndexAudit audit = auditAgainst(folder.log)) {
            boolean goesOn = audit.advance(index, _ -> {});
            if (sells) folder.sell(index);
            return goesOn ? String.valueOf(audit.doing()) : "";
        }
    }

    private List<String> auditAtOneGo(SegmentLog log) {
        List<String> steps = new ArrayList<>();
        try (EventIndex index = folder.openIndex();
                IndexAudit audit = auditAgainst(log)) {
            while (audit.advance(index, _ -> {})) steps.add(String.valueOf(audit.doing()));
            assertThat(index.damage()).isNull();
        }
        return steps;
    }

    private static IndexAudit auditAgainst(SegmentLog log) {
        var saving = new IndexAudit.Saving(Duration.ZERO, 0);
        return new IndexAudit(log, log::lastIndex, new KnownMismatches(new Incidents()), saving);
    }
}
