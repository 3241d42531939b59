package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import io.kestrel.model.Position;
import io.kestrel.model.Verification;
import io.kestrel.node.read.Export;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

record NodeAdministration(Supplier<Assembly> assembly) implements Administration {
    @Override
    public CompletableFuture<UUID> found() {
        return consensus().found();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return consensus().addVoter(id, peerAddress);
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return consensus().removeVoter(id);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return consensus().transferLeadership(id);
    }

    @Override
    public CompletableFuture<Void> vouch() {
        return consensus().vouch();
    }

    @Override
    public CompletableFuture<Verification> verify() {
        return assembly.get().healing().verify();
    }

    @Override
    public List<byte[]> batches(Position position) {
        return Export.from(assembly.get().state(), position.value());
    }

    private Consensus consensus() {
        return assembly.get().consensus();
    }
}
