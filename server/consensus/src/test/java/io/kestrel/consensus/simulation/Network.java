package io.kestrel.consensus.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls between processes. Each direction between two machines can be cut by itself. */
final class Network {
    /** The share of messages that are lost, and also of those that come up to a second late. */
    double unreliability;

    /** As a kernel has it. Otherwise a call that a process never answered times out, which is the harder case. */
    boolean failsCallsOnClosing;

    private record Call(NodeProcess caller, Machine target, Runnable fail) {}

    private final Deque<Call> recentCalls = new ArrayDeque<>();
    private final SimulatedCluster cluster;
    private final Set<List<String>> cuts = new HashSet<>();
    private final Set<List<Machine>> blockedCalls = new HashSet<>();

    Network(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void cutOneWay(Machine from, Machine to) {
        cuts.add(List.of(from.id, to.id));
    }

    void cut(Machine one, Machine other) {
        cutOneWay(one, other);
        cutOneWay(other, one);
    }

    /** Calls in the other direction are still answered. */
    void blockCalls(Machine from, Machine to) {
        blockedCalls.add(List.of(from, to));
    }

    void isolate(Machine machine) {
        cluster.others(machine).forEach(other -> cut(machine, other));
    }

    boolean connects(Machine from, Machine to) {
        return !isBlocked(from, to)
                && !cuts.contains(List.of(from.id, to.id))
                && !cuts.contains(List.of(to.id, from.id));
    }

    void mend() {
        cuts.clear();
        blockedCalls.clear();
    }

    /**
     * The answer reaches only the process that asked. It is null if none came in time, or nobody listens there.
     *
     * @param handler runs on the process that is there when the request arrives, and answers when it likes
     */
    <T> void call(
            NodeProcess caller,
            String to,
            BiConsumer<NodeProcess, Consumer<@Nullable T>> handler,
            Consumer<@Nullable T> onAnswer) {
        Machine target = cluster.machine(to);
        boolean[] answered = {false};
        Consumer<@Nullable T> once = answer -> caller.run(() -> {
            if (answered[0]) return;
            answered[0] = true;
            onAnswer.accept(answer);
        });
        Consumer<@Nullable T> reply = answer -> send(target, caller.machine, () -> once.accept(answer));
        var call = new Call(caller, target, () -> once.accept(null));
        recentCalls.add(call);
        cluster.time.after(2 * cluster.electionTimeoutNanos, () -> {
            recentCalls.remove(call);
            call.fail.run();
        });
        send(caller.machine, target, () -> {
            if (isBlocked(caller.machine, target)) {
                if (target.refusesCalls) reply.accept(null);
            } else if (target.process instanceof NodeProcess callee) {
                callee.run(() -> handler.accept(callee, reply));
            } else {
                reply.accept(null);
            }
        });
    }

    /** It draws no random number, so that a seed which once showed a bug keeps its schedule. */
    void probe(NodeProcess caller, Machine target, boolean isEchoed, Consumer<Boolean> onAnswered) {
        Machine from = caller.machine;
        long roundTripNanos = Scheduler.MILLISECOND + from.extraDelayNanos + target.extraDelayNanos;
        boolean passes = !isBlocked(from, target)
                && passesLargePackets(from, target)
                && (!isEchoed || passesLargePackets(target, from))
                && !cuts.contains(List.of(from.id, target.id))
                && !cuts.contains(List.of(target.id, from.id));
        if (passes && target.process instanceof NodeProcess callee)
            callee.run(() -> caller.after(roundTripNanos, () -> onAnswered.accept(true)));
        else
            caller.after(
                    target.refusesCalls ? roundTripNanos : 2 * cluster.electionTimeoutNanos,
                    () -> onAnswered.accept(false));
    }

    private static boolean passesLargePackets(Machine from, Machine to) {
        return !from.dropsLargePackets && !to.getsNoLargePackets;
    }

    private boolean isBlocked(Machine from, Machine to) {
        return to.uncallable || blockedCalls.contains(List.of(from, to));
    }

    void closeConnectionsOf(Machine dead) {
        for (Machine other : cluster.others(dead)) {
            List<Call> broken = recentCalls.stream()
                    .filter(call -> call.target.equals(dead) && call.caller.machine.equals(other))
                    .toList();
            send(dead, other, () -> {
                if (failsCallsOnClosing) broken.forEach(call -> call.fail.run());
                if (other.process instanceof NodeProcess told) told.run(() -> told.core.onDisconnected(dead.id));
            });
        }
    }

    private void send(Machine from, Machine to, Runnable delivery) {
        if (cuts.contains(List.of(from.id, to.id)) || cluster.random.nextDouble() < unreliability) return;
        boolean late = cluster.random.nextDouble() < unreliability;
        long delayNanos = cluster.random.nextLong(1, (late ? 1000 : 1) * Scheduler.MILLISECOND);
        cluster.time.after(delayNanos + from.extraDelayNanos, delivery);
    }
}
