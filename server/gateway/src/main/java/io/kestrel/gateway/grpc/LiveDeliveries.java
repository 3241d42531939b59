package io.kestrel.gateway.grpc;

import io.kestrel.model.Delivery;
import io.kestrel.node.api.EventStore;
import io.kestrel.node.api.Subscription;
import io.kestrel.protocol.direct.PageCodec;

/** Takes a gRPC subscriber's live events. They are encoded on its event loop, together with those of the loop's other subscribers. */
record LiveDeliveries(GrpcStream stream, DeliveryRound round, EventStore store) implements Subscription.Shortcut {
    @Override
    public boolean offer(Delivery delivery) {
        Runnable send = stream.sendBorrowed(
                PageCodec.expectedBytes(delivery), () -> PageCodec.lend(delivery, store.appliedTerm()));
        round.execute(() -> {
            try {
                send.run();
            } catch (RuntimeException failure) {
                // The next delivery would leave a gap.
                stream.abort(GrpcServer.toStatus(failure));
            }
        });
        return true;
    }

    @Override
    public void flush() {
        round.flush();
    }

    @Override
    public boolean awaitsItsThread() {
        return round.awaitsTheLoop();
    }
}
