package io.kestrel.client;

import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Nack;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives a consumer's messages, and hands each to a handler on one of its threads. A message is acknowledged when the handler returns.
 * If it throws, the message is tried again after 1 s, then 4, 16 and so on, up to five minutes.
 *
 * <p>It takes only as many as it can begin on soon, so other workers get the rest. Its threads keep the JVM alive until it, or its
 * client, is closed.
 */
public final class ConsumerWorker implements AutoCloseable {
    public static final int DEFAULT_CONCURRENCY = 16;

    private static final Logger LOG = LoggerFactory.getLogger(ConsumerWorker.class);
    private static final Duration POLL = Duration.ofMillis(500);
    /** Beyond its free threads, it asks for as many messages as it has lately handled in this time. */
    private static final long LOOK_AHEAD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A message is given back if it has found no free thread for so long. */
    private static final long LONGEST_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** So many handlers that hang give up their places. None does if there is only one, whose handler may not be safe for threads. */
    private static final int MOST_PASSED_OVER = 256;

    private static final long LONGEST_RETRY_SECONDS = 300;
    private static final Nack KEY_IS_BUSY = new Nack(false, "", Duration.ofMillis(500));

    /**
     * It is called on several threads at once, but never for two messages with an order key in common. A call that hangs holds up the later
     * messages on its keys. Only its own is tried again beside it, once it has lasted both twice {@code ackWithin} and 15 s.
     */
    public interface Handler {
        void handle(ConsumerMessage message) throws Exception;
    }

    /** @param nack null to acknowledge */
    private record Finished(Receipt receipt, @Nullable Nack nack) {}

    private record Waiting(ConsumerMessage message, String orderBy, Duration ackWithin, long sinceNanos) {}

    private final ConsumerClient client;
    private final String consumer;
    private final int concurrency;
    private final Handler handler;
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final BusyKeys busyKeys = new BusyKeys();
    private final Confirmations confirmations;

    private final ReentrantLock lock = new ReentrantLock();
    private final Condition roomMade = lock.newCondition();
    private final Condition messageCame = lock.newCondition();
    private final Condition messageFinished = lock.newCondition();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private final List<Receipt> handled = new ArrayList<>();
    private final Map<Nack, List<Receipt>> failed = new LinkedHashMap<>();
    /** Its concurrency, and one more for each handler that has been passed over. */
    private int places;

    private int handlerThreads;
    private long countedHungNanos = System.nanoTime();
    private int running;
    private boolean receives = true;
    /** Not with only one attempt, or after a crash even the messages that it had not begun on would have to run alone. */
    private boolean looksAhead;

    private long periodStartNanos = System.nanoTime();
    private int handledThisPeriod;
    private int handledLastPeriod;

    private volatile boolean closed;
    private volatile @Nullable String problem;
    private volatile boolean allHang;

    private ConsumerWorker(ConsumerClient client, String consumer, int concurrency, Handler handler) {
        this.client = client;
        this.consumer = consumer;
        this.concurrency = concurrency;
        this.places = concurrency;
        this.handlerThreads = concurrency;
        this.handler = handler;
        this.confirmations = new Confirmations(client, consumer);
    }

    static ConsumerWorker start(ConsumerClient client, String consumer, int concurrency, Handler handler) {
        var worker = new ConsumerWorker(client, consumer, concurrency, handler);
        worker.addThread("receive", worker::receiveAll);
        worker.addThread("confirm", worker.confirmations::repeatUntilClosed);
        worker.addThread("ack", worker::reportAll);
        for (int i = 0; i < concurrency; i++) worker.addThread(String.valueOf(i), worker::handleAll);
        List.copyOf(worker.threads).forEach(Thread::start);
        return worker;
    }

    private Thread addThread(String role, Runnable work) {
        var thread = new Thread(work, "kestrel-" + consumer + "-" + role);
        thread.setDaemon(false);
        threads.add(thread);
        return thread;
    }

    public String consumer() {
        return consumer;
    }

    /** Why its last call for messages failed, if it did, or that all of its handlers hang. It keeps trying. */
    public Optional<String> problem() {
        return Optional.ofNullable(allHang ? "all of its handlers hang" : problem);
    }

    /** Waits for the handlers that are running and acknowledges their messages. It gives back those that it has not begun on. */
    @Override
    public void close() {
        closed = true;
        if (threads.contains(Thread.currentThread())) return;
        try {
            // The first may still add others.
            for (int i = 0; i < threads.size(); i++) threads.get(i).join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void receiveAll() {
        try {
            while (!closed) {
                int room = locked(this::awaitRoom);
                if (room > 0) receive(room);
            }
        } finally {
            locked(() -> {
                receives = false;
                giveBackOlderThan(0);
                messageFinished.signal();
                messageCame.signalAll();
                return 0;
            });
        }
    }

    @SuppressWarnings("WaitNotInLoop") // Its caller has the loop.
    private int awaitRoom() throws InterruptedException {
        if (room() <= 0) roomMade.awaitNanos(LOOK_AHEAD_NANOS);
        if (System.nanoTime() - countedHungNanos > POLL.toNanos()) passOverHung();
        if (running >= places) giveBackOlderThan(LONGEST_STALL_NANOS);
        return room();
    }

    private void passOverHung() {
        countedHungNanos = System.nanoTime();
        int hung = busyKeys.hung();
        places = concurrency == 1 ? 1 : concurrency + Math.min(hung, MOST_PASSED_OVER);
        if (hung >= places && !allHang) LOG.warn("All {} handlers of the worker of {} hang.", hung, consumer);
        allHang = hung >= places;
        while (handlerThreads < places)
            addThread(String.valueOf(handlerThreads++), this::handleAll).start();
    }

    private int room() {
        long ageNanos = System.nanoTime() - periodStartNanos;
        if (ageNanos >= LOOK_AHEAD_NANOS) {
            // Idle threads say nothing about how long a message takes.
            handledLastPeriod =
                    running < places ? Math.max(handledThisPeriod, handledLastPeriod / 2) : handledThisPeriod;
            handledThisPeriod = 0;
            periodStartNanos += ageNanos;
        }
        if (handled.size() >= ConsumerLimits.MESSAGES) return 0;
        int ahead = looksAhead ? Math.max(handledThisPeriod, handledLastPeriod) : 0;
        return Math.min(places + ahead, ConsumerLimits.MESSAGES) - running - waiting.size() - failed.size();
    }

    private void receive(int room) {
        try {
            ReceivedMessages received = client.poll(consumer, confirmations.worker, room, POLL);
            List<ConsumerMessage> messages = confirm(received);
            long nowNanos = System.nanoTime();
            if (problem != null) LOG.info("The worker of {} receives again.", consumer);
            problem = null;
            locked(() -> {
                looksAhead = received.maxAttempts() != 1;
                messages.forEach(message ->
                        waiting.add(new Waiting(message, received.orderBy(), received.ackWithin(), nowNanos)));
                messageCame.signal();
                return 0;
            });
        } catch (RuntimeException failure) {
            if (client.isClosed()) {
                closed = true;
                return;
            }
            if (problem == null)
                LOG.warn("The worker of {} cannot receive, and keeps trying: {}", consumer, failure.getMessage());
            problem = String.valueOf(failure.getMessage());
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private List<ConsumerMessage> confirm(ReceivedMessages received) {
        try {
            return confirmations.confirm(received);
        } catch (RuntimeException unconfirmed) {
            locked(() -> {
                received.messages().forEach(message -> finish(new Finished(message.receipt(), Nack.UNHANDLED)));
                messageFinished.signal();
                return 0;
            });
            throw unconfirmed;
        }
    }

    private void giveBackOlderThan(long ageNanos) {
        while (!waiting.isEmpty() && System.nanoTime() - waiting.element().sinceNanos() >= ageNanos) {
            finish(new Finished(waiting.remove().message().receipt(), Nack.UNHANDLED));
            messageFinished.signal();
        }
    }

    private boolean finish(Finished one) {
        confirmations.forget(one.receipt());
        return (one.nack() == null ? handled : failed.computeIfAbsent(one.nack(), nack -> new ArrayList<>()))
                .add(one.receipt());
    }

    private void handleAll() {
        for (Optional<Waiting> next = locked(this::take); next.isPresent(); next = locked(this::take)) {
            long beganNanos = System.nanoTime();
            Finished outcome = handleInOrder(next.get());
            boolean isQuick = outcome.nack() == null && System.nanoTime() - beganNanos < LOOK_AHEAD_NANOS;
            locked(() -> {
                running--;
                if (isQuick) handledThisPeriod++;
                roomMade.signal();
                messageFinished.signal();
                return finish(outcome);
            });
        }
    }

    private Optional<Waiting> take() {
        while (waiting.isEmpty() && receives) messageCame.awaitUninterruptibly();
        if (waiting.isEmpty()) return Optional.empty();
        if (handlerThreads > places) {
            handlerThreads--;
            messageCame.signal();
            return Optional.empty();
        }
        // Each thread wakes the next, so quick handlers wake few.
        if (waiting.size() > 1) messageCame.signal();
        running++;
        return Optional.of(waiting.remove());
    }

    private Finished handleInOrder(Waiting next) {
        BusyKeys.Claim claim = busyKeys.take(next.message(), next.orderBy(), next.ackWithin());
        if (claim == null) return new Finished(next.message().receipt(), KEY_IS_BUSY);
        try {
            return handle(next.message());
        } finally {
            busyKeys.release(claim);
        }
    }

    @SuppressWarnings("try")
    private Finished handle(ConsumerMessage message) {
        try (Traces.Scope ignored = Traces.resume(message.events().get(0))) {
            handler.handle(message);
            return new Finished(message.receipt(), null);
        } catch (Throwable failure) {
            long seconds = (long) Math.min(Math.pow(4, message.attempt() - 1.0), LONGEST_RETRY_SECONDS);
            return new Finished(
                    message.receipt(), Nack.failed(logAndDescribe(message, failure), Duration.ofSeconds(seconds)));
        } finally {
            // Or it would fail the next message too.
            Thread.interrupted();
        }
    }

    /** It never throws, although an exception's own methods may. */
    private String logAndDescribe(ConsumerMessage message, Throwable failure) {
        String text = "Attempt {} at the message of {} at position {} failed";
        try {
            LOG.warn(text + ".", message.attempt(), consumer, message.position(), failure);
            return Objects.requireNonNull(failure.toString());
        } catch (Throwable unprintable) {
            String type = failure.getClass().getName();
            LOG.warn(text + " with a {}.", message.attempt(), consumer, message.position(), type);
            return type;
        }
    }

    /** One call is under way at a time, so a busy worker's acknowledgements gather. */
    private void reportAll() {
        for (var groups = locked(this::takeFinished); !groups.isEmpty(); groups = locked(this::takeFinished))
            groups.forEach(this::report);
        confirmations.close();
    }

    private Map<Optional<Nack>, List<Receipt>> takeFinished() {
        while (handled.isEmpty() && failed.isEmpty() && (receives || running > 0))
            messageFinished.awaitUninterruptibly();
        Map<Optional<Nack>, List<Receipt>> groups = new LinkedHashMap<>();
        if (!handled.isEmpty()) groups.put(Optional.empty(), takeSome(handled));
        // Only one kind of failure at a time, since each takes a call, and acknowledgements must not wait for them all.
        if (!failed.isEmpty()) {
            Map.Entry<Nack, List<Receipt>> oldest = failed.entrySet().iterator().next();
            groups.put(Optional.of(oldest.getKey()), takeSome(oldest.getValue()));
            if (oldest.getValue().isEmpty()) failed.remove(oldest.getKey());
        }
        roomMade.signal();
        return groups;
    }

    private static List<Receipt> takeSome(List<Receipt> all) {
        List<Receipt> first = all.subList(0, Math.min(all.size(), ConsumerLimits.MESSAGES));
        List<Receipt> taken = List.copyOf(first);
        first.clear();
        return taken;
    }

    private void report(Optional<Nack> nack, List<Receipt> receipts) {
        try {
            if (nack.isEmpty()) client.ack(consumer, receipts);
            else client.nack(consumer, receipts, nack.get());
        } catch (RuntimeException failure) {
            LOG.warn("{} messages of {} may be delivered again: {}", receipts.size(), consumer, failure.getMessage());
        }
    }

    private interface Step<T> {
        T run() throws InterruptedException;
    }

    private <T> T locked(Step<T> step) {
        lock.lock();
        try {
            return step.run();
        } catch (InterruptedException e) {
            throw new IllegalStateException("a worker's own thread was interrupted", e);
        } finally {
            lock.unlock();
        }
    }
}
