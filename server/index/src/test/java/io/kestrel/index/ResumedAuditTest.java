package io.kestrel.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.AuditPlace;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first audit after an upgrade can take hours, so it goes on after a restart. */
class ResumedAuditTest {
    private static final IndexOptions OPTIONS = IndexOptions.TINY.withMemoryBytes(16 << 20);

    private final History history = new History(ChainHead.EMPTY);

    @TempDir
    Path folder;

    @BeforeEach
    void makeAnUncheckedIndexOfSeveralSteps() throws IOException {
        try (var index = open()) {
            for (int order = 0; order < 10; order++) index.add(history.append("order" + order, seats(order)));
        }
        Files.delete(folder.resolve("checked"));
    }

    @Test
    void itEndsThoughEachStepIsFollowedByARestart() {
        assertThat(auditWithARestartAfterEachStep()).isGreaterThan(2);
    }

    @Test
    void andStillFindsAFaultThatItPassedBeforeTheRestart() {
        try (var store = new RocksStore(folder, OPTIONS)) {
            store.call(rocks -> {
                rocks.delete(Name.tag(seat(0, 0)).bytes);
                rocks.compactRange();
                return true;
            });
        }

        assertThatThrownBy(this::auditWithARestartAfterEachStep).isInstanceOf(DamagedIndexException.class);
    }

    @Test
    void itBeginsAgainAfterAFlush() {
        requireItToBeginAgainAfter(() -> {
            try (var index = open()) {
                index.add(history.append("late", seats(0)));
            }
        });
    }

    @Test
    void itBeginsAgainAfterAStepOfASweep() {
        requireItToBeginAgainAfter(() -> {
            try (var index = EventIndex.openWithoutFlushing(folder, OPTIONS, () -> Long.MAX_VALUE, ChainHead.EMPTY)) {
                index.flusher().sweepSome(() -> true, index.database()::ingest);
            }
        });
    }

    @Test
    void itBeginsAgainAfterAnEarlierReleaseHasOpenedTheIndex() {
        requireItToBeginAgainAfter(() -> {
            try (Stream<Path> files = Files.list(folder)) {
                for (Path file : files.filter(file -> file.toString().contains("OPTIONS-"))
                        .toList())
                    Files.writeString(file, Files.readString(file).replace("corruption=true", "corruption=false"));
            } catch (IOException e) {
                throw new AssertionError(e);
            }
        });
    }

    private void requireItToBeginAgainAfter(Runnable change) {
        stepOnce();
        change.run();
        try (var index = open();
                ContentScan scan = Objects.requireNonNull(index.scanContents())) {
            scan.resume(place().read());
            assertThat(scan.bytesRead()).isZero();
            while (!scan.isOver()) scan.step();
        }
    }

    /** Returns the number of restarts. */
    private int auditWithARestartAfterEachStep() {
        int restarts = 0;
        while (!stepOnce()) assertThat(++restarts).isLessThan(30);
        return restarts;
    }

    private boolean stepOnce() {
        try (var index = open();
                ContentScan scan = Objects.requireNonNull(index.scanContents())) {
            assertThat(scan.hasStoredDigest()).isTrue();
            scan.resume(place().read());
            scan.step();
            if (!scan.isOver()) place().write(scan.place());
            return scan.isOver();
        }
    }

    private AuditPlace place() {
        return new AuditPlace(folder, AuditPlace.Kind.UNCHECKED);
    }

    private EventIndex open() {
        return EventIndex.open(folder, OPTIONS, () -> Long.MAX_VALUE);
    }

    private static Event[] seats(int order) {
        return IntStream.range(0, 1_000)
                .mapToObj(seat -> Event.of("Sold", seat(order, seat)))
                .toArray(Event[]::new);
    }

    private static String seat(int order, int number) {
        return "seat:%d-%0100d".formatted(order, number);
    }
}
