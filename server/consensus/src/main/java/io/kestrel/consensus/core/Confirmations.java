package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Standing;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Rejoin rule 5, from the leader's side. A boot id is heard only after that boot, so its barrier is written after it. */
final class Confirmations {
    private final Environment env;
    private final Campaign<?> campaign;
    private final Set<Long> bootsWithBarrier = new HashSet<>();
    private boolean hasCommittedOne;

    Confirmations(Environment env, Campaign<?> campaign) {
        this.env = env;
        this.campaign = campaign;
    }

    /** @param processes the one last heard from at each node, this one's included */
    void proposeFor(Map<String, Incarnation> processes) {
        Map<String, Incarnation> due = new TreeMap<>(processes);
        due.entrySet()
                .removeIf(node -> env.rejoin().judge(node.getKey(), node.getValue()) == Standing.CONFIRMED
                        || bootsWithBarrier.contains(node.getValue().boot()));
        if (due.isEmpty()) return;
        Barrier barrier = env.rejoin().barrierFor(due);
        if (!hasCommittedOne) barrier = barrier.withUnprovenElectors(campaign.unprovenElectors());
        List<Long> boots = due.values().stream().map(Incarnation::boot).toList();
        bootsWithBarrier.addAll(boots);
        env.raft().propose(campaign.term(), barrier, result -> {
            if (result instanceof Completion.Succeeded) hasCommittedOne = true;
            else boots.forEach(bootsWithBarrier::remove);
        });
    }
}
