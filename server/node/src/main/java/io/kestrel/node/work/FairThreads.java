package io.kestrel.node.work;

import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.io.ReadSlots;
import io.kestrel.node.admission.LoadShedder;
import io.kestrel.node.api.Caller;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Threads for work that may wait on the disk. Clients take turns, and none gets more than half the threads, so one
 * with many or expensive requests delays mostly itself. A walk of the index that turns out long takes its thread
 * out of the pool, to the {@link LongWalks}. Threads that do wait for the disk get {@link SpareThreads}.
 */
public final class FairThreads implements FairPool {
    private static final long STREAMS = Long.MIN_VALUE;
    /** With many more, each would be so slow that none met its deadline. */
    private static final int LONG_WALKS_PER_CORE = 16;

    private static final int MOST_SPARE_THREADS_PER_THREAD = 15;
    private static final int MOST_SPINS = 400;

    /** Threads that do not get this much between them in the time that a leader may stall are starved, or hang. */
    private static final long CPU_NANOS_OF_PROGRESS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ReentrantLock lock = new ReentrantLock();
    /** The thread that went idle last is woken first. Its core's cache is still warm, and the others can sleep on. */
    private final ArrayDeque<Condition> idle = new ArrayDeque<>();

    private final Map<Long, Client> clients = new HashMap<>();
    private final ArrayDeque<Client> runnable = new ArrayDeque<>();
    private final Failures failures;
    private final LoadShedder shedder = new LoadShedder();
    private final int tasksPerTurn;
    private final int threadsForOneClient;
    private final int coresForLongWalks;
    private final int usualThreads;
    private final ThreadFactory newThreads;
    private final Supplier<DiskWait> diskWaitOfThisThread;
    private final SpareThreads spareThreads;
    private final LongWalks longWalks;
    private final AtomicLong turns = new AtomicLong();
    /** Its threads, without those that have gone to the long walks. */
    private final Set<Thread> members = ConcurrentHashMap.newKeySet();

    private @Nullable Condition waking;
    private int wantedThreads;
    private int threads;
    private int idleThreads;

    private boolean closed;

    private record Task<T>(Caller caller, Supplier<T> work, CompletableFuture<T> result, long stamp, boolean begun) {}

    private static final class Client {
        final long id;
        final ArrayDeque<Task<?>> tasks = new ArrayDeque<>(4);
        int running;
        int servedInTurn;
        boolean inTurn;

        Client(long id) {
            this.id = id;
        }
    }

    public FairThreads(String name, int threads, Failures failures) {
        this(name, threads, 1, failures, DiskWait::ofThisThread);
    }

    FairThreads(
            String name, int threads, int tasksPerTurn, Failures failures, Supplier<DiskWait> diskWaitOfThisThread) {
        this.failures = failures;
        this.tasksPerTurn = tasksPerTurn;
        this.usualThreads = threads;
        this.coresForLongWalks = Math.max(1, threads / 4);
        this.threadsForOneClient = Math.max(1, threads / 2);
        this.newThreads =
                Thread.ofPlatform().name("kestrel-" + name + "-", 0).daemon().factory();
        this.longWalks = new LongWalks(coresForLongWalks, LONG_WALKS_PER_CORE * coresForLongWalks);
        this.diskWaitOfThisThread = diskWaitOfThisThread;
        this.spareThreads = new SpareThreads(name, this::hasBacklog, this::keepSpareThreads);
        keepSpareThreads(0);
        spareThreads.start();
    }

    @Override
    public <T> CompletableFuture<T> submit(Caller caller, Supplier<T> work, boolean begun) {
        var result = new CompletableFuture<T>();
        enqueue(caller, work, result, begun);
        return result;
    }

    @Override
    public <T> CompletableFuture<T> submitStretch(Supplier<T> work) {
        return submit(Caller.within(STREAMS, Duration.ofDays(1)), work);
    }

    /** The memory account bounds the queue. */
    private <T> void enqueue(Caller caller, Supplier<T> work, CompletableFuture<T> result, boolean begun) {
        long nowNanos = System.nanoTime();
        List<Task<?>> overdue = null;
        acquire();
        try {
            if (!closed) {
                Client client = clients.computeIfAbsent(caller.client(), Client::new);
                // An append that times out is answered at once, but is held here until its turn.
                caller.charge().retain();
                // A further turn is no new work, or a burst would be shed for its own requests' coming back.
                var task = new Task<>(caller, work, result, begun ? 0 : shedder.onArrival(nowNanos), begun);
                if (begun) client.tasks.addFirst(task);
                else client.tasks.addLast(task);
                if (offerTurn(client, false)) wakeOne();
                if (runnable.size() > idleThreads) spareThreads.onBacklog();
                overdue = begun ? List.of() : takeOverdue(client);
            }
        } finally {
            lock.unlock();
        }
        if (overdue == null) result.completeExceptionally(Unavailable.stopping());
        else overdue.forEach(FairThreads::refuse);
    }

    /**
     * Whoever brings more work refuses what is overdue ahead of it. Left to the pool's few threads, the refusals would take
     * more of their time the more is offered, until they served nothing.
     */
    private List<Task<?>> takeOverdue(Client client) {
        if (client.tasks.size() == 1 || !isToBeShed(client)) return List.of();
        List<Task<?>> overdue = new ArrayList<>();
        do overdue.add(client.tasks.removeFirst());
        while (client.tasks.size() > 1 && isToBeShed(client));
        return overdue;
    }

    private static void refuse(Task<?> task) {
        task.result().completeExceptionally(Unavailable.overloaded());
        task.caller().charge().release();
    }

    @Override
    public long progress() {
        if (!hasBacklog()) return turns.get();
        long cpuNanos = 0;
        for (Thread thread : members)
            cpuNanos += Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
        return turns.get() + cpuNanos / CPU_NANOS_OF_PROGRESS;
    }

    @Override
    public boolean hasBacklog() {
        acquire();
        try {
            return runnable.size() > idleThreads;
        } finally {
            lock.unlock();
        }
    }

    /** Threads that are no longer wanted end after their next task. */
    private void keepSpareThreads(int count) {
        List<Thread> added = new ArrayList<>();
        acquire();
        try {
            wantedThreads = usualThreads + Math.min(count, MOST_SPARE_THREADS_PER_THREAD * usualThreads);
            for (; threads < wantedThreads; threads++) added.add(newThreads.newThread(this::work));
        } finally {
            lock.unlock();
        }
        added.forEach(Thread::start);
    }

    private void work() {
        ReadSlots.capThisThread();
        DiskWait diskWait = diskWaitOfThisThread.get();
        spareThreads.watch(diskWait);
        members.add(Thread.currentThread());
        try {
            takeTurns();
        } finally {
            spareThreads.forget(diskWait);
            members.remove(Thread.currentThread());
        }
    }

    private void takeTurns() {
        Condition woken = lock.newCondition();
        Client client = null;
        boolean keepsTurn = false;
        while (true) {
            Task<?> task;
            boolean shed;
            acquire();
            try {
                if (client != null) finished(client, keepsTurn);
                if (threads > wantedThreads && !closed) {
                    threads--;
                    wakeOne();
                    return;
                }
                idleThreads++;
                while (runnable.isEmpty() && !closed) {
                    idle.addFirst(woken);
                    woken.awaitUninterruptibly();
                    // In case it woke for no reason.
                    idle.remove(woken);
                    if (woken.equals(waking)) waking = null;
                }
                idleThreads--;
                client = runnable.pollFirst();
                if (client == null) return;
                client.inTurn = false;
                client.running++;
                turns.incrementAndGet();
                shed = isToBeShed(client);
                task = client.tasks.removeFirst();
                // A refusal does not use up the turn, or a client with a backlog would get nothing but refusals.
                if (!shed && !task.begun()) client.servedInTurn = (client.servedInTurn + 1) % tasksPerTurn;
                keepsTurn = shed || client.servedInTurn > 0;
                offerTurn(client, keepsTurn);
                if (!runnable.isEmpty()) wakeOne();
            } finally {
                lock.unlock();
            }
            if (shed) task.result().completeExceptionally(Unavailable.overloaded());
            boolean stays = shed || run(client, task);
            task.caller().charge().release();
            if (!stays) return;
        }
    }

    /** One at a time: each passes the word on if it finds more work than it takes, which is cheaper for an event loop. */
    private void wakeOne() {
        if (waking == null && idle.pollFirst() instanceof Condition thread) {
            waking = thread;
            thread.signal();
        }
    }

    /** It is held for a microsecond, and a thread that went to sleep over that would be gone for fifty. */
    private void acquire() {
        for (int spin = 0; spin < MOST_SPINS; spin++) {
            if (!lock.isLocked() && lock.tryLock()) return;
            Thread.onSpinWait();
        }
        lock.lock();
    }

    private boolean isToBeShed(Client client) {
        Task<?> oldest = client.tasks.getFirst();
        // A stream's stretch waits for all the others by design.
        if (client.id == STREAMS) return false;
        long leftNanos = oldest.caller().nanosLeft();
        if (leftNanos <= 0) return true;
        if (oldest.begun()) return false;
        return shedder.sheds(oldest.stamp(), client.tasks.size() - 1) || shedder.isTooLate(oldest.stamp(), leftNanos);
    }

    private void finished(Client client, boolean keepsTurn) {
        client.running--;
        if (client.running == 0 && client.tasks.isEmpty()) clients.remove(client.id);
        else offerTurn(client, keepsTurn);
    }

    private boolean offerTurn(Client client, boolean atOnce) {
        int mostRunning = client.id == STREAMS ? coresForLongWalks : threadsForOneClient;
        if (client.inTurn || client.tasks.isEmpty() || client.running >= mostRunning) return false;
        client.inTurn = true;
        if (atOnce || client.tasks.getFirst().begun()) runnable.addFirst(client);
        else runnable.addLast(client);
        return true;
    }

    /** Returns whether this thread is still the pool's. */
    private <T> boolean run(Client client, Task<T> task) {
        Caller caller = task.caller();
        LongWalks.Walk walk = longWalks.new Walk(caller, () -> replaceThisThread(client));
        try {
            T result;
            try (walk) {
                if (caller.nanosLeft() <= 0) throw Unavailable.overloaded();
                result = client.id == STREAMS
                        ? task.work().get()
                        : TimeLimit.until(caller.deadlineNanos(), walk::pause, task.work());
            }
            task.result().complete(result);
        } catch (RuntimeException failure) {
            task.result().completeExceptionally(failures.explain(failure));
        }
        return !walk.isLong();
    }

    private void replaceThisThread(Client client) {
        members.remove(Thread.currentThread());
        acquire();
        try {
            finished(client, false);
        } finally {
            lock.unlock();
        }
        newThreads.newThread(this::work).start();
    }

    @Override
    public void close() {
        spareThreads.close();
        acquire();
        try {
            closed = true;
            idle.forEach(Condition::signal);
        } finally {
            lock.unlock();
        }
    }
}
