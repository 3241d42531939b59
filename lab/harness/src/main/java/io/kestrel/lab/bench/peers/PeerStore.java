package io.kestrel.lab.bench.peers;

import io.kestrel.lab.bench.spread.Purchase;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A running peer, as its driver sees it. */
interface PeerStore {
    enum Attempt {
        SOLD,
        REFUSED,
        CONFLICT
    }

    /** One read, and one conditional append if the rules allow it. Never blocks. */
    CompletableFuture<Attempt> attempt(Purchase purchase);

    /** Gives the seat's and the fan's tag of every stored sale. */
    void scan(BiConsumer<String, String> sales);
}
