package io.kestrel.gateway.call;

import io.kestrel.gateway.access.Grant;
import io.kestrel.gateway.access.TokenState;
import java.util.HashMap;
import java.util.Map;

/** Keeps one token from using up the connections that a node can have, which the limit on open files may make few. */
final class ConnectionLimit {
    /** So a token alone gets three quarters. */
    private static final int HELD_PER_FREE = 3;

    private final Map<TokenState, Integer> byToken = new HashMap<>();
    private int free;

    ConnectionLimit(int mostConnections) {
        this.free = mostConnections;
    }

    synchronized boolean tryOpen(TokenState token) {
        if (!token.grants(Grant.ADMIN) && byToken.getOrDefault(token, 0) >= HELD_PER_FREE * free) return false;
        byToken.merge(token, 1, Integer::sum);
        free--;
        return true;
    }

    synchronized void close(TokenState token) {
        byToken.computeIfPresent(token, (_, count) -> count == 1 ? null : count - 1);
        free++;
    }
}
