package io.kestrel.client;

import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One node and one attempt. */
final class SingleRoute extends Route {
    private static final int RECONNECT_AFTER_TICKS = Loop.ticksIn(30_000);

    private final Node node;

    SingleRoute(Loop loop, String address, Credentials credentials) {
        this(loop, address, credentials, null);
    }

    SingleRoute(Loop loop, String address, Credentials credentials, @Nullable UUID history) {
        super(loop, credentials, new Pin(history));
        this.node = new Node(address, this);
    }

    @Override
    void dispatch(Call<?> call) {
        call.convertPositions();
        node.exchange().send(call);
    }

    @Override
    void attemptFailed(Call<?> call, Node failed) {
        call.giveUp(null);
    }

    @Override
    Collection<Node> nodes() {
        return List.of(node);
    }

    @Override
    Node nodeForFeed() {
        return node;
    }

    @Override
    Node nodeForAppends() {
        return node;
    }

    @Override
    boolean triesAgain() {
        return false;
    }

    @Override
    void tick(long nowNanos) {
        Exchange exchange = node.openExchange();
        if (exchange != null) exchange.review(RECONNECT_AFTER_TICKS);
        super.tick(nowNanos);
    }
}
