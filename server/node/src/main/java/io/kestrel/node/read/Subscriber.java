package io.kestrel.node.read;

import io.kestrel.model.Query;
import io.kestrel.node.api.Subscription;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the hub and a subscription's reader share. It is the hub's while it has a waiter, and changes hands under the hub's lock. */
final class Subscriber {
    final Query query;
    final boolean wantsEverything;

    /** Where its first {@code itemsInTrie} items end. */
    final List<QueryTrie.Vertex<Subscriber>> ends = new ArrayList<>();
    /** Those of them that the round under way has reached. */
    final List<QueryTrie.Vertex<Subscriber>> reached = new ArrayList<>();

    int itemsInTrie;
    boolean takesBlocks;
    /** Every match through here has been delivered. The hub does not touch it for events that do not match. */
    long through;
    /** How many rounds there had been when it began to wait. */
    long enteredAfterRound;

    volatile boolean closed;
    volatile @Nullable Thread waiter;
    volatile Subscription.@Nullable Shortcut shortcut;
    volatile @Nullable RuntimeException shortcutFailure;

    Subscriber(Query query, long after) {
        this.query = query;
        this.wantsEverything = query.matchesEverything();
        this.through = after;
    }

    /** Those that the hub must match. */
    List<Query.Item> items() {
        return wantsEverything ? List.of() : query.items();
    }

    boolean hasItemWithSeveralTags() {
        return items().stream().anyMatch(item -> item.tags().size() > 1);
    }
}
