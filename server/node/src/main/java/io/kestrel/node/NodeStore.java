package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.index.api.IndexView;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.BalanceBookmark;
import io.kestrel.model.BalanceQuery;
import io.kestrel.model.Consistency;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.RuleViolations;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.BalanceScan;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.Consumers;
import io.kestrel.node.api.DryRun;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.IndexAccess;
import io.kestrel.node.api.PingResponse;
import io.kestrel.node.api.Snapshot;
import io.kestrel.node.api.Subscription;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.commit.DryRuns;
import io.kestrel.node.read.Reads;
import io.kestrel.node.read.RuleReads;
import io.kestrel.node.read.Subscriptions;
import io.kestrel.node.sample.CallSampler;
import io.kestrel.node.watch.CallCounters;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Hands each call to the part of the node that answers it. */
record NodeStore(
        Appends appends,
        Reads reads,
        Subscriptions subscriptions,
        Consumers consumers,
        Consensus consensus,
        StatusReport report,
        CallCounters traffic,
        MemoryAccount memory,
        CallSampler sampler)
        implements EventStore, IndexAccess {
    @Override
    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        return traffic.append(appends.append(group, caller));
    }

    @Override
    public CompletableFuture<ReadResult> read(Read read, Caller caller) {
        return traffic.read(reads.read(read, caller));
    }

    @Override
    public CompletableFuture<Snapshot> snapshot(Consistency consistency, Caller caller) {
        return traffic.read(reads.snapshot(consistency, caller));
    }

    @Override
    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Caller caller) {
        return traffic.read(reads.lookUp(key, consistency, caller));
    }

    @Override
    public CompletableFuture<BalanceScan> balances(
            BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency, Caller caller) {
        return traffic.read(reads.balances().open(query, resume, consistency, caller));
    }

    @Override
    public CompletableFuture<RuleList> rules(String afterName, Consistency consistency, Caller caller) {
        return reads.rules(afterName, consistency, caller);
    }

    @Override
    public CompletableFuture<DryRun> dryRun(FlatGroup append, boolean receiptHolds, Caller caller) {
        return traffic.read(reads.inPool(
                Consistency.FRESH,
                caller,
                view -> DryRuns.of(
                        append,
                        receiptHolds,
                        view,
                        report.state().applied(),
                        caller.charge(),
                        System.currentTimeMillis())));
    }

    @Override
    public CompletableFuture<Set<String>> rulesThat(
            Predicate<Rule> test, Set<String> names, Consistency consistency, Caller caller) {
        return reads.inPool(consistency, caller, view -> RuleReads.that(test, names, view));
    }

    @Override
    public CompletableFuture<RuleViolations> checkRuleOnCountedTags(Rule rule, String afterTag, Caller caller) {
        return reads.inPool(Consistency.FRESH, caller, view -> RuleReads.checkCountedTags(view, rule, afterTag));
    }

    @Override
    public CompletableFuture<List<String>> keys(
            String family, String start, int limit, Consistency consistency, Caller caller) {
        return reads.inPool(consistency, caller, view -> view.keys(family, start, limit));
    }

    @Override
    public IndexAccess index() {
        return this;
    }

    @Override
    public @Nullable IndexView view() {
        return reads.viewInMemory();
    }

    @Override
    public CompletableFuture<? extends Goal> freshGoal() {
        return reads.freshHead();
    }

    @Override
    public void onNextView(Runnable signal) {
        reads.onNextView(signal);
    }

    @Override
    public void leftGateway(long arrivalNanos) {
        appends.leftGateway(arrivalNanos);
    }

    @Override
    public void answered(long arrivalNanos) {
        traffic.readAnswered(arrivalNanos);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(Query query, Position after, Caller caller) {
        return reads.reach(Consistency.atLeast(after), caller).thenApply(_ -> subscriptions.open(query, after));
    }

    @Override
    public NodeStatus status() {
        return report.current();
    }

    @Override
    public double scanShare() {
        return report.traffic().scanShare();
    }

    @Override
    public boolean defersToOthers() {
        return report.state().readiness().defersToOthers() || report.consensus().isSlow();
    }

    @Override
    public long appliedTerm() {
        return report.state().applied().terms().latest();
    }

    @Override
    public PingResponse ping() {
        return report.ping();
    }

    @Override
    public List<Ancestor> ancestors() {
        return consensus.lineage() instanceof Lineage lineage ? lineage.ancestors() : List.of();
    }

    @Override
    public @Nullable UUID history() {
        return consensus.history();
    }

    @Override
    public @Nullable Member leader() {
        return consensus.heir() instanceof Member heir ? heir : consensus.leader();
    }

    @Override
    public boolean hasJustWoken() {
        return report.serving().hasJustWoken();
    }

    @Override
    public List<Member> members() {
        return consensus.members();
    }
}
