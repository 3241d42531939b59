package io.kestrel.node.salvage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import io.kestrel.node.salvage.CutName.State;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log holds a barrier, the sales of A1 to A3, and another barrier. It is cut after A1. */
class CutSuffixesTest {
    private static final long KEPT_INDEX = 2;

    private final AtomicInteger writesThatFindNoRoom = new AtomicInteger();
    private final Path folder;
    private final Path logFolder;
    private final SegmentLog log;
    private final CutSuffixes cuts;
    private volatile boolean syncsFail;

    CutSuffixesTest(@TempDir Path root) throws IOException {
        var health = new DiskHealth() {
            @Override
            public void beforeWrite(boolean needsSpace) throws IOException {
                if (writesThatFindNoRoom.getAndUpdate(left -> Math.max(0, left - 1)) > 0)
                    throw new IOException("No space left on device");
            }

            @Override
            public void beforeSync() throws IOException {
                if (syncsFail) throw new IOException("Input/output error");
            }
        };
        Path data = Files.createDirectory(root.resolve("data"));
        folder = CutName.folderIn(data);
        logFolder = root.resolve("log");
        log = SegmentLog.open(logFolder, LogOptions.tiny());
        cuts = new CutSuffixes(
                new FaultyDisk(root.resolve("undo"), health, _ -> false).wrap(data), log, Assertions::fail);
        addAnEntryWithoutABatch();
        sell("A1", "A2", "A3");
        addAnEntryWithoutABatch();
    }

    @AfterEach
    void close() {
        cuts.close();
        log.close();
    }

    @Test
    void aSuffixWithoutABatchLeavesNothing() {
        cuts.keepAfter(4, 5);

        assertThat(folder).doesNotExist();
    }

    @Test
    void whatWasNotKnownToBeCommittedIsKeptWithNoAlarm() throws IOException {
        cut(KEPT_INDEX);

        assertThat(settled().state()).isEqualTo(State.KEPT);
        assertThat(seatsInTheCopy()).containsExactly("A2", "A3");
    }

    /** In the same term, both sides of the fork have elected a leader. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void unlessItsNodeHelpedUnprovenDisksToElectALeaderThatLackedIt(int term) throws IOException {
        cut(KEPT_INDEX);
        elect(term, "n1", "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.LOST);
    }

    @Test
    void alsoIfTheirFirstLeadersDiedBeforeTheirBarriers() throws IOException {
        cut(KEPT_INDEX);
        for (long term = 2; term <= 3; term++)
            log.append(List.of(new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.NO_OP, new byte[0])));
        elect(4, "n1", "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.LOST);
    }

    @Test
    void alsoIfHealingFindsThatTheForkBeganBeforeTheCut() throws IOException {
        cuts.keepAfter(KEPT_INDEX + 1, 0);
        log.truncateAfter(1);
        cuts.moveAfter(1, 0, () -> {});
        elect(1, "n1", "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.LOST);
    }

    /** The leader's power failed first, and the others held an election in the moment that they had left. */
    @Test
    void aPowerCutAloneRaisesNoAlarm() throws IOException {
        cut(KEPT_INDEX);
        elect(2);
        elect(3, "n1", "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.KEPT);
    }

    @Test
    void norDoesOneAfterALeaderThatWroteOnlyBatches() throws IOException {
        cut(KEPT_INDEX);
        ChainHead head = log.head();
        var sale = EncodedAppend.of("B2", List.of(Event.of("Sold", "B2")));
        Batch batch = Batch.seal(head, 2, head.timestampMillis() + 1, List.of(sale));
        log.append(List.of(new LogEntry(log.lastIndex() + 1, 2, LogEntry.Kind.BATCH, batch.bytes())));
        elect(3, "n1", "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.KEPT);
    }

    /** Below the default tolerance, disks that have gone back need no vote of this node. */
    @Test
    void butAnElectionOfUnprovenDisksWithoutItDoes() throws IOException {
        cut(KEPT_INDEX);
        elect(2, "n2", "n3");

        assertThat(settled().state()).isEqualTo(State.LOST);
    }

    @Test
    void oneCommittedBatchThatIsGoneRaisesTheAlarm() throws IOException {
        cut(KEPT_INDEX + 1);
        sell("B2", "B3");

        assertThat(settled().state()).isEqualTo(State.LOST);
        assertThat(seatsInTheCopy()).containsExactly("A2", "A3");
    }

    @Test
    void alsoIfTheLogIsShorterNow() throws IOException {
        cut(5);

        assertThat(settled().state()).isEqualTo(State.LOST);
    }

    @Test
    void committedBatchesThatCameBackRaiseNone() throws IOException {
        cut(KEPT_INDEX + 1);
        sell("A2", "B3");

        assertThat(settled().state()).isEqualTo(State.KEPT);
    }

    @Test
    void aCutThatIsBegunAgainAfterACrashLeavesOneCopy() throws IOException {
        cuts.keepAfter(KEPT_INDEX, 5);
        cuts.keepAfter(KEPT_INDEX, 5);

        assertThat(folder.toFile().list()).hasSize(1);
    }

    @Test
    void aFullDiskIsWaitedOut() throws IOException {
        writesThatFindNoRoom.set(2);

        cuts.keepAfter(KEPT_INDEX, 0);

        assertThat(writesThatFindNoRoom).hasValue(0);
        assertThat(seatsInTheCopy()).containsExactly("A2", "A3");
    }

    @Test
    void aForkThatFindsNoRoomAsAWholeIsMovedInPieces() throws IOException {
        sell("A4", "A5", "A6");
        Files.createDirectory(folder);
        writesThatFindNoRoom.set(1);
        List<Long> endsBeforeDrops = new ArrayList<>();

        cuts.moveAfter(KEPT_INDEX, log.lastIndex(), () -> endsBeforeDrops.add(log.lastIndex()));

        assertThat(endsBeforeDrops).containsExactly(8L);
        assertThat(log.lastIndex()).isEqualTo(5);
        assertThat(logFolder.resolve("lost")).exists();
        List<Long> copied = new ArrayList<>();
        for (CutName piece : CutName.allIn(folder)) {
            assertThat(piece.state()).isEqualTo(State.UNCHECKED);
            assertThat(CutFile.read(piece.in(folder), batch -> copied.add(batch.lastPosition())))
                    .isEmpty();
        }
        assertThat(copied).containsExactlyInAnyOrder(2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void aCopyThatCannotBeSyncedStopsTheCut() throws IOException {
        Files.createDirectory(folder);
        syncsFail = true;

        assertThatThrownBy(() -> cuts.keepAfter(KEPT_INDEX, 0)).matches(Disk::hasFailed);

        assertThat(CutName.allIn(folder)).isEmpty();
    }

    @Test
    void noDamageToACopyGoesUnnoticed() throws IOException {
        cuts.keepAfter(KEPT_INDEX, 0);
        Path file = CutName.allIn(folder).getFirst().in(folder);
        byte[] whole = Files.readAllBytes(file);

        for (int at = 0; at < whole.length; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 1;
            for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
                Files.write(file, damaged);
                assertThat(CutFile.read(file, _ -> {})).as("at byte %d", at).isNotEmpty();
            }
        }
    }

    @Test
    void aFlippedBitCostsAtMostTheBatchThatItIsIn() throws IOException {
        cuts.keepAfter(0, 0);
        Path file = CutName.allIn(folder).getFirst().in(folder);
        byte[] whole = Files.readAllBytes(file);
        List<Batch> all = new ArrayList<>();
        assertThat(CutFile.read(file, all::add)).isEmpty();

        for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
            int at = bit / Byte.SIZE;
            byte[] changed = whole.clone();
            changed[at] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(file, changed);
            List<ChainHead> intact = new ArrayList<>();
            int end = "kestrel cut 1\n".length();
            for (Batch batch : all) {
                end += Integer.BYTES + batch.bytes().length;
                if (at >= end || at < end - batch.bytes().length) intact.add(batch.head());
            }

            List<ChainHead> found = new ArrayList<>();
            assertThat(CutFile.read(file, batch -> found.add(batch.head()))).isNotEmpty();
            assertThat(found).as("at byte %d", at).isEqualTo(intact);
        }
    }

    @Test
    void aCopySaysThatItsLastBatchCouldNotBeRead() throws IOException {
        try (var files = Files.newDirectoryStream(logFolder, "*.log")) {
            for (Path segment : files) {
                byte[] bytes = Files.readAllBytes(segment);
                int at = new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf("Sold");
                if (at >= 0) bytes[at] ^= 1;
                Files.write(segment, bytes);
            }
        }

        cuts.keepAfter(KEPT_INDEX, 0);

        List<Long> found = new ArrayList<>();
        assertThat(CutFile.read(CutName.allIn(folder).getFirst().in(folder), batch -> found.add(batch.lastPosition())))
                .singleElement()
                .asString()
                .contains("were not copied");
        assertThat(found).containsExactly(2L);
    }

    private void cut(long committedIndex) {
        cuts.keepAfter(KEPT_INDEX, committedIndex);
        log.truncateAfter(KEPT_INDEX);
    }

    private CutName settled() throws IOException {
        cuts.watch(() -> true);
        long endNanos = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        while (!Long.valueOf(0).equals(cuts.details().get("unchecked")) && System.nanoTime() - endNanos < 0)
            LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        CutName name = CutName.allIn(folder).getFirst();
        assertThat(cuts.warnings()).hasSize(name.state() == State.LOST ? 1 : 0);
        return name;
    }

    private List<String> seatsInTheCopy() throws IOException {
        List<String> seats = new ArrayList<>();
        Path file = CutName.allIn(folder).getFirst().in(folder);
        assertThat(CutFile.read(
                        file,
                        batch -> seats.addAll(
                                batch.event(batch.firstPosition()).event().tags())))
                .isEmpty();
        return seats;
    }

    private void elect(long term, String... unprovenElectors) {
        Barrier first = Barrier.noting("any", "").withUnprovenElectors(List.of(unprovenElectors));
        log.append(List.of(
                new LogEntry(log.lastIndex() + 1, term, LogEntry.Kind.NO_OP, new byte[0]),
                new LogEntry(log.lastIndex() + 2, term, LogEntry.Kind.BARRIER, first.toBytes())));
    }

    private void addAnEntryWithoutABatch() {
        log.append(List.of(new LogEntry(log.lastIndex() + 1, 1, LogEntry.Kind.NO_OP, new byte[0])));
    }

    private void sell(String... seats) {
        for (String seat : seats) {
            ChainHead head = log.head();
            var sale = EncodedAppend.of(seat, List.of(Event.of("Sold", seat)));
            Batch batch = Batch.seal(head, 1, head.timestampMillis() + 1, List.of(sale));
            log.append(List.of(new LogEntry(log.lastIndex() + 1, 1, LogEntry.Kind.BATCH, batch.bytes())));
        }
    }
}
