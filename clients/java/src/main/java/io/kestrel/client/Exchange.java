package io.kestrel.client;

import io.grpc.Metadata;
import io.grpc.Status;
import io.kestrel.client.transport.Stream;
import io.kestrel.model.AppendResult;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One Exchange stream to one node. Calls made in the same turn of the event loop share a message. It never retries; it
 * tells its {@link Route} what became of each attempt.
 */
final class Exchange implements Stream.Listener {
    private static final int MESSAGE_BYTES = 32 << 10;
    private static final int PING_AFTER_TICKS = Loop.ticksIn(100);
    private static final int SILENT_AFTER_TICKS = Loop.ticksIn(600);
    private static final long REPLY_MARGIN_MILLIS = 200;

    private record Attempt(Call<?> call, int number, long startTick) {
        /** False once the call is answered or another attempt has taken over. */
        boolean isCurrent() {
            return number == call.attempts && !call.isDone();
        }
    }

    private final Node node;
    private final Route route;
    private final Stream stream;
    private final RepliesReader reader = new RepliesReader();
    private final Queue<Attempt> unsent = new ArrayDeque<>();
    private final Map<Long, Attempt> unanswered = new LinkedHashMap<>();
    private final Runnable flush = this::flush;
    private final RepliesReader.Handler onReply = this::onReply;

    // By kind of call: how many are under way, and for how many ticks none of them has been answered.
    private final int[] underWay = new int[Call.Kind.values().length];
    private final int[] stalledTicks = new int[Call.Kind.values().length];

    /** An empty fresh read that was sent because no append is answered here. */
    @Nullable
    Call<?> probe;

    private long lastId;
    private long newestAnsweredTick;
    private int silentTicks;
    private boolean flushDue;
    private boolean pingDue;
    private boolean awaitingPong;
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
        unsent.add(new Attempt(call, ++call.attempts, route.loop.ticks()));
        underWay[call.kind.ordinal()]++;
        flushSoon();
    }

    /** The answer says who leads, and proves that the node is alive. */
    void ping() {
        if (awaitingPong) return;
        awaitingPong = true;
        pingDue = true;
        flushSoon();
    }

    /** Not even a ping is answered. A slow append alone proves nothing: the leader holds losers until their turn. */
    boolean isSilent() {
        return silentTicks >= SILENT_AFTER_TICKS + route.slackTicks();
    }

    int silentTicks() {
        return silentTicks;
    }

    int stalledTicks(Call.Kind kind) {
        return stalledTicks[kind.ordinal()];
    }

    void tick() {
        for (int kind = 0; kind < underWay.length; kind++) {
            stalledTicks[kind] = underWay[kind] == 0 ? 0 : stalledTicks[kind] + 1;
        }
        if (!awaitingPong && unanswered.isEmpty()) return;
        if (++silentTicks >= PING_AFTER_TICKS) ping();
    }

    /** Whether a call still waits although one sent this much later has been answered. In a mere queue none does. */
    boolean hasBeenOvertakenBy(int ticks) {
        Attempt oldest = unanswered.isEmpty()
                ? unsent.peek()
                : unanswered.values().iterator().next();
        return oldest != null && newestAnsweredTick - oldest.startTick >= ticks;
    }

    /** The calls of this kind that have waited here for longer than {@code patienceTicks} allows them. */
    List<Call<?>> overdue(Call.Kind kind, ToIntFunction<Call<?>> patienceTicks) {
        if (underWay[kind.ordinal()] == 0) return List.of();
        long now = route.loop.ticks();
        return List.of(unanswered.values(), unsent).stream()
                .flatMap(Collection::stream)
                .filter(attempt -> attempt.call.kind == kind && attempt.isCurrent())
                .filter(attempt -> now - attempt.startTick >= patienceTicks.applyAsInt(attempt.call))
                .<Call<?>>map(attempt -> attempt.call)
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
        // The verdict takes back one sending of each call, so those that never left must count as sent.
        if (verdict != null) unsent.stream().filter(Attempt::isCurrent).forEach(attempt -> attempt.call.countAsSent());
        List<Attempt> lost = new ArrayList<>(unanswered.values());
        unanswered.clear();
        lost.addAll(unsent);
        unsent.clear();
        for (Attempt attempt : lost) {
            if (!attempt.isCurrent()) continue;
            if (verdict != null && route.settle(attempt.call, verdict, attempt.number)) continue;
            attempt.call.setBack(node.address + ": " + why);
            route.attemptFailed(attempt.call, node);
        }
    }

    private void flushSoon() {
        if (!flushDue) flushDue = route.loop.later(flush);
    }

    /** Nothing is handed to the stream before it can be written, so a call that is still here has certainly not arrived. */
    private void flush() {
        flushDue = false;
        while (!ended && (pingDue || !unsent.isEmpty()) && stream.isReady()) {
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
        while (message.sizeBytes() < MESSAGE_BYTES && !unsent.isEmpty()) {
            Attempt attempt = unsent.remove();
            Call<?> call = attempt.call;
            if (!attempt.isCurrent()) {
                underWay[call.kind.ordinal()]--;
                continue;
            }
            unanswered.put(++lastId, attempt);
            call.writeTo(message, lastId, timeoutMillis(call.deadlineNanos - nowNanos), attempt.number);
        }
        return message.sizeBytes() > 0;
    }

    /** A little short of the deadline, so that an answer which the node holds until the last moment still counts. */
    private static int timeoutMillis(long nanosLeft) {
        long millis = Math.min(TimeUnit.NANOSECONDS.toMillis(nanosLeft), Integer.MAX_VALUE);
        return (int) Math.max(1, millis - Math.min(millis / 10, REPLY_MARGIN_MILLIS));
    }

    @Override
    public void onMessage(byte[] bytes, int length) throws IOException {
        Wire.Replies news = reader.news(bytes, length);
        silentTicks = 0;
        node.answered();
        if (news.hasPong()) awaitingPong = false;
        if (!news.getHistory().isEmpty()) foreign = !route.pin.accepts(news.getHistory());
        route.heard(node, news, foreign);
        RepliesReader.replies(bytes, length, onReply);
    }

    private void onReply(long id, Answer answer) {
        Attempt attempt = unanswered.remove(id);
        if (attempt == null) return;
        newestAnsweredTick = Math.max(newestAnsweredTick, attempt.startTick);
        underWay[attempt.call.kind.ordinal()]--;
        stalledTicks[attempt.call.kind.ordinal()] = 0;
        if (answer instanceof Answer.ToAnyCall any
                && any.result() instanceof AppendResult.Invalid invalid
                && invalid.kind() == AppendResult.Invalid.Kind.OTHER_HISTORY) {
            Answer refusal = new Answer.ToAnyCall(Failures.ofAStray(node).asRefusal());
            route.isStray(node).thenAccept(stray -> settle(attempt, stray ? refusal : answer));
        } else settle(attempt, answer);
    }

    private void settle(Attempt attempt, Answer answer) {
        if (!route.settle(attempt.call, answer, attempt.number) && attempt.isCurrent())
            route.attemptFailed(attempt.call, node);
    }

    @Override
    public void onReady() {
        if (pingDue || !unsent.isEmpty()) flushSoon();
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
