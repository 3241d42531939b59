package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Spare;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.model.Member;
import java.util.List;

/** What a node does that was started as a spare: it follows the committed log, offers itself, and joins when it is invited. */
record StandInSpare(Machine machine, SimulatedCluster cluster) {
    static final long TURN_NANOS = 50 * Scheduler.MILLISECOND;

    void turn() {
        cluster.time.after(TURN_NANOS, this::turn);
        if (machine.runsAsReplica) {
            boolean isReady = follow();
            offer(isReady ? Spare.State.READY : Spare.State.CATCHING_UP);
        } else if (machine.process instanceof NodeProcess own && !own.hasVoted(machine.id)) {
            offer(Spare.State.JOINING);
            leaveIfUnneeded(own);
        }
    }

    /** The answers take a while, in which a leader may add it after all. Its log stays, with whatever never committed. */
    private void leaveIfUnneeded(NodeProcess own) {
        List<NodeProcess> answering = reachable().stream()
                .filter(other -> own.raft.voters().contains(other.machine.id) && !other.core.isRemoved())
                .filter(other -> cluster.random.nextInt(10) > 0 || cluster.network.unreliability == 0)
                .toList();
        if (answering.isEmpty() || !answering.stream().allMatch(other -> other.core.hasNoUseFor(machine.id))) return;
        cluster.time.after(cluster.random.nextLong(TURN_NANOS), () -> {
            if (!own.equals(machine.process) || !own.core.isOutsider()) return;
            cluster.note(machine.id + " is a read replica again");
            machine.kill();
            machine.seal = null;
            machine.disk = Disk.ofASpare(machine.disk.log());
            machine.start();
        });
    }

    /** Returns whether it has a parent. */
    private boolean follow() {
        List<NodeProcess> parents = reachable().stream()
                .filter(other -> other.machine.isConfirmed() && other.core.knownLeader() != null)
                .toList();
        if (parents.isEmpty() || machine.diskStalled) return false;
        StandInLog log = parents.get(cluster.random.nextInt(parents.size())).raft.log;
        if (log.durableIndex() > machine.disk.log().size())
            machine.disk = Disk.ofASpare(log.entries().subList(0, (int) log.durableIndex()));
        return !machine.cannotServe;
    }

    private void offer(Spare.State state) {
        var self = new Spare(new Member(machine.id, machine.id, "", "", false, machine.zone), state);
        for (NodeProcess other : reachable()) {
            if (!other.onCalledBy(self) || !machine.runsAsReplica) continue;
            Voters voters = other.raft.voters();
            if (voters.contains(machine.id) || isBackedBy(voters)) join();
        }
    }

    private boolean isBackedBy(Voters voters) {
        List<String> holders = reachable().stream()
                .filter(other -> other.raft.log.holds(Entry.endOf(machine.disk.log())))
                .map(other -> other.machine.id)
                .toList();
        return StandInRaft.isMajority(voters, holders::contains);
    }

    private void join() {
        cluster.note(machine.id + " joins with " + machine.disk.log().size() + " entries");
        // The vote makes it differ from an empty folder, on which it would start as a spare again.
        Disk marked = Disk.EMPTY.withLog(machine.disk.log()).withVote(0, "nobody");
        machine.disk = cluster.has(Bug.SPARES_JOIN_AS_WHOLE) ? marked.whole() : marked;
        machine.start();
    }

    private List<NodeProcess> reachable() {
        return cluster.others(machine).stream()
                .filter(other -> other.process != null && cluster.network.connects(machine, other))
                .map(Machine::running)
                .toList();
    }
}
