package io.kestrel.lab.torture.load;

import io.kestrel.client.Subscription;
import io.kestrel.model.Delivery;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** An open subscription, over gRPC or HTTP. */
record Feed(Supplier<CompletableFuture<Delivery>> next, Runnable close) {
    static Feed of(Subscription subscription) {
        return new Feed(subscription::nextAsync, subscription::close);
    }
}
