package io.kestrel.client;

import io.kestrel.client.flow.Promise;
import io.kestrel.client.flow.Task;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.AppendResult.Refused;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.protocol.Wire;
import io.kestrel.protocol.direct.Answer;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a client's calls go, and what happens when an attempt fails. This half is common to a whole cluster and a single
 * node: it makes the calls, and has each answered by its deadline.
 *
 * <p>Only the methods that make a call, and {@code close}, may be called off the loop.
 */
abstract class Route implements Task.Owner {
    static final String CLOSED = "the client is closed";

    private static final Logger LOG = LoggerFactory.getLogger(KestrelClient.class);
    private static final int WARN_EVERY_TICKS = Loop.ticksIn(30_000);
    static final int REVIEW_EVERY_TICKS = Loop.ticksIn(50);
    static final Refused CLOSING = new Refused(CLOSED, Duration.ZERO);

    final Loop loop;
    final Credentials credentials;
    final Pin pin;
    final Counters counters = new Counters();
    final HeadSearch headSearch = new HeadSearch(this);
    final Set<Feed<?>> feeds = new HashSet<>();

    // Clients on one loop take their turns to review, so that their probes do not arrive together.
    private final int reviewPhase = ThreadLocalRandom.current().nextInt(REVIEW_EVERY_TICKS);

    /** Something waits to be tried again, so it gets every tick. Otherwise its reviews are enough. */
    boolean alert = true;

    private volatile boolean closed;
    private long warnAtTick;

    Route(Loop loop, Credentials credentials, Pin pin) {
        this.pin = pin;
        this.loop = loop;
        this.credentials = credentials;
    }

    abstract void dispatch(Call<?> call);

    /** Takes on a new call or decision. */
    void begin(Task task) {
        task.start();
    }

    /** Added to every patience while answers are slow. Suspecting a node that is merely busy only adds to its work. */
    int slackTicks() {
        return 0;
    }

    /** The call's latest attempt was refused, is in doubt or was lost. */
    abstract void attemptFailed(Call<?> call, Node node);

    /** Every node known, those that the user named first. */
    abstract Collection<Node> nodes();

    /** A node for a scan or a subscription, or null if none is worth trying now. */
    abstract @Nullable Node nodeForFeed();

    /** The leader, if it is known and well. */
    abstract @Nullable Node nodeForAppends();

    abstract boolean triesAgain();

    final @Nullable UUID history() {
        return pin.history();
    }

    /** A node has told of itself. The client may take its history. */
    void learn(NodeStatus status) {}

    /** Null once calls may be sent. */
    @Nullable
    Discovery discovery() {
        return null;
    }

    /** Whether it is known what a caller's positions mean. */
    boolean hasLineage() {
        return true;
    }

    /** Why not, once a node has said. */
    @Nullable
    RuntimeException obstacleToLineage() {
        return null;
    }

    /** Answers as a node would that turns this attempt away. An earlier one stays in doubt. */
    final void turnAway(Call<?> call, Invalid why) {
        call.countAsSent();
        call.settle(new Answer.ToAnyCall(why), ++call.attempts);
    }

    /** Whether a node that has another history is merely to be passed over. It completes on the loop. */
    CompletableFuture<Boolean> isStray(Node foreign) {
        return CompletableFuture.completedFuture(false);
    }

    /** The node answers, but others should come first for a while. */
    void avoid(Node node) {}

    /** A message arrived, with whatever it says about the cluster. */
    void heard(Node node, Wire.Replies replies, boolean fromAnotherHistory) {}

    /** The call has its final answer, which its caller has not seen yet. */
    void succeeded(Call<?> call, long reach) {}

    /** @param term the answer's {@code applied_term} */
    void see(long position, long term) {}

    /** One line for all of a client's subscriptions, which may be thousands. */
    final void warnOfStuckSubscription(String why) {
        if (loop.ticks() < warnAtTick) return;
        warnAtTick = loop.ticks() + WARN_EVERY_TICKS;
        LOG.warn("No node is serving a subscription, which keeps trying. The last failure: {}", why);
    }

    final long lastSeen() {
        return pin.lastSeen();
    }

    final CompletableFuture<AppendResult> append(Append append, AppendCall.Options options, Duration timeout) {
        var answer = new AppendCall.OnlyAnswer();
        return submit(new AppendCall(this, Group.of(append), false, deadline(timeout), answer).with(options), answer);
    }

    final CompletableFuture<List<AppendResult>> append(Group group, AppendCall.Options options, Duration timeout) {
        Promise<List<AppendResult>> answers = new Promise<>();
        return submit(new AppendCall(this, group, false, deadline(timeout), answers).with(options), answers);
    }

    final CompletableFuture<AppendResult> abandon(String key, Duration timeout) {
        var answer = new AppendCall.OnlyAnswer();
        return submit(new AppendCall(this, Group.abandoning(key), true, deadline(timeout), answer), answer);
    }

    final CompletableFuture<ReadResult> read(Read read, Duration timeout) {
        Promise<ReadResult> answer = new Promise<>();
        return submit(new ReadCall.OfEvents(this, read, false, triesAgain(), deadline(timeout), answer), answer);
    }

    final CompletableFuture<ReadResult> readFromOwnPositions(Read read, Duration timeout) {
        Promise<ReadResult> answer = new Promise<>();
        return submit(
                new ReadCall.OfEvents(this, read, false, triesAgain(), deadline(timeout), answer).withOwnPositions(),
                answer);
    }

    final CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Duration timeout) {
        Promise<KeyLookup> answer = new Promise<>();
        return submit(new ReadCall.OfAKey(this, key, consistency, deadline(timeout), answer), answer);
    }

    static long deadline(Duration timeout) {
        return System.nanoTime() + timeout.toNanos();
    }

    static Consistency notGoingBack(Consistency wanted, long seen) {
        boolean behind = wanted instanceof Consistency.AtLeast atLeast
                && atLeast.position().value() < seen;
        return behind ? Consistency.atLeast(Position.of(seen)) : wanted;
    }

    private <T> CompletableFuture<T> submit(Call<?> call, CompletableFuture<T> answer) {
        return call.isValid() ? loop.submit(call, answer) : answer;
    }

    @Override
    public final void admit(Task task) {
        if (watch(task)) begin(task);
    }

    /** Its first attempt. */
    void start(Call<?> call) {
        dispatch(call);
    }

    /** Past the limit on calls. Its decision has had its wait, and what that has read would go stale in another. */
    final void startAtOnce(Call<?> call) {
        if (call.isValid() && watch(call)) call.start();
    }

    private boolean watch(Task task) {
        if (closed) task.giveUp(CLOSING);
        else loop.deadlines.add(task);
        return !closed;
    }

    final boolean isReviewing() {
        return loop.ticks() % REVIEW_EVERY_TICKS == reviewPhase;
    }

    final boolean wantsTick() {
        return alert || isReviewing();
    }

    void tick(long nowNanos) {
        if (!feeds.isEmpty()) List.copyOf(feeds).forEach(Feed::tick);
    }

    final boolean isClosed() {
        return closed;
    }

    final void start() {
        if (!loop.later(() -> loop.add(this))) throw new IllegalStateException("the client runtime is closed");
    }

    final void close() {
        loop.later(() -> {
            if (closed) return;
            closed = true;
            loop.remove(this);
            loop.deadlines.giveUpAll(this, CLOSING);
            Discovery unfinished = discovery();
            if (unfinished != null) unfinished.close();
            List.copyOf(feeds).forEach(Feed::close);
            List.copyOf(nodes()).forEach(node -> node.close(CLOSED));
        });
    }
}
