package io.kestrel.node;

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
import io.kestrel.node.sample.CallSampler;
import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store of whichever {@link NodeRuntime} the node runs now. One that has been stopped refuses every call. */
record CurrentStore(Supplier<EventStore> current, Supplier<@Nullable String> whyItStoodDown) implements EventStore {
    @Override
    public CompletableFuture<List<AppendResult>> append(FlatGroup group, Caller caller) {
        return current.get().append(group, caller);
    }

    @Override
    public CompletableFuture<ReadResult> read(Read read, Caller caller) {
        return current.get().read(read, caller);
    }

    @Override
    public CompletableFuture<Snapshot> snapshot(Consistency consistency, Caller caller) {
        return current.get().snapshot(consistency, caller);
    }

    @Override
    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Caller caller) {
        return current.get().lookUp(key, consistency, caller);
    }

    @Override
    public CompletableFuture<List<String>> keys(
            String family, String start, int limit, Consistency consistency, Caller caller) {
        return current.get().keys(family, start, limit, consistency, caller);
    }

    @Override
    public CompletableFuture<BalanceScan> balances(
            BalanceQuery query, @Nullable BalanceBookmark resume, Consistency consistency, Caller caller) {
        return current.get().balances(query, resume, consistency, caller);
    }

    @Override
    public CompletableFuture<RuleList> rules(String afterName, Consistency consistency, Caller caller) {
        return current.get().rules(afterName, consistency, caller);
    }

    @Override
    public @Nullable IndexAccess index() {
        return current.get().index();
    }

    @Override
    public CompletableFuture<DryRun> dryRun(FlatGroup append, boolean receiptHolds, Caller caller) {
        return current.get().dryRun(append, receiptHolds, caller);
    }

    @Override
    public CompletableFuture<Set<String>> rulesThat(
            Predicate<Rule> test, Set<String> names, Consistency consistency, Caller caller) {
        return current.get().rulesThat(test, names, consistency, caller);
    }

    @Override
    public CompletableFuture<RuleViolations> checkRuleOnCountedTags(Rule rule, String afterTag, Caller caller) {
        return current.get().checkRuleOnCountedTags(rule, afterTag, caller);
    }

    @Override
    public CompletableFuture<Subscription> subscribe(Query query, Position after, Caller caller) {
        return current.get().subscribe(query, after, caller);
    }

    @Override
    public Consumers consumers() {
        return current.get().consumers();
    }

    @Override
    public MemoryAccount memory() {
        return current.get().memory();
    }

    @Override
    public void leftGateway(long arrivalNanos) {
        current.get().leftGateway(arrivalNanos);
    }

    @Override
    public CallSampler sampler() {
        return current.get().sampler();
    }

    @Override
    public NodeStatus status() {
        NodeStatus status = current.get().status();
        return whyItStoodDown.get() instanceof String reason
                ? new NodeStatus(
                        status.node(),
                        status.role(),
                        false,
                        null,
                        status.head(),
                        status.term(),
                        status.history(),
                        reason,
                        status.members(),
                        status.details(),
                        status.ancestors())
                : status;
    }

    @Override
    public double scanShare() {
        return current.get().scanShare();
    }

    @Override
    public boolean defersToOthers() {
        return current.get().defersToOthers();
    }

    @Override
    public long appliedTerm() {
        return current.get().appliedTerm();
    }

    @Override
    public PingResponse ping() {
        return current.get().ping();
    }

    @Override
    public List<Ancestor> ancestors() {
        return current.get().ancestors();
    }

    @Override
    public @Nullable UUID history() {
        return current.get().history();
    }

    @Override
    public @Nullable Member leader() {
        return current.get().leader();
    }

    @Override
    public boolean hasJustWoken() {
        return current.get().hasJustWoken();
    }

    @Override
    public List<Member> members() {
        return current.get().members();
    }
}
