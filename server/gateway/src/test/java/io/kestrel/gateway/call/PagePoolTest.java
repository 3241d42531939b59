package io.kestrel.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.model.Matches;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.admission.MemoryAccount;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PagePoolTest {
    private static final Matches PAGE = Matches.of(List.of(), false);

    /** That of a node with a heap of 60 MiB. */
    private final MemoryAccount memory = new MemoryAccount(20 << 20, 0);

    private final PagePool pages = new PagePool(memory.newGroup(false));

    @Test
    void onePageAtATimeIsReadThoughATokenHoldsAllThatItsRequestsAndItsStreamsMay() {
        fill(memory.newGroup(false));
        fill(memory.newGroup(false));
        long heldByTheToken = memory.usedBytes();

        try (PagePool.Slot first = impatientSlot();
                PagePool.Slot second = impatientSlot()) {
            first.read(() -> {
                assertThatThrownBy(() -> second.read(() -> PAGE)).isInstanceOf(CancellationException.class);
                return PAGE;
            });
            assertThat(second.read(() -> PAGE)).isSameAs(PAGE);
        }

        assertThat(memory.usedBytes()).isEqualTo(heldByTheToken);
    }

    @Test
    @Timeout(60)
    void aShortReadWaitsForOnePageHoweverManyStreamsAreCatchingUp() throws InterruptedException {
        var pool = new PagePool(memory.newGroup(false), 1);
        var mayFinish = new Semaphore(0);
        var longPages = new AtomicInteger();
        Matches notTheEnd = Matches.of(List.of(), true);
        List<PagePool.Slot> slots = Stream.generate(() -> pool.open(() -> {}, () -> {}, () -> {}))
                .limit(30)
                .toList();
        slots.forEach(slot -> slot.read(() -> notTheEnd));
        List<Thread> threads = new ArrayList<>();
        for (PagePool.Slot slot : slots) {
            threads.add(startAndAwaitWaiting(() -> slot.read(() -> {
                mayFinish.acquireUninterruptibly();
                longPages.incrementAndGet();
                return notTheEnd;
            })));
        }
        var pagesAhead = new AtomicInteger(-1);
        threads.add(startAndAwaitWaiting(
                () -> pool.open(() -> {}, () -> {}, () -> {}).read(() -> {
                    pagesAhead.set(longPages.get());
                    return PAGE;
                })));

        mayFinish.release(slots.size());
        for (Thread thread : threads) thread.join();

        assertThat(pagesAhead).hasValue(1);
        assertThat(longPages).hasValue(slots.size());
    }

    /** The pool has room for one page. A reader that has its turn keeps it until the test has seen who it is. */
    @Test
    @Timeout(60)
    void aReadWaitsForOnePageHoweverManySubscribersWaitForRoom() throws InterruptedException {
        var pool = new PagePool(new MemoryAccount(1 << 20, 0).newGroup(false), 31);
        var mayFinish = new Semaphore(0);
        var theirPages = new AtomicInteger();
        List<Thread> threads = new ArrayList<>();
        for (int subscriber = 0; subscriber < 30; subscriber++) {
            threads.add(startAndAwaitWaiting(
                    () -> pool.open(() -> {}, () -> {}, () -> {}).read(() -> {
                        mayFinish.acquireUninterruptibly();
                        theirPages.incrementAndGet();
                        return PAGE;
                    })));
        }
        var pagesAhead = new AtomicInteger(-1);
        PagePool.Slot read = pool.open(() -> {}, () -> {}, () -> {});
        read.beginBy(System.nanoTime() + TimeUnit.MINUTES.toNanos(1));
        threads.add(startAndAwaitWaiting(() -> read.read(() -> {
            pagesAhead.set(theirPages.get());
            return PAGE;
        })));

        mayFinish.release(30);
        for (Thread thread : threads) thread.join();

        assertThat(pagesAhead)
                .as("the page that had the room, and one that waited")
                .hasValueBetween(1, 2);
        assertThat(theirPages).hasValue(30);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aReadThatGetsNoTurnIsRefusedAtItsDeadline() {
        var pool = new PagePool(memory.newGroup(false), 1);
        try (PagePool.Slot hung = pool.open(() -> {}, () -> {}, () -> {});
                PagePool.Slot read = pool.open(() -> {}, () -> {}, () -> {})) {
            read.beginBy(System.nanoTime() + 20_000_000);
            hung.read(() -> {
                assertThatThrownBy(() -> read.read(() -> PAGE)).isInstanceOf(UnavailableException.class);
                return PAGE;
            });
        }
        assertThat(memory.usedBytes()).isZero();
    }

    /** Their clients are faster than the node, so they never wait for them. */
    @Test
    void aNewCallGetsACarrierThoughStreamsThatAreCatchingUpCouldUseThemAll() throws InterruptedException {
        var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int usualCarriers = scheduler.getParallelism();
        scheduler.setParallelism(1);
        int streams = 8;
        var pool = new PagePool(new MemoryAccount(1L << 30, 0).newGroup(false), 1);
        var allAreUnderWay = new CountDownLatch(streams);
        var enough = new AtomicBoolean();
        List<Thread> threads = new ArrayList<>();
        for (int stream = 0; stream < streams; stream++)
            threads.add(Thread.ofVirtual().unstarted(() -> catchUp(pool, allAreUnderWay, enough)));
        Thread.startVirtualThread(() -> threads.forEach(Thread::start));
        try {
            assertThat(allAreUnderWay.await(30, TimeUnit.SECONDS)).isTrue();
            for (int call = 0; call < 20; call++)
                assertThat(Thread.startVirtualThread(() -> {}).join(Duration.ofSeconds(30)))
                        .isTrue();
        } finally {
            enough.set(true);
            scheduler.setParallelism(usualCarriers);
            for (Thread thread : threads) thread.join();
        }
    }

    private static void catchUp(PagePool pool, CountDownLatch underWay, AtomicBoolean enough) {
        try (PagePool.Slot slot = pool.open(() -> {}, () -> {}, () -> {})) {
            for (int page = 0; !enough.get(); page++) {
                slot.read(() -> Matches.of(List.of(), true));
                long encodedNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(2);
                while (System.nanoTime() - encodedNanos < 0) Thread.onSpinWait();
                if (page == 2) underWay.countDown();
            }
        }
    }

    private static Thread startAndAwaitWaiting(Runnable work) {
        Thread thread = Thread.ofPlatform().daemon().start(work);
        while (thread.getState() != Thread.State.WAITING && thread.getState() != Thread.State.TIMED_WAITING)
            LockSupport.parkNanos(1_000_000);
        return thread;
    }

    /** It is asked whether its call goes on only once it has waited in vain. */
    private PagePool.Slot impatientSlot() {
        Runnable giveUp = () -> {
            throw new CancellationException("there was no room for a page");
        };
        return pages.open(giveUp, () -> {}, () -> {});
    }

    private static void fill(MemoryAccount.Group group) {
        while (group.newShare().tryCharge(16 << 10) != null) {}
    }
}
