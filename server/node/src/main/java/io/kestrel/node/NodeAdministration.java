package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.model.BatchPage;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.PoolChange;
import io.kestrel.model.PoolLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import io.kestrel.model.RuleViolations;
import io.kestrel.model.TopReport;
import io.kestrel.model.Verification;
import io.kestrel.model.Vouch;
import io.kestrel.node.api.Administration;
import io.kestrel.node.api.Caller;
import io.kestrel.node.api.FollowUps;
import io.kestrel.node.commit.Appends;
import io.kestrel.node.declined.NodeFollowUps;
import io.kestrel.node.pool.PoolReads;
import io.kestrel.node.read.LogExport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

record NodeAdministration(Supplier<NodeRuntime> runtime, Path folder) implements Administration {
    @Override
    public CompletableFuture<UUID> found() {
        return consensus().found();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return consensus().addVoter(id, peerAddress);
    }

    @Override
    public CompletableFuture<Void> replaceVoter(String replaced, String id, String peerAddress) {
        return consensus().replaceVoter(replaced, id, peerAddress);
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return consensus().removeVoter(id);
    }

    @Override
    public CompletableFuture<Void> declareEmptied(String id) {
        return consensus().declareEmptied(id);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return consensus().transferLeadership(id);
    }

    @Override
    public CompletableFuture<Void> confirmClock() {
        return runtime.get().store().report().clock().confirmStep();
    }

    @Override
    public CompletableFuture<Void> vouch(Vouch vouch) {
        return consensus().vouch(vouch);
    }

    @Override
    public CompletableFuture<Position> changeRule(RuleChange change, Caller caller) {
        return runtime.get().store().appends().changeRule(change, caller);
    }

    @Override
    public CompletableFuture<Position> changePool(PoolChange change, Caller caller) {
        return runtime.get().store().appends().changePool(change, caller);
    }

    @Override
    public CompletableFuture<PoolLookup> pool(String name, Consistency consistency, Caller caller) {
        return runtime.get()
                .store()
                .reads()
                .inPool(consistency, caller, view -> PoolReads.lookUp(name, view, caller.charge()));
    }

    @Override
    public CompletableFuture<RuleViolations> checkRule(Rule rule, String afterTag, Caller caller) {
        return runtime.get().store().reads().checkRule(rule, afterTag, caller);
    }

    @Override
    public FollowUps followUps() {
        NodeRuntime current = runtime.get();
        Appends appends = current.store().appends();
        return new NodeFollowUps(
                current.store().reads(), current.state().applied(), appends.forecasts(), appends::append);
    }

    @Override
    public CompletableFuture<Verification> verify() {
        return runtime.get().healing().verify();
    }

    @Override
    public BatchPage batchesAfter(byte[] head) {
        NodeRuntime current = runtime.get();
        BatchPage page = LogExport.after(current.state(), head);
        return current.consensus().lineage() instanceof Lineage lineage
                ? new BatchPage(page.batches(), page.headHash(), lineage.toBytes())
                : page;
    }

    @Override
    public CompletableFuture<List<NodeStatus>> survey() {
        return runtime.get().survey().ask();
    }

    @Override
    public CompletableFuture<TopReport> top() {
        return runtime.get().top().ask();
    }

    @Override
    public Timings timings() {
        NodeRuntime current = runtime.get();
        return new Timings(
                current.workers().stages().details(),
                current.state().log().syncTimes().details(),
                current.network().roundTrips().details());
    }

    @Override
    public DiskSpace diskSpace() {
        try {
            return DiskSpace.of(Files.getFileStore(folder));
        } catch (IOException _) {
            return new DiskSpace(0, 0);
        }
    }

    private Consensus consensus() {
        return runtime.get().consensus();
    }
}
