package io.kestrel.node.declined;

import static io.kestrel.model.InvalidRequestException.malformed;

import io.kestrel.index.api.IndexView;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.RuleViolations.AtRisk;
import io.kestrel.model.UnavailableException;
import io.kestrel.node.api.Caller;
import io.kestrel.node.followup.FollowUpTotals;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Deadlines;
import io.kestrel.node.work.Failures;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs {@link PendingScan}s: a page at a time for a check of a rule, and to the end for the guard on setting one. A scan may outlast
 * a call, so the last few are kept for a while, and the next call goes on with its own. All of them share one thread, in short steps.
 */
public final class RuleForecasts implements AutoCloseable {
    /** For the balances of one scan. */
    public static final long USUAL_TABLE_BYTES = Runtime.getRuntime().maxMemory() / 64;

    private static final int MOST_KEPT = 3;
    private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A scan that has rested so long makes room for another. */
    private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int NAMED_A_PAGE = 200;
    private static final int NAMED_BY_GUARD = 10;

    /** A gRPC status must fit in a header, and a reason quotes a tag. */
    private static final int LONGEST_REASON = 120;

    private record Purpose(Rule rule, boolean guards) {}

    private static final class Kept {
        final Purpose purpose;
        final PendingScan scan;
        final int generation;
        final Set<AtRisk> found =
                new TreeSet<>(Comparator.comparingLong(one -> one.position().value()));
        long judgedThrough;
        long usedNanos;

        Kept(Purpose purpose, PendingScan scan, int generation) {
            this.purpose = purpose;
            this.scan = scan;
            this.generation = generation;
            this.judgedThrough = scan.head();
        }
    }

    private final LocalState state;
    private final Failures failures;
    private final long tableBytes;
    private final Deadlines deadlines;
    private final NodeEnvironment env;
    private final ExecutorService thread;

    /** The least recently used first. Only for that thread. */
    private final List<Kept> kept = new ArrayList<>();

    private boolean isForgettingDue;

    public RuleForecasts(LocalState state, Workers workers, long tableBytes) {
        this.tableBytes = tableBytes;
        this.failures = workers.failures();
        this.deadlines = workers.deadlines();
        this.env = workers.env();
        this.state = state;
        this.thread = env.newExecutor("rule-forecasts", 1);
    }

    /** This node's index must be as new as the answer is to be. */
    public CompletableFuture<RuleViolations> page(Rule rule, String after, Caller caller) {
        ScanPlace from = ScanPlace.parse(rule, after);
        return step(caller, () -> {
            var purpose = new Purpose(rule, false);
            Kept own = from == null
                    ? begin(purpose, ScanPlace.START)
                    : take(purpose, place -> place.equals(from))
                            .or(() -> take(purpose, place -> place.leadsTo(from)))
                            .orElseGet(() -> begin(purpose, from));
            if (from != null) own.scan.reportAfter(from);

            List<AtRisk> found = own.scan.advance(logFor(caller), NAMED_A_PAGE, timeOfAStep(caller));
            String resumeAfter = own.scan.isDone() ? "" : own.scan.place().toText(rule);
            if (!own.scan.isDone()) keep(own);
            return new RuleViolations(Position.of(own.scan.head()), List.of(), 0, resumeAfter, found);
        });
    }

    /**
     * The guard on setting a rule. It completes once every follow-up through {@code position} has passed, and fails with an
     * {@code InvalidRequestException} that names those that the rule would decline.
     */
    public CompletableFuture<Void> guard(RuleChange change, Rule rule, long position, Caller caller) {
        var head = state.applied().head();
        return state.indexed()
                .reach(head.position(), head.timestampMillis(), caller.deadlineNanos())
                .thenCompose(_ -> state.indexed().reach(position, caller))
                .thenCompose(_ -> guardInSteps(change, rule, caller));
    }

    private CompletableFuture<Void> guardInSteps(RuleChange change, Rule rule, Caller caller) {
        return step(caller, () -> hasPassed(change, rule, caller)).thenCompose(passed -> {
            if (passed) return CompletableFuture.allOf();
            if (caller.nanosLeft(env.nanoTime()) > 2 * STEP_NANOS) return guardInSteps(change, rule, caller);
            throw new UnavailableException(
                    RuleChange.STILL_CHECKING + "; send it again within a minute to go on",
                    Duration.ofNanos(2 * STEP_NANOS));
        });
    }

    private boolean hasPassed(RuleChange change, Rule rule, Caller caller) {
        IndexView view = state.indexed().view();
        // A resend changes nothing, and nor does an application that sets its rules at each start.
        if (view.lookUp(change.logKey()) != null
                || rule.equals(view.end().rules().named(rule.name()))
                || FollowUpTotals.in(view).pending() == 0) return true;

        var purpose = new Purpose(rule, true);
        Kept own = take(purpose, _ -> true).orElseGet(() -> begin(purpose, ScanPlace.START));
        StoredFollowUps log = logFor(caller);
        BooleanSupplier hasTime = timeOfAStep(caller);
        own.found.addAll(own.scan.advance(log, NAMED_BY_GUARD + 1 - own.found.size(), hasTime));
        while (own.scan.isDone()
                && own.judgedThrough < view.head()
                && own.found.size() <= NAMED_BY_GUARD
                && hasTime.getAsBoolean())
            own.judgedThrough = own.scan.judgeNewer(own.judgedThrough, view, log, own.found);

        boolean isDone = own.scan.isDone() && own.judgedThrough >= view.head();
        if (own.found.size() > (isDone ? 0 : NAMED_BY_GUARD)) throw refusal(rule, own.found);
        if (!isDone) keep(own);
        return isDone;
    }

    public static InvalidRequestException refusal(Rule rule, Collection<AtRisk> found) {
        String named = found.stream()
                .limit(NAMED_BY_GUARD)
                .map(one -> "position " + one.position() + " (" + shortened(one.reason()) + ")")
                .collect(Collectors.joining(", "));
        return malformed(
                "force",
                ("is needed, since the rule %s would decline the pending follow-ups of %s%s. Nothing was changed. Wait until"
                                + " they have ended, or force it (--force), and then retry or dismiss each one that it declines")
                        .formatted(
                                rule.name(),
                                named,
                                found.size() > NAMED_BY_GUARD ? " and more, which a check of the rule names" : ""));
    }

    private static String shortened(String reason) {
        String shown = reason.codePointCount(0, reason.length()) > LONGEST_REASON
                ? reason.substring(0, reason.offsetByCodePoints(0, LONGEST_REASON)) + "..."
                : reason;
        return shown.replaceAll("\\p{C}", "?");
    }

    private Kept begin(Purpose purpose, ScanPlace from) {
        int generation = state.indexed().generation();
        return new Kept(purpose, new PendingScan(purpose.rule, state.indexed()::view, from, tableBytes), generation);
    }

    /** It is out of the list while it works, so one that throws is lost. */
    private Optional<Kept> take(Purpose purpose, Predicate<ScanPlace> suits) {
        kept.removeIf(one -> one.generation != state.indexed().generation());
        Optional<Kept> own = kept.stream()
                .filter(one -> one.purpose.equals(purpose) && suits.test(one.scan.place()))
                .findFirst();
        own.ifPresent(kept::remove);
        return own;
    }

    /** A newcomer waits, since scans that pushed each other out would never end. */
    private void keep(Kept own) {
        own.usedNanos = env.nanoTime();
        if (kept.size() == MOST_KEPT && own.usedNanos - kept.getFirst().usedNanos > IDLE_NANOS) kept.removeFirst();
        if (kept.size() == MOST_KEPT) throw Unavailable.overloaded();
        kept.add(own);
        forgetLater();
    }

    private void forgetLater() {
        if (isForgettingDue || kept.isEmpty()) return;
        isForgettingDue = true;
        deadlines.after(Duration.ofNanos(kept.getFirst().usedNanos + KEPT_NANOS - env.nanoTime()), () -> {
            if (!thread.isShutdown()) thread.execute(this::forgetIdle);
        });
    }

    private void forgetIdle() {
        kept.removeIf(idle -> env.nanoTime() - idle.usedNanos >= KEPT_NANOS);
        isForgettingDue = false;
        forgetLater();
    }

    private StoredFollowUps logFor(Caller caller) {
        return new StoredFollowUps(state.applied(), caller.charge());
    }

    private BooleanSupplier timeOfAStep(Caller caller) {
        long endNanos = env.nanoTime() + Math.min(STEP_NANOS, caller.nanosLeft(env.nanoTime()) / 2);
        return () -> env.nanoTime() - endNanos < 0;
    }

    private <T> CompletableFuture<T> step(Caller caller, Supplier<T> work) {
        if (thread.isShutdown()) return CompletableFuture.failedFuture(Unavailable.stopping());
        return CompletableFuture.supplyAsync(
                () -> {
                    if (caller.nanosLeft(env.nanoTime()) <= 0 || caller.charge().isAbandoned())
                        throw Unavailable.timedOut();
                    long heldBytes = caller.charge().bytes();
                    try {
                        return work.get();
                    } catch (RuntimeException failure) {
                        throw failure instanceof InvalidRequestException ? failure : failures.explain(failure);
                    } finally {
                        caller.charge().resize(heldBytes);
                    }
                },
                thread);
    }

    @Override
    public void close() {
        thread.shutdown();
    }
}
