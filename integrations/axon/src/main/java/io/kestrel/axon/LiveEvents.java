package io.kestrel.axon;

import io.kestrel.client.Subscription;
import java.util.concurrent.CompletableFuture;

/** A subscription, which moves to another node by itself when its own fails. */
record LiveEvents(CompletableFuture<Subscription> subscription, Translation translation) implements Pages {
    @Override
    public CompletableFuture<Page> next() {
        return subscription
                .thenCompose(Subscription::nextAsync)
                .thenApplyAsync(
                        delivery -> new Page(
                                delivery.events().stream()
                                        .map(translation::toAxon)
                                        .toList(),
                                false),
                        KestrelEventStorageEngine.HANDLERS);
    }

    @Override
    public void close() {
        subscription.thenAccept(Subscription::close);
    }
}
