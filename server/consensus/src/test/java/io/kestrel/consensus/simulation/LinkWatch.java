package io.kestrel.consensus.simulation;

import io.kestrel.consensus.slow.Diagnosis;
import io.kestrel.consensus.slow.SlowVoters;
import io.kestrel.consensus.slow.Vitals;
import io.kestrel.consensus.slow.VitalsMeter;
import io.kestrel.consensus.slow.VoterComparison;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares the voters' links, as a node does. It draws no random number, so a seed keeps its schedule. */
final class LinkWatch {
    Diagnosis diagnosis = Diagnosis.NONE;

    private final NodeProcess process;
    private final SimulatedCluster cluster;
    private final VitalsMeter meter;
    private final SlowVoters slowVoters;
    private final Map<String, Vitals> latest = new TreeMap<>();
    private @Nullable Vitals own;

    LinkWatch(NodeProcess process, SimulatedCluster cluster) {
        this.process = process;
        this.cluster = cluster;
        meter = new VitalsMeter(cluster.time.nowNanos());
        slowVoters = new SlowVoters(process.machine.id, cluster.electionTimeoutNanos, process::isInLeaderZone);
    }

    void tick() {
        long nowNanos = cluster.time.nowNanos();
        List<String> voters = process.raft.voters().current();
        if (meter.tick(nowNanos, 0, 0, 0, 0)) {
            own = meter.vitals(false, slowVoters.gaveWayFor(nowNanos));
            latest.compute(process.machine.id, (_, _) -> own);
            latest.keySet().retainAll(voters);
            var comparison = new VoterComparison(voters.size(), latest, (_, _) -> false);
            diagnosis = slowVoters.review(comparison, process.core.knownLeader(), process.raft.term(), nowNanos);
        }
        for (Machine other : cluster.others(process.machine)) {
            if (voters.contains(other.id) && meter.beginsProbe(other.id, nowNanos)) probe(other);
        }
    }

    private void probe(Machine other) {
        cluster.network.probe(process, other, false, answered -> {
            meter.onProbeEnded(other.id, cluster.time.nowNanos(), answered);
            latest.compute(
                    other.id,
                    (_, _) -> answered && other.process != null && other.process.links instanceof LinkWatch theirs
                            ? theirs.own
                            : null);
        });
    }
}
