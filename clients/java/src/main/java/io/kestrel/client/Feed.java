package io.kestrel.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.protocol.direct.EventPage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A stream from a node that is taken a piece at a time. It reads only a megabyte ahead, so a slow taker slows only its
 * own stream. If the node fails or goes silent, it carries on from the last message on another.
 *
 * @param <T> a message in the model
 */
final class Feed<T> {
    private static final String NO_NODE = "no node can be reached";
    private static final int AHEAD_BYTES = 1 << 20;
    private static final int OVERHEAD_BYTES = 256;

    /** Longer than a move to another node takes, so that an ordinary failover is not reported. */
    private static final int WARN_AFTER_TICKS = Loop.ticksIn(3_000);

    /** What is being streamed, and how far it has come. */
    interface Source<T> {
        Stream open(Node node, Stream.Listener listener);

        EventPage parse(byte[] message, int length) throws IOException;

        /** Consecutive messages as one. */
        T join(List<T> messages);

        /**
         * Also moves the point from which the next {@code open} starts. Null if it has handed the message over by itself.
         *
         * @param bytes what was parsed, which is only lent
         */
        @Nullable
        T decode(EventPage message, byte[] bytes, int length) throws IOException;

        /** False if the last message shows that its node, though alive, is being left behind. */
        boolean keepsUp();

        /** Why no node will ever serve the stream from where it stands, or null. Asked at every tick. */
        default @Nullable RuntimeException checkPosition() {
            return null;
        }

        /** False while it is not known whether its position is one of the client's history. Nothing is handed over then. */
        default boolean mayOpen() {
            return true;
        }

        /** Whether the node ending the stream means that everything was delivered. */
        boolean isFinite();
    }

    private final Route route;
    private final Source<T> source;
    private final int idleTimeoutTicks;
    private final @Nullable Duration giveUpAfter;
    private final List<T> arrived = new ArrayList<>();
    private long arrivedBytes;
    private final Queue<CompletableFuture<T>> takers = new ArrayDeque<>();
    private @Nullable Leg leg;
    private @Nullable RuntimeException failure;
    private volatile boolean closed;
    private boolean finished;
    private int failuresInARow;
    private long failingSinceNanos;
    private long resumeAtTick;
    private long warnAtTick;

    /** The last failure, until a node serves the stream again. */
    private volatile @Nullable String problem;

    /** @param giveUpAfter how long to keep trying while no node serves it; null for ever */
    Feed(Route route, Source<T> source, int idleTimeoutTicks, @Nullable Duration giveUpAfter) {
        this.route = route;
        this.source = source;
        this.idleTimeoutTicks = idleTimeoutTicks;
        this.giveUpAfter = giveUpAfter;
        route.loop.later(this::begin);
    }

    /**
     * Blocks for what comes next, which is null once a finite stream is over. The JDK's timer keeps the time, so this ends
     * even if the loop is held up.
     *
     * @param timeout null to wait for as long as the stream lasts. If it passes, nothing has been taken.
     */
    @Nullable
    T await(@Nullable Duration timeout) {
        CompletableFuture<T> taker = new CompletableFuture<>();
        try {
            return Loop.await(() -> {
                take(taker);
                return timeout == null
                        ? taker
                        : taker.orTimeout(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
            });
        } catch (CompletionException e) {
            if (timeout == null || !(e.getCause() instanceof TimeoutException)) throw e;
            String why = problem;
            throw Failures.unavailable(
                    "nothing was delivered within " + timeout.toMillis() + " ms" + (why == null ? "" : ": " + why));
        }
    }

    /**
     * Completes {@code taker} on the loop, and never before this returns to a caller on the loop. It gets null once a finite
     * stream is over. One that its owner completes first, by a timeout or by cancelling it, takes nothing.
     */
    void take(CompletableFuture<T> taker) {
        boolean accepted = route.loop.later(() -> {
            while (!takers.isEmpty() && takers.element().isDone()) takers.remove();
            takers.add(taker);
            hand();
        });
        if (accepted) return;
        closed = true;
        fail(taker, new CancellationException(Route.CLOSED));
    }

    /** Whether its takers fail only because it was closed, by itself or with its client. */
    boolean isClosed() {
        return closed;
    }

    @Nullable
    String problem() {
        return problem;
    }

    void close() {
        route.loop.later(() -> {
            arrived.clear();
            end(new CancellationException("the stream was closed"));
        });
    }

    boolean isOn(Node node) {
        return leg != null && leg.node.equals(node);
    }

    /** A subscription carries on from the node that a new one would get, such as a read replica that was not known before. */
    void leaveVoter() {
        if (leg == null || !leg.node.voter || source.isFinite()) return;
        dropLeg();
        connect();
    }

    /** The client has found its cluster, or moved to a later history of it. */
    void startOver() {
        dropLeg();
        if (!finished) connect();
    }

    void tick() {
        if (finished) return;
        if (route.hasLineage() && endsWhereItStands()) return;
        boolean starved = failuresInARow > 0 && arrivedBytes < AHEAD_BYTES;
        if (starved && !source.isFinite() && route.loop.ticks() >= warnAtTick)
            route.warnOfStuckSubscription(String.valueOf(problem));
        if (leg == null) {
            if (route.loop.ticks() >= resumeAtTick) connect();
        } else if (arrivedBytes >= AHEAD_BYTES) {
            leg.quietSinceTick = route.loop.ticks();
        } else if (route.loop.ticks() - leg.quietSinceTick > (long) idleTimeoutTicks << Math.min(failuresInARow, 3)) {
            lose(leg.node, Failures.unavailable(leg.node.address + " has gone silent or fallen behind"));
        }
    }

    private boolean endsWhereItStands() {
        RuntimeException impossible = source.checkPosition();
        if (impossible == null) return finished;
        // Their taker would store their positions under the client's new history.
        arrived.clear();
        end(impossible);
        return true;
    }

    private void begin() {
        if (route.isClosed()) {
            end(new CancellationException(Route.CLOSED));
            return;
        }
        route.feeds.add(this);
        connect();
    }

    private void connect() {
        if (!route.hasLineage()) {
            RuntimeException obstacle = route.obstacleToLineage();
            if (obstacle == null) return;
            problem = obstacle.getMessage();
            pauseOrEnd(obstacle);
            return;
        }
        if (endsWhereItStands() || !source.mayOpen()) return;
        Node node = route.nodeForFeed();
        if (node == null) {
            // Why the last one failed says more than this does.
            if (problem == null) problem = NO_NODE;
            pauseOrEnd(Failures.unavailable(NO_NODE));
            return;
        }
        Leg next = new Leg(node);
        leg = next;
        next.stream = source.open(node, next);
        if (arrivedBytes >= AHEAD_BYTES) next.stream.pause();
    }

    private void receive(Leg from, byte[] bytes, int length) throws IOException {
        EventPage message = source.parse(bytes, length);
        String history = message.history();
        if (!history.isEmpty() && !route.pin.accepts(history)) {
            lose(from.node, Failures.unavailable(from.node.address + " answers from another history"));
            return;
        }
        from.node.answered();
        long seenBefore = route.lastSeen();
        T decoded;
        try {
            decoded = source.decode(message, bytes, length);
        } catch (Throwable partlyHandedOver) {
            // Carrying on elsewhere would skip what a visitor has failed on, even with an undeclared checked exception.
            end(new CompletionException(partlyHandedOver));
            return;
        }
        if (decoded != null) {
            arrived.add(decoded);
            arrivedBytes += length
                    + message.unpackedBytes()
                    + OVERHEAD_BYTES * (1L + message.matches().events().size());
        }
        if (route.lastSeen() > seenBefore) from.node.reached = route.lastSeen();
        if (source.keepsUp()) {
            from.quietSinceTick = route.loop.ticks();
            failuresInARow = 0;
            if (problem != null) problem = null;
        }
        hand();
    }

    private void hand() {
        if (!finished && !source.mayOpen()) return;
        while (!takers.isEmpty() && (finished || !arrived.isEmpty())) {
            CompletableFuture<T> taker = takers.remove();
            if (!arrived.isEmpty()) offerArrived(taker);
            else if (failure != null) fail(taker, failure);
            else taker.complete(null);
        }
        if (leg == null || leg.stream == null) return;
        if (arrivedBytes < AHEAD_BYTES) leg.stream.resume();
        else leg.stream.pause();
    }

    /** All at once, because a taker gets one turn of a busy loop while a node sends hundreds of messages a second. */
    private void offerArrived(CompletableFuture<T> taker) {
        if (!taker.complete(arrived.size() == 1 ? arrived.get(0) : source.join(arrived))) return;
        arrived.clear();
        arrivedBytes = 0;
    }

    /** Wrapped as a dependent future's would be, so that a closed stream does not look as if its taker had been cancelled. */
    private static void fail(CompletableFuture<?> taker, RuntimeException why) {
        taker.completeExceptionally(why instanceof CompletionException ? why : new CompletionException(why));
    }

    private void lose(Node node, RuntimeException why) {
        dropLeg();
        node.shun(Node.SHUN_TICKS);
        problem = why.getMessage();
        if (why instanceof InvalidRequestException invalid && invalid.answer().kind() == Invalid.Kind.OTHER_HISTORY) {
            resumeAtTick = Long.MAX_VALUE;
            route.isStray(node).thenAccept(stray -> {
                // Looking into it may have moved the client, and this stream, to a later history.
                if (leg == null && !finished) pauseOrEnd(stray ? Failures.ofAStray(node) : why);
            });
        } else pauseOrEnd(why);
    }

    private void pauseOrEnd(RuntimeException why) {
        long nowNanos = System.nanoTime();
        if (failuresInARow++ == 0) {
            failingSinceNanos = nowNanos;
            warnAtTick = route.loop.ticks() + WARN_AFTER_TICKS;
        }
        boolean outOfTime = giveUpAfter != null && nowNanos - failingSinceNanos > giveUpAfter.toNanos();
        if (why instanceof InvalidRequestException || outOfTime || !route.triesAgain()) {
            end(why);
            return;
        }
        int pauseTicks = Math.min(1 << Math.min(failuresInARow, 10), Node.LONGEST_REST_TICKS);
        resumeAtTick = route.loop.ticks() + ThreadLocalRandom.current().nextInt(pauseTicks);
    }

    private void end(@Nullable RuntimeException why) {
        if (why instanceof CancellationException) closed = true;
        if (!finished || why instanceof CancellationException) failure = why;
        finished = true;
        dropLeg();
        route.feeds.remove(this);
        hand();
    }

    private void dropLeg() {
        if (leg != null && leg.stream != null) leg.stream.cancel();
        leg = null;
    }

    /** The part of the stream that one node serves. Whatever it says once it has been dropped is ignored. */
    private final class Leg implements Stream.Listener {
        final Node node;

        @Nullable
        Stream stream;

        long quietSinceTick = route.loop.ticks();

        Leg(Node node) {
            this.node = node;
        }

        @Override
        public void onMessage(byte[] message, int length) throws IOException {
            receive(this, message, length);
        }

        @Override
        public void onProgress() {
            quietSinceTick = route.loop.ticks();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            route.loop.later(() -> {
                if (!equals(leg)) return;
                if (status.isOk() && source.isFinite()) end(null);
                else lose(node, Failures.of(node, status, trailers));
            });
        }
    }
}
