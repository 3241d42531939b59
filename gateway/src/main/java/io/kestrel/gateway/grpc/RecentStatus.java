package io.kestrel.gateway.grpc;

import io.kestrel.model.NodeStatus;
import io.kestrel.node.EventStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hundreds of clients ping several times a second, and a status is not cheap to assemble. */
final class RecentStatus implements Supplier<NodeStatus> {
    private static final long KEEP_NANOS = 10_000_000;

    private record Sample(NodeStatus status, long takenNanos) {}

    private final EventStore store;
    private volatile @Nullable Sample latest;

    RecentStatus(EventStore store) {
        this.store = store;
    }

    @Override
    public NodeStatus get() {
        Sample sample = latest;
        if (sample == null || System.nanoTime() - sample.takenNanos() > KEEP_NANOS) {
            sample = new Sample(store.status(), System.nanoTime());
            latest = sample;
        }
        return sample.status();
    }
}
