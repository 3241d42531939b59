package io.kestrel.lab.torture;

import io.kestrel.client.NodeHandle;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the orders that an operator would, and repeats them until the cluster shows that they were carried out. */
record Operator(Workload workload, Dice dice) {
    private static final Duration ORDER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration TIME_TO_CHANGE = Duration.ofMinutes(2);

    boolean transferLeadership(Machine through, @Nullable Machine to) {
        try {
            workload.handle(through.id()).admin(Duration.ofSeconds(5)).transferLeadership(to == null ? null : to.id());
            return true;
        } catch (RuntimeException refused) {
            return false;
        }
    }

    /** The hash at a fresh head. Empty if the node does not say. */
    Optional<String> hashOfTheLog(Machine through) {
        byte[] start =
                ChainHead.EMPTY.writeTo(ByteBuffer.allocate(ChainHead.BYTES)).array();
        try {
            return through.node()
                    .status()
                    .map(NodeStatus::history)
                    .map(history -> workload.handle(through.id())
                            .admin(Duration.ofSeconds(5))
                            .batchesAfter(history, start, true)
                            .headHash());
        } catch (UnavailableException _) {
            return Optional.empty();
        }
    }

    boolean found(Machine through) {
        try {
            workload.handle(through.id()).admin(Duration.ofSeconds(5)).found();
            return true;
        } catch (RuntimeException refused) {
            return false;
        }
    }

    /** Returns whether the node took the order in the end. */
    boolean vouch(Machine machine, boolean acceptLoss) {
        return Patience.within(TIME_TO_CHANGE, () -> {
            try {
                return machine.node()
                                .http()
                                .post("/v1/admin/vouch", "{\"acceptLoss\":" + acceptLoss + "}")
                                .code()
                        == 200;
            } catch (IOException notListeningYet) {
                return false;
            }
        });
    }

    /** The word is true: a machine that has been discarded never runs again. */
    void declareFormerDisksGone(Machine through) {
        for (String former : SpareEpisode.undeclaredDisks(through)) {
            try {
                workload.handle(through.id()).admin(ORDER_TIMEOUT).declareEmptied(former);
            } catch (RuntimeException refused) {
                // The status goes on naming it, and the caller asks again.
            }
        }
    }

    /** Returns what stood in the way, if the change could not be made. */
    Optional<String> replace(Machine leaving, Machine joining, List<Machine> staying) {
        Supplier<Optional<String>> add = () -> order(
                staying,
                joining,
                true,
                node -> node.admin(ORDER_TIMEOUT)
                        .addVoter(joining.id(), joining.node().spec().advertisedPeer()));
        Supplier<Optional<String>> remove = () ->
                order(staying, leaving, false, node -> node.admin(ORDER_TIMEOUT).removeVoter(leaving.id()));
        if (dice.percent(60))
            return order(
                            staying,
                            joining,
                            true,
                            node -> node.admin(ORDER_TIMEOUT)
                                    .replaceVoter(
                                            leaving.id(),
                                            joining.id(),
                                            joining.node().spec().advertisedPeer()))
                    .or(() -> order(staying, leaving, false, _ -> {}));
        // In two steps, through four voters.
        return staying.size() < 4 ? add.get().or(remove) : remove.get().or(add);
    }

    private Optional<String> order(List<Machine> staying, Machine subject, boolean toVote, Consumer<NodeHandle> order) {
        var obstacle = new AtomicReference<>("it was accepted, but the members do not show it");
        boolean done = Patience.within(TIME_TO_CHANGE, () -> {
            try {
                order.accept(workload.handle(dice.oneOf(staying).id()));
            } catch (RuntimeException refused) {
                obstacle.set(refused.toString());
            }
            return Patience.within(
                    Duration.ofSeconds(1), () -> staying.stream().allMatch(witness -> shows(witness, subject, toVote)));
        });
        return done
                ? Optional.empty()
                : Optional.of((toVote ? "adding " : "removing ") + subject + " failed: " + obstacle);
    }

    private static boolean shows(Machine witness, Machine subject, boolean toVote) {
        return witness.node()
                .status()
                .filter(NodeStatus::ready)
                .filter(status -> toVote
                        == status.members().stream()
                                .anyMatch(
                                        member -> member.voter() && member.id().equals(subject.id())))
                .isPresent();
    }
}
