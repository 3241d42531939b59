package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.memory.MemoryDisk;
import io.kestrel.log.read.DroppedLogException;
import io.kestrel.log.read.Stretch;
import io.kestrel.log.repair.LogCheck;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.LogStart;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.Waypoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LogPrefixTest {
    private static final LogOptions OPTIONS = LogOptions.tiny();
    private static final long CACHE_BYTES = 64 << 10;

    private MemoryDisk disk = new MemoryDisk(new SplittableRandom(1));
    private Path folder = disk.path("/log");
    private ExpectedLog expected = expected(1);
    private final AtomicInteger fetches = new AtomicInteger();

    @Test
    void everyReadIsTheSameWhereverTheLogStarts() throws IOException {
        for (int seed = 0; seed < 6; seed++) {
            begin(seed);
            for (int round = 0; round < 4; round++) {
                try (SegmentLog log = open()) {
                    log.append(expected.grow(100));
                    dropBy(log, log.lastIndex() - 10L * seed);
                    assertThat(log.start().index()).isGreaterThan(100L * round);
                    expected.assertHeldBy(log);
                    assertThat(log.prefix().entries().cachedBytes()).isBetween(1L, CACHE_BYTES);
                    assertThat(log.repair().scrub(1, _ -> {}).damagedEntries()).isZero();
                    assertThat(log.repair().damagedSegments()).isEmpty();
                    assertThat(SegmentCatalog.filesIn(folder).getFirst()).isEqualTo(Segment.after(log.start()));
                }
                assertThat(LogCheck.of(folder, ChainHead.EMPTY, _ -> {}).problems())
                        .isEmpty();
            }
        }
    }

    @Test
    void aPowerCutAtAnyStepOfADropLosesNothing() throws IOException {
        int crashes = 0;
        for (int seed = 0; seed < 120; seed++) {
            begin(seed);
            SegmentLog log = open();
            log.append(expected.grow(50));
            if (seed % 3 > 0) dropBy(log, 25);
            disk.crashAfter(seed / 6);
            try {
                dropBy(log, 50);
            } catch (MemoryDisk.Crash _) {
                crashes++;
            }
            disk.calm();
            disk.losePower();
            try (SegmentLog again = open()) {
                assertThat(again.recovery().mayHaveLostAcknowledgedData()).isFalse();
                expected.assertHeldBy(again);
                again.append(expected.grow(50));
                dropBy(again, 100);
                expected.assertHeldBy(again);
                assertThat(SegmentCatalog.filesIn(folder).getFirst()).isEqualTo(Segment.after(again.start()));
            }
        }
        assertThat(crashes).isBetween(60, 119);
    }

    @Test
    void aLogSkipsAheadOrBeginsAgainThroughAPowerCutAtAnyStep() throws IOException {
        int crashes = 0;
        for (int seed = 0; seed < 240; seed++) {
            begin(seed);
            SegmentLog whole = SegmentLog.openUnwatched(
                    new MemoryDisk(new SplittableRandom(1)).path("/log"), OPTIONS.withSegmentBytes(9000));
            List<LogEntry> entries = expected.grow(90);
            whole.append(entries);
            SegmentLog log = open();
            log.append(entries.subList(0, 50));
            dropBy(log, 40);
            Fingerprint start = expected.fingerprintAt(seed % 3 == 0 ? 0 : 70);
            disk.crashAfter(seed / 4);
            try {
                log.prefix().restartAfter(start);
                assertThat(log.lastIndex()).isEqualTo(start.index());
                log.append(List.of(expected.entry(start.index() + 1)));
            } catch (MemoryDisk.Crash _) {
                crashes++;
            }
            disk.calm();
            disk.losePower();
            try (whole;
                    SegmentLog again = open()) {
                again.append(entries.subList((int) again.lastIndex(), 90));
                fetchWaypoints(again, whole);
                expected.assertHeldBy(again);
            }
        }
        assertThat(crashes).isBetween(60, 239);
    }

    @Test
    void entriesOfAnotherLogOrWithAnyChangeAreRefused() throws IOException {
        try (SegmentLog log = open()) {
            log.append(List.of(expected.addBarrier("links")));
            log.append(expected.grow(100));
            dropBy(log, 100);
            var interval = Objects.requireNonNull(log.prefix().waypoints().firstThat(entry -> entry.index() >= 30));
            List<LogEntry> sound = entriesOf(expected, interval);
            assertThat(Stretch.verified(interval, sound)).isNotNull();
            assertThat(Stretch.verified(interval, sound.subList(0, sound.size() - 1)))
                    .isNull();
            ExpectedLog other = expected(3);
            other.grow(101);
            assertThat(Stretch.verified(interval, entriesOf(other, interval))).isNull();
            for (int i = 0; i < sound.size(); i++) {
                LogEntry entry = sound.get(i);
                List<LogEntry> changed = new ArrayList<>(sound);
                changed.set(i, new LogEntry(entry.index(), entry.term() + 1, entry.kind(), entry.payload()));
                assertThat(Stretch.verified(interval, changed)).isNull();
                for (int at = 0; at < entry.payload().length; at++) {
                    byte[] payload = entry.payload().clone();
                    payload[at] ^= 1;
                    changed.set(i, new LogEntry(entry.index(), entry.term(), entry.kind(), payload));
                    assertThat(Stretch.verified(interval, changed))
                            .as("byte %d of %s", at, entry)
                            .isNull();
                }
            }
        }
    }

    @Test
    void aFetchIsMadeOnceAndAFailedOneAgain() throws IOException {
        try (SegmentLog log = open()) {
            log.append(expected.grow(100));
            dropBy(log, 100);
            var away = new AtomicBoolean(true);
            log.prefix()
                    .entries()
                    .fetchFrom(
                            interval -> away.get()
                                    ? CompletableFuture.failedFuture(new IOException("n1: gone"))
                                    : fetch(interval),
                            CACHE_BYTES);

            assertThat(log.cachedBlockAt(1)).isNull();
            assertThatThrownBy(() -> log.event(1))
                    .isInstanceOf(DroppedLogException.class)
                    .hasMessageEndingWith("n1: gone");
            assertThat(log.repair().damagedSegments()).isEmpty();
            away.set(false);
            assertThat(log.event(1)).isEqualTo(log.event(1));
            assertThat(fetches).hasValue(1);
        }
    }

    @Test
    void eitherOfItsTwoFilesMayBeDamagedCutOrDeleted() throws IOException {
        List<Function<byte[], byte @Nullable []>> damages = List.of(
                _ -> null, bytes -> Arrays.copyOf(bytes, bytes.length / 2), bytes -> new byte[bytes.length], bytes -> {
                    bytes[bytes.length / 2] ^= 1;
                    return bytes;
                });
        for (String name : List.of("start", "waypoints")) {
            for (var damage : damages) {
                for (boolean running : List.of(true, false)) heals(name, damage, running);
            }
        }
    }

    private void heals(String name, Function<byte[], byte @Nullable []> damage, boolean running) throws IOException {
        begin(1);
        try (SegmentLog whole = SegmentLog.openUnwatched(disk.path("/whole"), OPTIONS)) {
            List<LogEntry> entries = expected.grow(200);
            whole.append(entries);
            SegmentLog log = open();
            log.append(entries);
            dropBy(log, 150);
            Fingerprint start = log.start();
            if (!running) log.close();
            disk.tamper(folder.resolve(name), damage);
            if (!running) log = open();

            assertThat(log.start()).isEqualTo(start);
            assertThat(expected.unreadableIn(log) > 0).isEqualTo(name.equals("waypoints"));
            log.prefix().scrub(_ -> {});
            log.prefix().waypoints().cutOffDamage();
            fetchWaypoints(log, whole);
            expected.assertHeldBy(log);
            assertThat(log.prefix().scrub(_ -> {})).isEmpty();
            log.close();
            assertThat(CheckedFile.isIntact(Files.readAllBytes(folder.resolve("start"))))
                    .isTrue();
        }
    }

    @Test
    void aLogThatIsSetAsideFromBeforeItsStartBeginsAgain() throws IOException {
        try (SegmentLog log = open()) {
            log.append(expected.grow(100));
            dropBy(log, 80);
            Fingerprint start = log.start();
            log.setAsideAfter(start.index());
            assertThat(log.fingerprintAt(log.lastIndex())).isEqualTo(start);
            log.setAsideAfter(start.index() - 1);
            expected = expected(2);
            log.append(expected.grow(150));
            expected.assertHeldBy(log);
        }
        try (SegmentLog log = open()) {
            expected.assertHeldBy(log);
            assertThat(LogStart.isMarkedIn(folder)).isFalse();
        }
    }

    @Test
    void aSmallLogGivesWaypointsToAnotherThatIsCutElsewhere() throws IOException {
        try (SegmentLog parent = open()) {
            parent.append(expected.grow(200));
            dropBy(parent, 150);
            for (int start : List.of(1, 77, 78, 79, 190)) {
                folder = disk.path("/child" + start);
                try (SegmentLog child = open()) {
                    child.prefix().restartAfter(expected.fingerprintAt(start));
                    child.append(LongStream.rangeClosed(start + 1, 200)
                            .mapToObj(expected::entry)
                            .toList());
                    assertThatThrownBy(() -> child.entry(1)).hasMessageContaining("still fetching the hashes");
                    fetchWaypoints(child, parent);
                    dropBy(child, 200);
                    expected.assertHeldBy(child);
                }
            }
        }
    }

    private void begin(int seed) {
        disk = new MemoryDisk(new SplittableRandom(seed));
        folder = disk.path("/log");
        expected = expected(seed);
    }

    private static ExpectedLog expected(int seed) {
        var log = new ExpectedLog(ChainHead.EMPTY, new SplittableRandom(seed));
        log.addControlRecords();
        if (seed % 2 == 1) log.linkEntries();
        return log;
    }

    private SegmentLog open() {
        SegmentLog log = SegmentLog.openUnwatched(folder, OPTIONS);
        log.prefix().entries().fetchFrom(this::fetch, CACHE_BYTES);
        return log;
    }

    private CompletableFuture<Stretch> fetch(Waypoints.Interval interval) {
        fetches.incrementAndGet();
        Stretch stretch = Objects.requireNonNull(Stretch.verified(interval, entriesOf(expected, interval)));
        assertThat(stretch.waypoint(interval.last().index())).isEqualTo(interval.last());
        return CompletableFuture.completedFuture(stretch);
    }

    private static List<LogEntry> entriesOf(ExpectedLog log, Waypoints.Interval interval) {
        return LongStream.rangeClosed(
                        interval.before().index() + 1, interval.last().index())
                .mapToObj(log::entry)
                .toList();
    }

    private static void dropBy(SegmentLog log, long index) throws IOException {
        log.prefix().dropThrough(log.prefix().lastSegmentEndThat(end -> end.index() <= index));
    }

    private static void fetchWaypoints(SegmentLog log, SegmentLog peer) throws IOException {
        Waypoints own = log.prefix().waypoints();
        while (!log.prefix().hasItsWaypoints())
            own.append(peer.prefix().waypointsAfter(own.last(), log.start().index(), 3));
    }
}
