package io.kestrel.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.client.Attempts.Attempt;
import io.kestrel.client.flow.Promise;
import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.CallErrors;
import io.kestrel.protocol.StoreGrpc;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Answer;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.RepliesReader;
import io.kestrel.protocol.direct.RequestsMessage;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream to one node. Calls made in the same turn of the event loop share a message. It never retries; it
 * tells its {@link Route} what became of each attempt.
 */
final class Exchange implements Stream.Listener {
    private static final int MESSAGE_BYTES = 32 << 10;

    /** How long a node may take before the client asks questions, of it or of the others. */
    static final int PATIENCE_TICKS = Loop.ticksIn(100);

    private static final int SILENT_AFTER_TICKS = Loop.ticksIn(600);
    private static final long REPLY_MARGIN_MILLIS = 200;

    private final Node node;
    private final Route route;
    private final Stream stream;
    private final RepliesReader reader = new RepliesReader();
    private final Attempts attempts = new Attempts();
    private final RepliesReader.Handler onReply = this::onReply;

    // By kind of call: how many are under way, and since when none of them has been answered.
    private final int[] underWay = new int[Call.Kind.values().length];
    private final long[] stalledSinceTick = new long[Call.Kind.values().length];

    /** An empty fresh read that was sent because no append is answered here. Null once this node itself has served it. */
    @Nullable
    Call<?> probe;

    long probedTick;

    /** Attempts with later ids have not left. */
    private long sentId;

    private long appliedTerm;
    private long newestAnsweredTick;
    private long silentSinceTick;
    private long wholeMessageTick;
    private boolean midMessage;
    private boolean flushDue;
    private boolean pingDue;
    private boolean awaitingPong;
    private long pingedNanos;
    private boolean pinned;
    private boolean foreign;
    private boolean ended;

    private Exchange(Node node, Route route) {
        this.node = node;
        this.route = route;
        this.stream = node.call(StoreGrpc.getExchangeMethod(), null, this);
    }

    static Exchange open(Node node, Route route) {
        Exchange exchange = new Exchange(node, route);
        exchange.ping();
        return exchange;
    }

    void send(Call<?> call) {
        call.attemptTick = route.loop.ticks();
        if (isIdle()) silentSinceTick = call.attemptTick;
        if (underWay[call.kind.ordinal()]++ == 0) stalledSinceTick[call.kind.ordinal()] = call.attemptTick;
        attempts.add(call);
        flushSoon();
    }

    /** An empty read, whose answer shows that the node is not stuck. */
    Call<?> sendProbe(Consistency consistency, long deadlineNanos) {
        Call<?> empty = ReadCall.empty(route, consistency, deadlineNanos, new Promise<>());
        route.loop.deadlines.add(empty);
        send(empty);
        return empty;
    }

    /** The answer says who leads, and proves that the node is alive. */
    void ping() {
        if (awaitingPong) return;
        if (isIdle()) silentSinceTick = route.loop.ticks();
        awaitingPong = true;
        pingedNanos = System.nanoTime();
        pingDue = true;
        flushSoon();
    }

    /** Not even a ping is answered. A slow append alone proves nothing: the leader holds losers until their turn. */
    boolean isSilent() {
        return silentTicks() >= SILENT_AFTER_TICKS && silentTicks() >= SILENT_AFTER_TICKS + route.slackTicks();
    }

    /** One large message is on its way, in either direction, and moves. What waits behind it says nothing against the node. */
    boolean isTransferring() {
        return midMessage && silentSinceTick - wholeMessageTick >= Route.REVIEW_EVERY_TICKS && !isSilent();
    }

    long silentTicks() {
        return isIdle() ? 0 : route.loop.ticks() - silentSinceTick;
    }

    long stalledTicks(Call.Kind kind) {
        return underWay[kind.ordinal()] == 0 ? 0 : route.loop.ticks() - stalledSinceTick[kind.ordinal()];
    }

    private boolean isIdle() {
        return !awaitingPong && attempts.isEmpty();
    }

    /** Pings a node that says nothing, and gives the stream up if that goes on for so long. */
    void review(int mostSilentTicks) {
        if (silentTicks() >= mostSilentTicks) end("it has gone silent");
        else if (silentTicks() >= PATIENCE_TICKS) ping();
    }

    /** Whether a call still waits although one sent this much later has been answered. In a mere queue none does. */
    boolean hasBeenOvertakenBy(int ticks) {
        Attempt oldest = attempts.oldestCurrent();
        return oldest != null && newestAnsweredTick - oldest.call().attemptTick >= ticks;
    }

    /** The calls of this kind that have waited here for longer than {@code patienceTicks} allows them. */
    List<Call<?>> overdue(Call.Kind kind, ToLongFunction<Call<?>> patienceTicks) {
        if (underWay[kind.ordinal()] == 0) return List.of();
        long now = route.loop.ticks();
        return attempts.stream()
                .filter(attempt -> attempt.call().kind == kind && attempt.isCurrent())
                .filter(attempt -> now - attempt.call().attemptTick >= patienceTicks.applyAsLong(attempt.call()))
                .sorted(Comparator.comparingLong(Attempt::id))
                .<Call<?>>map(Attempt::call)
                .toList();
    }

    void end(String why) {
        end(why, null);
    }

    /** @param verdict the node's answer to every request that it has not answered, and to any that might follow */
    private void end(String why, @Nullable Answer verdict) {
        if (ended) return;
        ended = true;
        stream.cancel();
        node.exchangeEnded();
        for (Attempt attempt :
                attempts.stream().sorted(Comparator.comparingLong(Attempt::id)).toList()) {
            forget(attempt);
            if (attempt.id() <= sentId) attempt.call().onAttemptLost();
            if (!attempt.isCurrent()) continue;
            Call<?> call = attempt.call();
            // The verdict takes back one sending of each call, so one that never left must count as sent.
            if (verdict != null && attempt.id() > sentId) call.countAsSent();
            if (verdict != null && call.settle(verdict, attempt.number())) continue;
            call.setBack(node.address + ": " + why);
            route.attemptFailed(call, node);
        }
    }

    private void forget(Attempt attempt) {
        attempts.remove(attempt);
        underWay[attempt.call().kind.ordinal()]--;
    }

    private void flushSoon() {
        if (!flushDue) route.loop.flushAfterThisTurn(this);
        flushDue = true;
    }

    private boolean hasUnsent() {
        return pingDue || sentId < attempts.lastId;
    }

    /** Nothing is handed to the stream before it can be written, so a call that is still here has certainly not arrived. */
    void flush() {
        flushDue = false;
        while (!ended && hasUnsent() && stream.isReady()) {
            RequestsMessage message = route.loop.scratch;
            message.clear();
            if (pingDue) pingDue = false;
            else if (!fill(message)) return;
            UUID history = route.history();
            if (!pinned && history != null) message.pin(history);
            pinned = history != null;
            Encoded bytes = message.finish();
            stream.send(bytes.bytes(), bytes.length());
        }
    }

    private boolean fill(RequestsMessage message) {
        long nowNanos = System.nanoTime();
        while (message.sizeBytes() < MESSAGE_BYTES && sentId < attempts.lastId) {
            Attempt attempt = attempts.get(++sentId);
            if (attempt == null) continue;
            if (attempt.isCurrent()) write(attempt, message, nowNanos);
            else forget(attempt);
        }
        return message.sizeBytes() > 0;
    }

    /** A request that cannot be encoded fails alone. */
    private void write(Attempt attempt, RequestsMessage message, long nowNanos) {
        Call<?> call = attempt.call();
        int sizeBefore = message.sizeBytes();
        try {
            call.writeTo(message, attempt.id(), timeoutMillis(call.deadlineNanos - nowNanos), attempt.number());
        } catch (RuntimeException failure) {
            message.truncate(sizeBefore);
            forget(attempt);
            var invalid = InvalidRequestException.malformed("request", "cannot be encoded: " + failure);
            route.loop.later(() -> settle(attempt, new Answer.ToAnyCall(invalid.answer())));
        }
    }

    /** A little short of the deadline, so that an answer which the node holds until the last moment still counts. */
    private static int timeoutMillis(long nanosLeft) {
        long millis = Math.min(TimeUnit.NANOSECONDS.toMillis(nanosLeft), Integer.MAX_VALUE);
        return (int) Math.max(1, millis - Math.min(millis / 10, REPLY_MARGIN_MILLIS));
    }

    @Override
    public void onProgress() {
        silentSinceTick = route.loop.ticks();
        midMessage = true;
    }

    @Override
    public void onMessage(byte[] bytes, int length) throws IOException {
        Wire.Replies news = reader.news(bytes, length);
        silentSinceTick = route.loop.ticks();
        wholeMessageTick = silentSinceTick;
        midMessage = false;
        node.answered();
        if (news.hasPong() && awaitingPong) {
            awaitingPong = false;
            node.onPong(System.nanoTime() - pingedNanos);
        }
        if (news.getAppliedTerm() != 0) appliedTerm = news.getAppliedTerm();
        if (!news.getHistory().isEmpty()) foreign = !route.pin.accepts(news.getHistory());
        route.heard(node, news, foreign);
        RepliesReader.replies(bytes, length, onReply);
    }

    private void onReply(long id, Answer answer) {
        Attempt attempt = id <= sentId ? attempts.get(id) : null;
        if (attempt == null) return;
        forget(attempt);
        if (attempt.call().equals(probe) && answer instanceof Answer.ToRead) probe = null;
        if (attempt.isCurrent()) newestAnsweredTick = Math.max(newestAnsweredTick, attempt.call().attemptTick);
        stalledSinceTick[attempt.call().kind.ordinal()] = route.loop.ticks();
        if (answer instanceof Answer.ToAnyCall any
                && any.result() instanceof AppendResult.Invalid invalid
                && invalid.kind() == AppendResult.Invalid.Kind.OTHER_HISTORY) {
            Answer refusal = new Answer.ToAnyCall(Failures.ofAStray(node).asRefusal());
            route.isStray(node).thenAccept(stray -> settle(attempt, stray ? refusal : answer));
        } else settle(attempt, answer);
    }

    private void settle(Attempt attempt, Answer answer) {
        attempt.call().answerTerm = appliedTerm;
        boolean wasOpen = !attempt.call().isDone();
        if (attempt.call().settle(answer, attempt.number())) {
            if (wasOpen) node.served(attempt.call().kind);
        } else if (attempt.isCurrent()) {
            route.attemptFailed(attempt.call(), node);
        }
    }

    @Override
    public void onReady() {
        if (hasUnsent()) flushSoon();
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
        route.loop.later(() -> end(Failures.describe(status), verdictIn(trailers)));
    }

    /** A node explains itself in the trailers only after it has answered every request that it took. */
    private static @Nullable Answer verdictIn(Metadata trailers) {
        RuntimeException explained = CallErrors.fromTrailers(trailers);
        if (explained instanceof UnavailableException refusal) return new Answer.ToAnyCall(refusal.asRefusal());
        if (explained instanceof InvalidRequestException invalid
                && invalid.answer().kind() == AppendResult.Invalid.Kind.UNAUTHENTICATED) {
            return new Answer.ToAnyCall(invalid.answer());
        }
        return null;
    }
}
