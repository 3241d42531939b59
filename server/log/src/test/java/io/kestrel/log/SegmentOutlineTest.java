package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.batch.LogEntry.Kind;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A log is written as words: a kind and a term. B is a batch, and S one that the chain skips. C, R and N are a
 * configuration, a barrier and a no-op. A small letter has another payload.
 */
@SuppressWarnings("NullAway.Init")
class SegmentOutlineTest {
    private static final String COMMITTED = "C1 B1 B1 B1 B1 C2 S2 R2 B2 B2 B2 B3 B3 N3 B3 B3 B3";

    @TempDir
    Path dir;

    @Test
    void aLogThatIsCutIntoOtherFilesConfirmsItFromAFewEntries() throws IOException {
        SegmentOutline outline = outlineOf(COMMITTED);

        assertThat(outline.indexes()).containsExactly(1L, 5L, 6L, 7L, 8L, 11L, 12L, 14L, 17L);
        assertThat(isConfirmed(outline)).isTrue();
    }

    @Test
    void whatPassesTheHashChainAndYetDiffersIsNotConfirmed() throws IOException {
        for (String forged : List.of(
                "c1 B1 B1 B1 B1 C2 S2 R2 B2 B2 B2 B3 B3 N3 B3 B3 B3",
                "C1 B1 B1 B1 B1 C2 s2 R2 B2 B2 B2 B3 B3 N3 B3 B3 B3",
                "C1 B1 B1 B1 B1 C2 S2 r2 B2 B2 B2 B3 B3 N3 B3 B3 B3",
                "C1 B1 B1 B1 B1 N2 S2 R2 B2 B2 B2 B3 B3 N3 B3 B3 B3",
                "C1 B1 B1 B1 B1 C2 S2 R2 B2 B2 B2 B3 B3 B3 N3 B3 B3",
                "C1 B1 B1 B1 B1 C2 S2 R2 B2 B2 B3 B3 B3 N3 B3 B3 B3",
                "C1 B1 B1 B1 B1 C2 S2 R2 B2 B2 B2 B2 B3 N3 B3 B3 B3",
                "C1 B1 B9 B1 B1 C2 S2 R2 B2 B2 B2 B3 B3 N3 B3 B3 B3",
                "C3 B3 B3 B3 B3 C3 S3 R3 B3 B3 B3 B3 B3 N3 B3 B3 B3")) {
            assertThat(isConfirmed(outlineOf(forged))).as(forged).isFalse();
        }
    }

    private SegmentOutline outlineOf(String words) throws IOException {
        FinishedSegment committed;
        try (SegmentLog log = write(Files.createTempDirectory(dir, "own"), COMMITTED, 1 << 20)) {
            committed = new FinishedSegment(log.fingerprintAt(0), log.fingerprintAt(log.lastIndex()));
        }
        Path copy = Files.createTempDirectory(dir, "copy");
        write(copy, words, 1 << 20).close();
        var outline = new SegmentOutline.Builder();
        assertThat(committed.verifyIn(copy, outline::add))
                .as("the checksums and the chain of %s", words)
                .isTrue();
        return outline.build();
    }

    private boolean isConfirmed(SegmentOutline outline) throws IOException {
        try (SegmentLog witness = write(Files.createTempDirectory(dir, "witness"), COMMITTED, 400)) {
            return Arrays.equals(witness.outlineDigest(outline.indexes()), outline.digest());
        }
    }

    private static SegmentLog write(Path folder, String words, int segmentBytes) {
        List<LogEntry> entries = new ArrayList<>();
        ChainHead head = ChainHead.EMPTY;
        for (String word : words.split(" ")) {
            char letter = word.charAt(0);
            Kind kind = switch (Character.toUpperCase(letter)) {
                case 'C' -> Kind.CONFIGURATION;
                case 'R' -> Kind.BARRIER;
                case 'N' -> Kind.NO_OP;
                default -> Kind.BATCH;
            };
            byte[] payload = {(byte) (Character.isUpperCase(letter) ? 0 : 1)};
            if (kind == Kind.BATCH) {
                var append = EncodedAppend.of("key" + head.position(), List.of(Event.of("Sold", "seat:" + letter)));
                Batch batch = Batch.seal(letter == 'B' ? head : ChainHead.EMPTY, 1, 1, List.of(append));
                if (letter == 'B') head = batch.head();
                payload = batch.bytes();
            }
            entries.add(new LogEntry(entries.size() + 1, Long.parseLong(word.substring(1)), kind, payload));
        }
        SegmentLog log = SegmentLog.open(folder, LogOptions.tiny().withSegmentBytes(segmentBytes));
        log.append(entries);
        return log;
    }
}
