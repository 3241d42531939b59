package io.kestrel.node.read;

import io.kestrel.log.read.DroppedEntries;
import io.kestrel.log.read.Stretch;
import java.util.concurrent.CompletableFuture;

/** A page's first event is on its way from another node or the archive. */
final class FetchPendingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient CompletableFuture<Stretch> fetch;

    FetchPendingException(CompletableFuture<Stretch> fetch) {
        super(null, null, false, false);
        this.fetch = fetch;
    }

    void await() {
        DroppedEntries.await(fetch);
    }
}
