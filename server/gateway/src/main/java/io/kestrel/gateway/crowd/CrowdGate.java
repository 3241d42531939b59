package io.kestrel.gateway.crowd;

import io.kestrel.model.AppendResult;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.protocol.CallOrder;
import io.kestrel.sequencer.flat.FlatGroup;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Every append of every protocol passes here. Those on a hot tag go through its {@link TagLine}, and the others straight on. */
public final class CrowdGate {
    private static final int MOST_LINES = 32;
    private static final AppendResult LEFT = new AppendResult.Refused(
            "this node stopped serving while the append waited behind others on its tag", Duration.ZERO);

    /** The node around the gate. */
    public interface Host {
        /** It never throws. */
        CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller);

        RuleSet rules();

        @Nullable
        UUID history();

        /** Of any kind, with those at this gate. */
        long unansweredCalls();

        /** Where a call that comes on this thread goes on after a wait. The threads that give answers have no time for it. */
        Executor executorOfThisCall();

        long nanoTime();

        void schedule(Runnable task, long delayNanos);
    }

    private final Host host;
    private final HotTags hotTags;
    private final LongAdder held = new LongAdder();

    /** The lines of the waiting appends that have a {@link CallOrder}, by their numbers. */
    private final Map<Long, TagLine> ordered = new ConcurrentHashMap<>();

    private volatile TagLine[] lines = {};

    public CrowdGate(Host host) {
        this.host = host;
        this.hotTags = new HotTags(host.nanoTime());
    }

    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        if (HotTags.isSampled(group))
            hotTags.count(group, host.rules(), host.nanoTime()).ifPresent(this::open);
        TagLine line = lineOf(group, caller.order());
        return line == null ? host.append(group, caller) : new Passage(line, group, caller).begin();
    }

    /** How many appends have had to wait. */
    public long held() {
        return held.sum();
    }

    /** One that is to follow a waiting append waits behind it. The leader keeps their order anyway, but would not wait for long. */
    private @Nullable TagLine lineOf(FlatGroup group, @Nullable CallOrder order) {
        TagLine[] open = lines;
        if (open.length == 0) return null;
        for (int i = 0; order != null && i < order.predecessorCount(); i++) {
            if (ordered.get(order.predecessor(i)) instanceof TagLine line) return line;
        }
        // The newest first, since a tag that has been hot for long is no crowd's.
        for (int i = open.length - 1; i >= 0; i--) {
            if (HotTags.carries(group, open[i].tagHash)) return open[i];
        }
        return null;
    }

    private synchronized void open(int tagHash) {
        if (lines.length == MOST_LINES || Arrays.stream(lines).anyMatch(line -> line.tagHash == tagHash)) return;
        TagLine[] more = Arrays.copyOf(lines, lines.length + 1);
        more[lines.length] = new TagLine(tagHash, this::othersInFlight, host.nanoTime());
        lines = more;
        if (more.length == 1) host.schedule(this::review, TagLine.REVIEW_NANOS);
    }

    private synchronized void review() {
        long nowNanos = host.nanoTime();
        lines = Arrays.stream(lines).filter(line -> line.review(nowNanos)).toArray(TagLine[]::new);
        if (lines.length > 0) host.schedule(this::review, TagLine.REVIEW_NANOS);
    }

    private long othersInFlight() {
        long others = host.unansweredCalls();
        for (TagLine line : lines) others -= line.calls();
        return others;
    }

    /** One append's way through a line. */
    private final class Passage {
        private final TagLine line;
        private final FlatGroup group;
        private final Caller caller;
        private final Executor executor = host.executorOfThisCall();

        /** Its positions were checked against this one. */
        private final @Nullable UUID history = host.history();

        private final CompletableFuture<List<AppendResult>> answer = new CompletableFuture<>();

        Passage(TagLine line, FlatGroup group, Caller caller) {
            this.line = line;
            this.group = group;
            this.caller = caller;
        }

        CompletableFuture<List<AppendResult>> begin() {
            // Its caller may leave while it waits, and let go of the charge.
            caller.charge().retain();
            if (caller.order() instanceof CallOrder order) ordered.put(order.number(), line);
            if (line.enter(this::release, host.nanoTime(), caller.deadlineNanos())) goOn(true);
            else held.increment();
            return answer;
        }

        private void release() {
            try {
                executor.execute(() -> goOn(Objects.equals(history, host.history())));
            } catch (RejectedExecutionException closed) {
                host.schedule(() -> goOn(false), 0);
            }
        }

        private void goOn(boolean stillServed) {
            if (caller.order() instanceof CallOrder order) ordered.remove(order.number());
            CompletableFuture<List<AppendResult>> outcome = stillServed
                    ? host.append(group, caller)
                    : CompletableFuture.completedFuture(Collections.nCopies(group.members(), LEFT));
            caller.charge().release();
            outcome.whenComplete((answers, failure) -> {
                line.onAnswered();
                if (failure == null) answer.complete(answers);
                else answer.completeExceptionally(failure);
            });
        }
    }
}
