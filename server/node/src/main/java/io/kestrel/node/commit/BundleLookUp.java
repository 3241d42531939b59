package io.kestrel.node.commit;

import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.OutOfTimeException;
import io.kestrel.model.RuleSet;
import io.kestrel.node.api.Caller;
import io.kestrel.node.state.IndexHistory;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.ChargedGrant;
import io.kestrel.node.work.ColdLookUps;
import io.kestrel.node.work.Unavailable;
import io.kestrel.node.work.Workers;
import io.kestrel.sequencer.Findings;
import io.kestrel.sequencer.History;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks the appends of one bundle up in this node's index, as of one head. A front, a witness and the leader all do it here. One
 * thread at a time uses it, and it never makes that thread wait.
 */
final class BundleLookUp {
    /** After so many queries that took too long, no more of their kind are tried, or they would hold up the whole bundle. */
    private static final int MOST_COSTLY = 8;

    /** The waits of fewer appends overlap too little to pay for hashing their names twice. */
    private static final int LEAST_EXPECTED = 8;

    private static final CompletableFuture<@Nullable Findings> NONE = CompletableFuture.completedFuture(null);

    private enum Reading {
        NEVER,
        BRIEFLY,
        PATIENTLY
    }

    private final LocalState state;
    private final Workers workers;
    private final long position;
    private final long closedKeys;
    private final RuleSet rules;
    private final History inMemory;
    private int costly;

    /** @param view it must reach the position, which is the end of a batch */
    BundleLookUp(LocalState state, Workers workers, IndexView view, long position, long closedKeys, RuleSet rules) {
        this.state = state;
        this.workers = workers;
        this.position = position;
        this.closedKeys = Math.min(closedKeys, view.end().closedKeys());
        this.rules = rules;
        this.inMemory = historyIn(view.withoutFileReads());
    }

    /** Before these are looked up. It makes that far cheaper, since their waits for memory overlap here. */
    static <T> void expect(IndexView view, List<T> appends, Function<T, FlatGroup> groupOf) {
        if (appends.size() < LEAST_EXPECTED) return;
        view.expect(coming -> {
            for (T append : appends) {
                FlatGroup group = groupOf.apply(append);
                if (group.length() <= PendingAppend.MOST_SMALL_BYTES) IndexHistory.announce(group, coming);
            }
        });
    }

    /**
     * It is done already if memory suffices, as it mostly does. It never fails, but gives null for what is costly, or has had to
     * wait {@link ColdLookUps#LONGEST_WAIT} for the disk. Such an append is for the {@link Resolver}.
     */
    CompletableFuture<@Nullable Findings> find(FlatGroup group, Caller caller) {
        return Objects.requireNonNull(find(group, caller, true));
    }

    /** The same, but null if it needs the disk and may not read it. */
    @Nullable
    CompletableFuture<@Nullable Findings> find(FlatGroup group, Caller caller, boolean mayRead) {
        return find(group, caller, mayRead ? Reading.BRIEFLY : Reading.NEVER);
    }

    /** The same, but it waits for the disk as long as its caller does. For the leader, which has nobody to leave the append to. */
    CompletableFuture<@Nullable Findings> findPatiently(FlatGroup group, Caller caller) {
        return Objects.requireNonNull(find(group, caller, Reading.PATIENTLY));
    }

    private @Nullable CompletableFuture<@Nullable Findings> find(FlatGroup group, Caller caller, Reading reading) {
        if (!Findings.mayBeHandedOn(group, rules) || (costly >= MOST_COSTLY && !Findings.areQuickToGather(group)))
            return NONE;
        try {
            return CompletableFuture.completedFuture(findBriefly(group, caller, () -> inMemory));
        } catch (OutOfTimeException miss) {
            if (!Findings.areQuickToGather(group)) costly++;
            else if (!state.readiness().defersToOthers())
                return reading == Reading.NEVER
                        ? null
                        : new Cold(group, caller, reading == Reading.PATIENTLY).begin(miss);
            return NONE;
        }
    }

    /** @throws OutOfTimeException if it needs the disk, or a long walk */
    private @Nullable Findings findBriefly(FlatGroup group, Caller caller, Supplier<History> history) {
        try {
            return workers.env().briefly(() -> gather(group, caller, history.get()));
        } catch (OutOfTimeException miss) {
            throw miss;
        } catch (RuntimeException failure) {
            // Another index may be sound, and its node's heap larger.
            workers.failures().explain(failure);
            return null;
        }
    }

    /** Each try has findings of its own, since one that has been given up may still be running. */
    private Findings gather(FlatGroup group, Caller caller, History history) {
        return new Findings(group, _ -> {}, new ChargedGrant(caller.charge())).advance(history, rules);
    }

    private History historyIn(IndexView view) {
        return view.head() == position && view.end().closedKeys() == closedKeys
                ? new IndexHistory(view)
                : IndexHistory.asOf(view, position, closedKeys);
    }

    /** Nothing deposes a follower whose disk hangs, so no append waits long for its disk. */
    private final class Cold implements ColdLookUps.Request {
        private final CompletableFuture<@Nullable Findings> found = new CompletableFuture<>();
        private final FlatGroup group;
        private final Caller caller;
        private final boolean isPatient;

        Cold(FlatGroup group, Caller caller, boolean isPatient) {
            this.isPatient = isPatient;
            this.group = group;
            this.caller = caller;
        }

        CompletableFuture<@Nullable Findings> begin(OutOfTimeException miss) {
            if (!workers.coldLookUps().offer(miss, caller, this))
                goToPool(
                        caller.forAtMost(ColdLookUps.LONGEST_WAIT, workers.env().nanoTime()));
            return found;
        }

        @Override
        public void tryAgain() {
            found.complete(findBriefly(
                    group, caller, () -> historyIn(state.indexed().view().withoutFileReads())));
        }

        @Override
        public void goToPool(Caller hurried) {
            Caller waiter = isPatient ? caller : hurried;
            if (waiter.nanosLeft(workers.env().nanoTime()) <= 0) {
                found.complete(null);
                return;
            }
            var gathered = workers.resolves()
                    .submit(
                            waiter,
                            () -> gather(
                                    group, caller, historyIn(state.indexed().view())));
            var _ = workers.deadlines()
                    .limit(gathered, waiter.deadlineNanos(), Unavailable::timedOut)
                    .handle((findings, failure) -> found.complete(failure == null ? findings : null));
        }
    }
}
