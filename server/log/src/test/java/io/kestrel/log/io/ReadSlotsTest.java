package io.kestrel.log.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadSlotsTest {
    /** No read is overdue here, however busy the machine. */
    private final PendingReads reads = new PendingReads(new ReadSlots(Duration.ofDays(1)));

    @TempDir
    Path folder;

    @Test
    void noMoreThanSixteenReadAtOnceAndAllGetTheirTurn() throws Exception {
        var inside = new AtomicInteger();
        var most = new AtomicInteger();
        var readers = Stream.generate(() -> new Capped<>(() -> {
                    for (int i = 0; i < 200; i++) {
                        int read = reads.begin();
                        most.accumulateAndGet(inside.incrementAndGet(), Math::max);
                        Thread.sleep(1);
                        inside.decrementAndGet();
                        reads.end(read);
                    }
                    return true;
                }))
                .limit(64)
                .toList();
        for (var reader : readers) reader.result.get();

        assertThat(most).hasValue(16);
    }

    @Test
    void aQueryOfManyReadsGoesBehindThoseWhoWait() throws Exception {
        List<CompletableFuture<Boolean>> held = takeAll(reads);
        List<String> order = new CopyOnWriteArrayList<>();
        var costly = new Capped<>(() -> readAs("costly", order) && readAs("costly again", order)).seenWaiting();
        new Capped<>(() -> readAs("first", order)).seenWaiting();
        new Capped<>(() -> readAs("second", order)).seenWaiting();

        held.getFirst().complete(true);

        costly.result.get();
        assertThat(order).containsExactly("costly", "first", "second", "costly again");
    }

    @Test
    void hungReadsLoseTheirSlotsAndStillShowAsHung() throws Exception {
        var impatient = new PendingReads(new ReadSlots(Duration.ofMillis(50)));
        takeAll(impatient);
        long oldest = impatient.oldest();

        takeAll(impatient);

        assertThat(impatient.oldest()).isEqualTo(oldest).isNotEqualTo(PendingReads.NONE);
    }

    @Test
    void foldersOnOneDiskShareThem(@TempDir Path other) {
        assertThat(ReadSlots.ofDiskWith(folder)).isSameAs(ReadSlots.ofDiskWith(other));
    }

    @Test
    void aReadOfTheLogWaitsForThoseOfTheIndexAndIsNotTakenForHung() throws Exception {
        var disk = new ReadSlots(Duration.ofDays(1));
        var ofLog = new PendingReads(disk);
        List<CompletableFuture<Boolean>> held = takeAll(new PendingReads(disk));
        try (var file = FileChannel.open(Files.writeString(folder.resolve("segment"), "sold"))) {
            var read = new Capped<>(() -> Disk.read(file, 0, new byte[4], 0, ofLog)).seenWaiting();
            assertThat(ofLog.oldest()).isEqualTo(PendingReads.NONE);

            held.getFirst().complete(true);

            assertThat(read.result.get()).isEqualTo(4);
        }
    }

    @Test
    void batchesComeOutOfTheSameBudgetAndYieldToThoseWhoWait() throws Exception {
        List<Runnable> reserved = new ArrayList<>();
        while (reads.tryReserve() instanceof Runnable reservation) reserved.add(reservation);
        assertThat(reserved).hasSize(ReadSlots.SLOTS_WITH_BATCHES);
        var waiting = new Capped<>(() -> reads.begin()).seenWaiting();

        reserved.getLast().run();

        waiting.result.get();
        assertThat(reads.tryReserve()).isNull();
    }

    @Test
    void poolsCannotShutBatchesOut() throws Exception {
        takeAll(reads);
        new Capped<>(() -> reads.begin()).seenWaiting();

        assertThat(reads.tryReserve()).isNotNull();
    }

    @Test
    void otherThreadsDoNotWait() throws Exception {
        takeAll(reads);

        assertThat(readAs("replication", new ArrayList<>())).isTrue();
    }

    private boolean readAs(String name, List<String> order) {
        int read = reads.begin();
        order.add(name);
        reads.end(read);
        return true;
    }

    /** Each read lasts until its future is completed. */
    private static List<CompletableFuture<Boolean>> takeAll(PendingReads from) throws Exception {
        List<CompletableFuture<Boolean>> ends = new ArrayList<>();
        for (int i = 0; i < ReadSlots.SLOTS; i++) {
            var begun = new CompletableFuture<Boolean>();
            var end = new CompletableFuture<Boolean>();
            new Capped<>(() -> {
                int read = from.begin();
                begun.complete(true);
                end.join();
                from.end(read);
                return true;
            });
            begun.get();
            ends.add(end);
        }
        return ends;
    }

    private static final class Capped<T> {
        final FutureTask<T> result;
        final Thread thread;

        Capped(Callable<T> work) {
            result = new FutureTask<>(() -> {
                ReadSlots.capThisThread();
                return work.call();
            });
            thread = Thread.ofPlatform().daemon().start(result);
        }

        Capped<T> seenWaiting() throws InterruptedException {
            while (!ReadSlots.isWaiting(thread) && !result.isDone()) Thread.sleep(1);
            assertThat(result).isNotDone();
            return this;
        }
    }
}
