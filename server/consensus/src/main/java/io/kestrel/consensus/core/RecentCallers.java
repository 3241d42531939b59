package io.kestrel.consensus.core;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The statuses that peers send as they ask for this node's. Nothing else is heard from a voter that can call but cannot be
 * called. Nobody knows how long such a status was on its way, so it may raise a doubt, but never settles one.
 */
final class RecentCallers {
    private record Call(PeerStatus status, long atNanos) {}

    private final Environment env;
    private final Map<String, Call> calls = new TreeMap<>();

    RecentCallers(Environment env) {
        this.env = env;
    }

    void onCall(PeerStatus caller) {
        if (caller.id().equals(env.id())) return;
        if (Objects.equals(caller.history(), env.node().profile().history()))
            calls.put(caller.id(), new Call(caller, env.now()));
    }

    /** Those that still call, and are not among the peers that answer. */
    List<PeerStatus> otherThan(Map<String, PeerStatus> answering) {
        calls.values().removeIf(call -> env.now() - call.atNanos > SoleVoter.LISTEN_NANOS);
        return calls.values().stream()
                .map(Call::status)
                .filter(caller -> !answering.containsKey(caller.id()))
                .toList();
    }
}
