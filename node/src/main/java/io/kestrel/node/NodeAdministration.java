package io.kestrel.node;

import io.kestrel.consensus.Consensus;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

record NodeAdministration(Consensus consensus) implements Administration {
    @Override
    public CompletableFuture<UUID> found() {
        return consensus.found();
    }

    @Override
    public CompletableFuture<Void> addVoter(String id, String peerAddress) {
        return consensus.addVoter(id, peerAddress);
    }

    @Override
    public CompletableFuture<Void> removeVoter(String id) {
        return consensus.removeVoter(id);
    }

    @Override
    public CompletableFuture<Void> transferLeadership(@Nullable String id) {
        return consensus.transferLeadership(id);
    }

    @Override
    public CompletableFuture<Void> vouch() {
        return consensus.vouch();
    }
}
