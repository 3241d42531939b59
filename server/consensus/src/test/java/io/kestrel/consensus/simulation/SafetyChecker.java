package io.kestrel.consensus.simulation;

import io.kestrel.consensus.rejoin.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Sees all that every process does, and fails at the first step that breaks a promise. */
final class SafetyChecker {
    private final SimulatedCluster cluster;
    private final List<Entry> committed = new ArrayList<>();
    private final TreeMap<Long, String> leaders = new TreeMap<>();
    private Voters voters = Voters.NONE;
    private long sales;
    private long reads;
    private long changes;

    SafetyChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    int committedCount() {
        return committed.size();
    }

    long sales() {
        return sales;
    }

    long reads() {
        return reads;
    }

    long changesOfVoters() {
        return changes;
    }

    /** By term. */
    List<String> leaders() {
        return List.copyOf(leaders.values());
    }

    /** As last committed. */
    Voters voters() {
        return voters;
    }

    void onElected(String node, long term, List<Entry> log) {
        cluster.note(node + " leads term " + term);
        require(leaders.put(term, node) == null, "term " + term + " has two leaders");
        // A slow count can elect a leader for a term that is already over. It owes only what earlier terms committed.
        require(
                term < leaders.lastKey() || holdsCommitted(log, committed.size()),
                node + " leads without a committed entry");
    }

    void onApplied(String node, int index, Entry entry) {
        if (index <= committed.size()) {
            require(committed.get(index - 1).equals(entry), node + " applied another entry at index " + index);
            return;
        }
        committed.add(entry);
        if (entry.isSale()) sales++;
        if (entry.voters() instanceof Voters next) {
            if (voters.isChanging() && !next.isChanging()) changes++;
            voters = next;
        }
    }

    void onRead(String node, long answeredIndex, int committedBefore) {
        reads++;
        require(answeredIndex >= committedBefore, "a fresh read on " + node + " missed a commit");
    }

    void onConfirmed(Machine machine, int committedBeforeStart) {
        require(
                holdsCommitted(machine.disk.log(), committedBeforeStart + 1),
                machine.id + " was confirmed on an old disk");
    }

    private boolean holdsCommitted(List<Entry> log, int count) {
        return count <= Math.min(log.size(), committed.size())
                && log.subList(0, count).equals(committed.subList(0, count));
    }

    private void require(boolean holds, String complaint) {
        if (!holds) throw new AssertionError(complaint + cluster.describe());
    }
}
