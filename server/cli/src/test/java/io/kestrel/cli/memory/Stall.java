package io.kestrel.cli.memory;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.Append;
import io.kestrel.model.Condition;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Group;
import io.kestrel.model.Keys;
import io.kestrel.model.Limit;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.FollowUps;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.Wire;
import io.kestrel.sequencer.flat.Decoded;
import io.kestrel.sequencer.flat.FlatGroup;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Makes a real node keep its requests. Appends wait for the serial step, resolved and encoded, because that is stuck on the
 * clock. Reads wait for a position that never comes.
 */
final class Stall implements InstantSource {
    private static final Consistency NEVER = Consistency.atLeast(Position.of(Long.MAX_VALUE / 2));
    private static final Set<String> ADMIN_STEPS = Set.of(
            "found",
            "addVoter",
            "replaceVoter",
            "removeVoter",
            "declareEmptied",
            "transferLeadership",
            "vouch",
            "verify",
            "survey",
            "top",
            "checkRule",
            "declined",
            "retry",
            "dismiss",
            "changeRule");

    private final AtomicInteger calls = new AtomicInteger();
    private volatile CompletableFuture<Void> over = CompletableFuture.completedFuture(null);
    private volatile CompletableFuture<Void> stuck = new CompletableFuture<>();
    private volatile String key = "";
    private CompletableFuture<?> answer = CompletableFuture.completedFuture(null);

    void begin(EventStore store) {
        key = Keys.next();
        stuck = new CompletableFuture<>();
        over = new CompletableFuture<>();
        Group first = Group.of(Append.of(Event.of("Stall")).withKey(key));
        // It is answered only if it is refused.
        while (!stuck.isDone()) {
            answer = store.append(first, Caller.within(0, Duration.ofHours(1)));
            CompletableFuture.anyOf(stuck, answer).join();
        }
    }

    /** Returns once its own event is stored. */
    void end() {
        over.complete(null);
        answer.join();
    }

    /** How many requests have reached the node so far. */
    int calls() {
        return calls.get();
    }

    @Override
    public Instant instant() {
        CompletableFuture<Void> current = over;
        if (!current.isDone() && Thread.currentThread().getName().contains("commit")) {
            stuck.complete(null);
            current.join();
        }
        return Instant.now();
    }

    <T> T around(Class<T> type, T node) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> call(node, method, arguments)));
    }

    private Object call(Object node, Method method, Object[] arguments) throws ReflectiveOperationException {
        if (method.getReturnType() == FollowUps.class)
            return around(FollowUps.class, (FollowUps) method.invoke(node, arguments));
        if (method.getReturnType() != CompletableFuture.class) return method.invoke(node, arguments);
        try {
            if (over.isDone()) return method.invoke(node, arguments);
            if (ADMIN_STEPS.contains(method.getName()))
                return over.thenCompose(_ -> CompletableFuture.failedFuture(Unavailable.stopping()));
            for (int i = 0; i < arguments.length; i++) arguments[i] = stalled(arguments[i]);
            return method.invoke(node, arguments);
        } finally {
            calls.incrementAndGet();
        }
    }

    private Object stalled(Object argument) {
        return switch (argument) {
            case Consistency _ -> NEVER;
            case Read read -> new Read(read.selections(), NEVER);
            // As it was set before, so it writes nothing.
            case PoolChange change -> new PoolChange(change.name(), change.pool(), change.name());
            case FlatGroup group -> behindTheStall(group);
            default -> argument;
        };
    }

    /** Its key is taken by the time that it is judged, so it writes nothing, and leaves the heap as it found it. */
    private FlatGroup behindTheStall(FlatGroup flat) {
        Group group = modelOf(flat);
        List<Append> members = new ArrayList<>(group.members());
        Append first = members.getFirst();
        // The gateway may keep its queries, of which the node then makes no second copy.
        List<Limit> limits = new ArrayList<>();
        for (int limit = flat.firstLimit(0); limit < flat.endOfLimits(0); limit = flat.end(limit))
            limits.add(Decoded.limit(flat, limit));
        members.set(
                0,
                new Append(
                        first.events(),
                        new Condition(Decoded.clauses(flat, 0)),
                        limits,
                        key,
                        first.wantsMissed(),
                        false,
                        first.extras()));
        return FlatGroup.of(new Group(Condition.NONE, members));
    }

    private static Group modelOf(FlatGroup flat) {
        ByteBuffer bytes = ByteBuffer.wrap(flat.bytes(), flat.offset(), flat.length());
        try {
            return flat.isLone()
                    ? Group.of(FromWire.append(Wire.Append.parseFrom(bytes)))
                    : FromWire.group(Wire.Group.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(e);
        }
    }
}
