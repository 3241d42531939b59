package io.kestrel.node.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class FairPoolTest {
    private final CompletableFuture<Boolean> diskAnswers = new CompletableFuture<>();
    private final FairPool pool = new FairThreads("test", 4, new Failures(_ -> {}));

    @AfterEach
    void stop() {
        diskAnswers.complete(true);
        pool.close();
    }

    @Test
    void aClientWhoseQueriesNeverEndLeavesThreadsForOthersAndItsQueueIsShed() throws InterruptedException {
        List<CompletableFuture<Boolean>> greedy = Stream.generate(() -> pool.submit(client(1), diskAnswers::join))
                .limit(200)
                .toList();

        // Counted, not timed: the shedder's clock leaves out a long pause of this thread.
        for (int i = 0; i < 150; i++) {
            Thread.sleep(10);
            assertThat(pool.submit(client(2), () -> "answered")).succeedsWithin(Duration.ofSeconds(60));
        }
        diskAnswers.complete(true);

        assertThatThrownBy(greedy.get(100)::join).hasMessageContaining("overloaded");
    }

    /** Or costly appends would have each leader in turn give way. */
    @Test
    void aThreadThatIsBusyWithOneCostlyTaskMakesProgressWhileOthersWait() {
        var begun = new CompletableFuture<Boolean>();
        try (var single = new FairThreads("test", 1, 1, new Failures(_ -> {}), () -> () -> false)) {
            var _ = single.submit(client(1), () -> {
                begun.complete(true);
                while (!diskAnswers.isDone()) Thread.onSpinWait();
                return true;
            });
            begun.join();
            var _ = single.submit(client(2), diskAnswers::join);
            long before = single.progress();

            long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
            while (single.progress() < before + 2 && System.nanoTime() - deadlineNanos < 0)
                LockSupport.parkNanos(1_000_000);

            assertThat(single.progress()).isGreaterThanOrEqualTo(before + 2);
        }
    }

    @Test
    void theExcessOfAnOverloadIsRefusedWithoutAThreadOfThePool() {
        var account = new MemoryAccount(1 << 20, 0);
        Charge charge = account.newGroup(false).newShare().open();
        assertThat(charge.tryGrow(100)).isTrue();
        try (var single = new FairThreads("test", 1, 1, new Failures(_ -> {}), () -> () -> false)) {
            var _ = single.submit(client(9), diskAnswers::join);
            var oldest = single.submit(client(1).holding(charge), () -> "answered");
            charge.release();
            for (int i = 0; i < 100; i++) single.submit(client(1), () -> "answered");
            for (int i = 0; i < 150; i++) {
                LockSupport.parkNanos(10_000_000);
                var _ = single.submit(client(1), () -> "answered");
            }
            var newest = single.submit(client(1), () -> "answered");

            assertThat(oldest).isCompletedExceptionally();
            assertThatThrownBy(oldest::join).hasMessageContaining("overloaded");
            assertThat(account.usedBytes()).isZero();
            diskAnswers.complete(true);
            assertThat(newest.join()).isEqualTo("answered");
        }
    }

    @Test
    void aBacklogOfOverdueWorkCostsItsClientNoTurnsAndBegunWorkGoesFirst() {
        List<String> order = new CopyOnWriteArrayList<>();
        try (var single = new FairThreads("test", 1, 1, new Failures(_ -> {}), () -> () -> false)) {
            var _ = single.submit(client(9), diskAnswers::join);
            for (int i = 0; i < 100; i++) single.submit(Caller.within(1, Duration.ZERO), () -> order.add("overdue"));
            var _ = single.submit(client(1), () -> order.add("behind the overdue"));
            var _ = single.submit(client(2), () -> order.add("new"));
            var last = single.submit(client(2), () -> order.add("newer"));
            var _ = single.submit(client(2), () -> order.add("begun"), true);

            diskAnswers.complete(true);

            last.join();
        }
        assertThat(order).containsExactly("behind the overdue", "begun", "new", "newer");
    }

    @Test
    void aConnectionWithABacklogGetsMoreThanOneWithASingleRequest() {
        List<Integer> order = new CopyOnWriteArrayList<>();
        try (var single = new FairThreads("test", 1, 3, new Failures(_ -> {}), () -> () -> false)) {
            var _ = single.submit(client(9), diskAnswers::join);
            var all = Stream.of(1, 1, 1, 1, 2, 3)
                    .map(id -> single.submit(client(id), () -> order.add(id)))
                    .toList();

            diskAnswers.complete(true);

            all.forEach(CompletableFuture::join);
        }
        assertThat(order).containsExactly(1, 1, 1, 2, 3, 1);
    }

    @Test
    void workThatHasWaitedMostOfItsTimeIsRefusedWhileMoreArrives() {
        try (var single = new FairThreads("test", 1, 1, new Failures(_ -> {}), () -> () -> false)) {
            var _ = single.submit(client(9), diskAnswers::join);
            Caller hurried = Caller.within(1, Duration.ofSeconds(2));
            var nearlyOverdue = single.submit(hurried, () -> "answered");
            for (int id = 10; hurried.nanosLeft() > 500_000_000; id++) {
                LockSupport.parkNanos(10_000_000);
                var _ = single.submit(client(id), () -> "answered");
            }

            diskAnswers.complete(true);

            assertThatThrownBy(nearlyOverdue::join).hasMessageContaining("overloaded");
        }
    }

    @Test
    void workInTheQueueStaysChargedAfterItsCallerHasBeenAnswered() {
        var account = new MemoryAccount(1 << 20, 0);
        Charge charge = account.newGroup(true).newShare().open();
        charge.resize(1000);
        var _ = pool.submit(client(1).holding(charge), diskAnswers::join);

        charge.release();

        assertThat(account.usedBytes()).isEqualTo(1000);
    }

    @Test
    void workWhoseDeadlineHasPassedIsNeverBegun() {
        AtomicBoolean begun = new AtomicBoolean();

        assertThatThrownBy(pool.submit(Caller.within(1, Duration.ZERO), () -> begun.getAndSet(true))::join)
                .hasCauseInstanceOf(UnavailableException.class);
        assertThat(begun).isFalse();
    }

    @Test
    void coldLookUpsOfManyClientsDoNotHoldUpAWarmOne() {
        Set<Thread> onDisk = ConcurrentHashMap.newKeySet();
        Supplier<DiskWait> diskWait = () -> {
            Thread self = Thread.currentThread();
            return () -> onDisk.contains(self);
        };
        try (var growing = new FairThreads("test", 4, 1, new Failures(_ -> {}), diskWait)) {
            for (int id = 0; id < 40; id++) {
                var _ = growing.submit(client(id), () -> onDisk.add(Thread.currentThread()) && diskAnswers.join());
            }

            assertThat(growing.submit(client(99), () -> "answered")).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelsWordOnAThreadIsUnderstood() {
        assertThat(DiskWait.stateIn(Path.of("/proc/thread-self/stat"))).isEqualTo('R');
    }

    private static Caller client(long id) {
        return Caller.within(id, Duration.ofMinutes(2));
    }

    /** A request that comes back for a further turn is no new work. */
    @Test
    void aBurstIsNotShedBecauseItsOwnRequestsComeBack() {
        var gate = new CompletableFuture<Boolean>();
        try (var burstPool = new FairThreads("test", 1, new Failures(_ -> {}))) {
            Caller sender = Caller.within(1, Duration.ofHours(1));
            List<CompletableFuture<Boolean>> burst = new ArrayList<>();
            for (int request = 0; request < 100; request++) burst.add(burstPool.submit(sender, gate::join));
            for (long end = System.nanoTime() + 1_500_000_000L; end - System.nanoTime() > 0; ) {
                LockSupport.parkNanos(50_000_000);
                burst.add(burstPool.submit(Caller.within(2, Duration.ofHours(1)), gate::join, true));
            }
            gate.complete(true);

            assertThat(burst).allMatch(CompletableFuture::join);
        }
    }
}
