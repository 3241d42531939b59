package io.kestrel.consensus.core;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The statuses that peers send as they ask for this node's. Nothing else is heard from a voter that can call but cannot be
 * called. Nobody knows how long such a status was on its way, so it may raise a doubt, but never settles one.
 */
final class RecentCallers {
    private record Call(PeerStatus status, long atNanos) {}

    private final Environment env;
    private final Map<String, Call> calls = new TreeMap<>();
    private final Set<String> recovering = new TreeSet<>();

    RecentCallers(Environment env) {
        this.env = env;
    }

    void onCall(PeerStatus caller) {
        if (caller.id().equals(env.id())) return;
        recovering.remove(caller.id());
        if (!Objects.equals(caller.history(), env.node().profile().history())) return;
        calls.put(caller.id(), new Call(caller, env.now()));
        if (caller.isRecovering()) recovering.add(caller.id());
    }

    /** Those whose last call came before they had read their logs, however long ago. They may be later voters. */
    Stream<String> recovering() {
        return recovering.stream();
    }

    /** The processes that still call, and are not among those that answer. Another may answer to the same id. */
    List<PeerStatus> otherThan(Map<String, PeerStatus> answering) {
        calls.values().removeIf(call -> env.now() - call.atNanos > SoleVoter.LISTEN_NANOS);
        return calls.values().stream()
                .map(Call::status)
                .filter(caller -> !(answering.get(caller.id()) instanceof PeerStatus answer
                        && answer.incarnation().boot() == caller.incarnation().boot()))
                .toList();
    }
}
