package io.kestrel.client;

import com.google.protobuf.Message;
import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.kestrel.model.Causes;
import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.ConsumerLimits;
import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.ConsumerStatus;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Keys;
import io.kestrel.model.Nack;
import io.kestrel.model.ParkedMessage;
import io.kestrel.model.Position;
import io.kestrel.model.Receipt;
import io.kestrel.model.ReceivedMessages;
import io.kestrel.model.UnavailableException;
import io.kestrel.protocol.ConsumerWire;
import io.kestrel.protocol.ConsumersGrpc;
import io.kestrel.protocol.ConsumersWire;
import io.kestrel.protocol.direct.AppliedTerm;
import io.kestrel.protocol.direct.Encoded;
import io.kestrel.protocol.direct.MessagesCodec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Defines consumers and works for them. Each call blocks, and is sent again, to other nodes if need be, until the client's timeout. It
 * then throws {@link UnavailableException}, and may have taken effect. A bad one throws {@link InvalidRequestException}.
 *
 * <p>A call that creates, deletes, replays or discards takes effect at most once, and never after it has returned.
 */
public final class ConsumerClient {
    private static final long LEAST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Every node refuses during a change of leader, which is no reason to send the client's other calls elsewhere too. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

    private final Route route;
    private final Duration timeout;

    ConsumerClient(Route route, Duration timeout) {
        this.route = route;
        this.timeout = timeout;
    }

    /** Creates a consumer, unless it exists. Only its {@code maxAttempts} and {@code ackWithin} can change. It takes a token that grants {@code rules}. */
    public void put(ConsumerDefinition consumer) {
        ConsumerLimits.validate(consumer);
        change(
                ConsumersGrpc.getPutMethod(),
                lineage -> ConsumerWire.toWire(consumer.after(GivenPositions.of(lineage, "after", consumer.after()))));
    }

    /** Forgets its position and its parked messages. Returns whether it existed. */
    public boolean delete(String consumer) {
        return change(
                        ConsumersGrpc.getDeleteMethod(),
                        any -> ConsumersWire.DeleteConsumerRequest.newBuilder()
                                .setConsumer(consumer)
                                .build())
                .getChanged();
    }

    /** In the order of their names. */
    public List<ConsumerStatus> list() {
        var found = askWithPositions(
                ConsumersGrpc.getListMethod(), any -> ConsumersWire.ListConsumersRequest.getDefaultInstance());
        return found.answer().getConsumersList().stream()
                .map(status -> Handouts.of(found.lineage(), ConsumerWire.fromWire(status)))
                .toList();
    }

    /** Handles the consumer's messages, 16 at a time, until the worker is closed. */
    public ConsumerWorker work(String consumer, ConsumerWorker.Handler handler) {
        return work(consumer, ConsumerWorker.DEFAULT_CONCURRENCY, handler);
    }

    /** @throws InvalidRequestException if the cluster says that there is no such consumer, or that the token may not work for it */
    public ConsumerWorker work(String consumer, int concurrency, ConsumerWorker.Handler handler) {
        if (concurrency < 1) throw new IllegalArgumentException("concurrency must be at least 1, not " + concurrency);
        try {
            new ConsumerClient(route, Duration.ofSeconds(2)).ack(consumer, List.of());
        } catch (UnavailableException down) {
            // The worker waits for the cluster, and logs that.
        }
        return ConsumerWorker.start(this, consumer, concurrency, handler);
    }

    /** Waits up to {@code wait} for the first message. Each must then be acknowledged or given back. */
    public List<ConsumerMessage> receive(String consumer, int max, Duration wait) {
        long deadlineNanos = Route.deadline(timeout.plus(wait));
        ReceivedMessages received = poll(consumer, "", max, wait);
        if (!received.messages().isEmpty()) {
            try {
                new ConsumerClient(route, shareOf(Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()))))
                        .confirm(
                                consumer,
                                "",
                                "",
                                received.messages().stream()
                                        .map(ConsumerMessage::receipt)
                                        .toList());
            } catch (UnavailableException unheard) {
                // They count as attempts only if the caller says that they failed.
            }
        }
        return received.messages();
    }

    record Confirmed(List<Receipt> stale, String echo) {}

    /** @param echo that of the last answer to this worker */
    Confirmed confirm(String consumer, String worker, String echo, List<Receipt> receipts) {
        var request = ConsumersWire.ConfirmRequest.newBuilder()
                .setConsumer(consumer)
                .setWorker(worker)
                .setEcho(echo)
                .addAllReceipts(tokens(receipts));
        ConsumersWire.Settled answer = ask(ConsumersGrpc.getConfirmMethod(), request.build());
        return new Confirmed(stale(consumer, answer), answer.getEcho());
    }

    /** With a timeout that is no longer than this. */
    ConsumerClient within(Duration longest) {
        return timeout.compareTo(longest) <= 0 ? this : new ConsumerClient(route, longest);
    }

    ReceivedMessages poll(String consumer, String worker, int max, Duration wait) {
        ConsumerLimits.validateReceive(max, wait);
        var request = ConsumersWire.ReceiveRequest.newBuilder()
                .setConsumer(consumer)
                .setMax(max)
                .setWaitMillis((int) wait.toMillis())
                .setConfirms(true)
                .setWorker(worker)
                .build();
        long deadlineNanos = Route.deadline(timeout.plus(wait));
        // An attempt gets all the time that is left, since its messages would be lost with it.
        Unary.Answered<Encoded> answered = ask(
                deadlineNanos,
                wait,
                (node, left) -> Unary.callWithPositions(route, node, MessagesCodec.RECEIVE, any -> request, left),
                late -> giveBack(consumer, read(consumer, late.answer()).messages()));
        Encoded answer = answered.answer();
        ReceivedMessages received = Handouts.of(answered.lineage(), read(consumer, answer));
        try {
            see(received.messages(), answer, deadlineNanos);
        } catch (UnavailableException heldUp) {
            route.loop.later(() -> giveBack(consumer, received.messages()));
            throw heldUp;
        }
        return received;
    }

    private static ReceivedMessages read(String consumer, Encoded answer) {
        try {
            return MessagesCodec.read(consumer, answer);
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    /** For messages that came too late for their caller. It runs on the loop, and makes one attempt. */
    private void giveBack(String consumer, List<ConsumerMessage> messages) {
        Node node = route.nodeForFeed();
        if (node == null || messages.isEmpty()) return;
        List<String> tokens =
                tokens(messages.stream().map(ConsumerMessage::receipt).toList());
        Unary.call(
                route,
                node,
                ConsumersGrpc.getNackMethod(),
                ConsumerWire.toWire(consumer, tokens, Nack.UNHANDLED),
                timeout);
    }

    private static long appliedTermIn(Encoded answer) {
        try {
            return AppliedTerm.in(answer.bytes(), answer.length());
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    /** So that a handler's reads include its message. */
    private void see(List<ConsumerMessage> messages, Encoded answer, long deadlineNanos) {
        if (messages.isEmpty()) return;
        long furthest = messages.stream()
                .mapToLong(message -> message.events()
                        .get(message.events().size() - 1)
                        .position()
                        .value())
                .max()
                .orElseThrow();
        long appliedTerm = appliedTermIn(answer);
        Loop.await(() -> LoopCall.submit(route.loop, deadlineNanos, () -> {
            route.see(furthest, appliedTerm);
            return CompletableFuture.completedFuture(furthest);
        }));
    }

    /** Returns, once the others have committed, the receipts that had ended. Those include any that an unanswered attempt has used. */
    public List<Receipt> ack(String consumer, List<Receipt> receipts) {
        var request =
                ConsumersWire.AckRequest.newBuilder().setConsumer(consumer).addAllReceipts(tokens(receipts));
        return stale(consumer, ask(ConsumersGrpc.getAckMethod(), request.build()));
    }

    /** Gives messages back, and answers as {@link #ack} does. */
    public List<Receipt> nack(String consumer, List<Receipt> receipts, Nack nack) {
        ConsumerLimits.validate(nack);
        return stale(
                consumer, ask(ConsumersGrpc.getNackMethod(), ConsumerWire.toWire(consumer, tokens(receipts), nack)));
    }

    /** The oldest thousand after a position. Only an empty list shows the end. */
    public List<ParkedMessage> parked(String consumer, Position after) {
        var found = askWithPositions(
                ConsumersGrpc.getListParkedMethod(),
                lineage -> ConsumersWire.ListParkedRequest.newBuilder()
                        .setConsumer(consumer)
                        .setAfter(lineage.valueOf("after", after, 0))
                        .build());
        return found.answer().getParkedList().stream()
                .map(parked -> Handouts.of(found.lineage(), ConsumerWire.fromWire(parked)))
                .toList();
    }

    /** Has every parked message delivered again, and returns how many there are. */
    public long replay(String consumer) {
        return change(ConsumersGrpc.getReplayMethod(), any -> unpark(consumer).build())
                .getMessages();
    }

    /** Returns whether a message was parked at this position. */
    public boolean replay(String consumer, Position position) {
        return change(ConsumersGrpc.getReplayMethod(), unpark(consumer, position))
                        .getMessages()
                > 0;
    }

    /** Gives a parked message up for good, and returns whether there was one at this position. */
    public boolean discard(String consumer, Position position) {
        return change(ConsumersGrpc.getDiscardMethod(), unpark(consumer, position))
                        .getMessages()
                > 0;
    }

    boolean isClosed() {
        return route.isClosed() || route.loop.eventLoop.isShuttingDown();
    }

    private static ConsumersWire.UnparkRequest.Builder unpark(String consumer) {
        return ConsumersWire.UnparkRequest.newBuilder().setConsumer(consumer);
    }

    private static Function<Lineage, ConsumersWire.UnparkRequest> unpark(String consumer, Position position) {
        return lineage -> unpark(consumer)
                .setPosition(lineage.valueOf("position", position, 0))
                .build();
    }

    private static List<String> tokens(List<Receipt> receipts) {
        return receipts.stream().map(Receipt::token).toList();
    }

    private static List<Receipt> stale(String consumer, ConsumersWire.Settled answer) {
        return answer.getStaleList().stream()
                .map(token -> new Receipt(consumer, token))
                .toList();
    }

    /** All attempts have one key, so that one which is delayed changes nothing. */
    @SuppressWarnings("unchecked")
    private <Q extends Message, A> A change(MethodDescriptor<Q, A> method, Function<Lineage, Q> request) {
        String key = Keys.next();
        Function<Q, Q> keyed = plain -> (Q) plain.toBuilder()
                .setField(plain.getDescriptorForType().findFieldByName("key"), key)
                .build();
        return askWithPositions(method, request.andThen(keyed)).answer();
    }

    private <Q extends MessageLite, A> Unary.Answered<A> askWithPositions(
            MethodDescriptor<Q, A> method, Function<Lineage, Q> request) {
        return ask(
                Route.deadline(timeout),
                Duration.ZERO,
                (node, left) -> Unary.callWithPositions(route, node, method, request, shareOf(left)),
                late -> {});
    }

    private <Q extends MessageLite, A> A ask(MethodDescriptor<Q, A> method, Q request) {
        return ask(
                Route.deadline(timeout),
                Duration.ZERO,
                (node, left) -> Unary.callUnlessSilent(route, node, method, request, shareOf(left)),
                late -> {});
    }

    /** Of an attempt that is safe to repeat. A node whose disk hangs still answers pings. */
    private Duration shareOf(Duration left) {
        Duration share = timeout.dividedBy(route.triesAgain() && route.nodes().size() > 1 ? 3 : 1);
        return left.compareTo(share) < 0 ? left : share;
    }

    /** @param call makes one attempt, on the loop, within the time that is left */
    private <A> A ask(
            long deadlineNanos,
            Duration wait,
            BiFunction<Node, Duration, CompletableFuture<A>> call,
            Consumer<A> onLateAnswer) {
        long beganNanos = System.nanoTime();
        while (true) {
            try {
                return Loop.await(() -> LoopCall.submit(
                        route.loop, deadlineNanos, () -> attempt(call, deadlineNanos, beganNanos), onLateAnswer));
            } catch (UnavailableException e) {
                long pauseNanos = Math.max(e.retryAfter().toNanos(), LEAST_PAUSE_NANOS);
                if (!route.triesAgain()
                        || isClosed()
                        || deadlineNanos - System.nanoTime() <= pauseNanos + wait.toNanos()) throw e;
                LockSupport.parkNanos(pauseNanos);
            }
        }
    }

    /** It prefers a follower, as subscriptions do, since the node that is asked reads the events. */
    private <A> CompletableFuture<A> attempt(
            BiFunction<Node, Duration, CompletableFuture<A>> call, long deadlineNanos, long beganNanos) {
        Node node = route.nodeForFeed();
        if (node == null) throw Failures.unavailable("no node can be reached");
        return call.apply(node, Duration.ofNanos(deadlineNanos - System.nanoTime()))
                .whenComplete((answer, failure) -> {
                    boolean unavailable = failure != null && Causes.unwrap(failure) instanceof UnavailableException;
                    if (unavailable && System.nanoTime() - beganNanos > PATIENCE_NANOS) route.avoid(node);
                });
    }
}
