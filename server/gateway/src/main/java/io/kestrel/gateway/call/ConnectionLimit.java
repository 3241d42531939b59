package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.TokenState;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps one token from using up the connections that a node can have, which the limit on open files may make few. */
final class ConnectionLimit {
    /** So a token alone gets three quarters. */
    private static final int HELD_PER_FREE = 3;

    private final Map<TokenState, Integer> byToken = new ConcurrentHashMap<>();
    private final int few;
    private final AtomicInteger free;

    ConnectionLimit(int mostConnections) {
        this.few = mostConnections / 32;
        this.free = new AtomicInteger(mostConnections);
    }

    synchronized boolean tryOpen(TokenState token) {
        if (hasHadItsShare(token, free.get())) return false;
        byToken.merge(token, 1, Integer::sum);
        free.decrementAndGet();
        return true;
    }

    boolean areFewLeftFor(TokenState token) {
        int spare = free.get() - few;
        return spare <= 0 || hasHadItsShare(token, spare);
    }

    private boolean hasHadItsShare(TokenState token, int left) {
        return !token.grants(Grant.ADMIN) && byToken.getOrDefault(token, 0) >= (long) HELD_PER_FREE * left;
    }

    synchronized void close(TokenState token) {
        byToken.computeIfPresent(token, (_, count) -> count == 1 ? null : count - 1);
        free.incrementAndGet();
    }
}
