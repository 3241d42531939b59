package io.kestrel.lab.torture;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.machine.Machine;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * An operator gives up frozen voters that hold acknowledged events, and then they wake. It asks the nodes directly, since
 * the recorded clients are bound to the old history.
 */
record AcceptedLoss(Rig rig, HistoryWriter history, Operator operator) {
    private static final Duration LIMIT = Duration.ofMinutes(2);
    private static final int LOST_EVENTS = 12;

    /** @param voters all of them, running and whole, the leader first */
    Strike play(List<Machine> voters) {
        List<Machine> givenUp = voters.subList(0, rig.minority());
        Machine wiped = voters.get(rig.minority());
        List<Machine> stale = voters.subList(rig.minority() + 1, voters.size());
        List<Machine> rest = rig.allBut(givenUp);
        Optional<UUID> old = historyOf(wiped);

        stale.forEach(Machine::stopPolitely);
        boolean sold = true;
        for (int i = 0; i < LOST_EVENTS && sold; i++) sold = commitsSoon(wiped, "GivenUp", "given-up-" + i);
        givenUp.forEach(Machine::freeze);
        wiped.wipe();
        rest.forEach(Machine::start);
        boolean recovered = sold
                && stale.stream().allMatch(voter -> operator.vouch(voter, false))
                && operator.vouch(wiped, true)
                && commitsSoon(wiped, "AfterTheLoss", "after-the-loss");
        require(recovered, "the cluster did not go on after the loss was accepted");
        if (recovered) {
            requireSoon(
                    () -> rest.stream()
                            .allMatch(voter ->
                                    voter.node().isReady() && !historyOf(voter).equals(old)),
                    "the history kept its id");
            wake(givenUp, rest);
        }
        return new Strike(givenUp, "beside wiped " + wiped, sold, () -> {});
    }

    private void wake(List<Machine> givenUp, List<Machine> rest) {
        givenUp.forEach(Machine::expectToStop);
        givenUp.forEach(Machine::thaw);
        requireSoon(
                () -> {
                    for (Machine node : rig.votersAndReplicas()) {
                        require(
                                count(node, "GivenUp").orElse(0L) == 0,
                                "a fresh read on " + node + " gave events that were given up");
                    }
                    return givenUp.stream().noneMatch(voter -> voter.node().isAlive());
                },
                givenUp + " went on after they were given up");
        requireSoon(
                () -> rig.replicas().stream()
                        .noneMatch(replica -> replica.node().isReady()),
                "a read replica of the old history stayed ready");
        for (Machine voter : rest) {
            requireSoon(
                    () -> count(voter, "GivenUp").equals(Optional.of(0L))
                            && count(voter, "AfterTheLoss").equals(Optional.of(1L)),
                    voter + " did not keep to the new history");
        }
    }

    private static boolean commitsSoon(Machine through, String type, String key) {
        String append = "{\"key\":\"%s\",\"events\":[{\"type\":\"%s\"}]}".formatted(key, type);
        return Patience.within(LIMIT, () -> post(through, "/v1/append", append).isPresent());
    }

    /** By a fresh read. Empty if the node gives none. */
    private static Optional<Long> count(Machine node, String type) {
        return post(node, "/v1/count", "{\"query\":{\"items\":[{\"types\":[\"%s\"]}]}}".formatted(type))
                .map(answer -> answer.path("count").asLong());
    }

    private static Optional<JsonNode> post(Machine machine, String path, String json) {
        try {
            NodeHttp.Answer answer = machine.node().http().post(path, json);
            return answer.code() == 200 ? Optional.of(answer.json()) : Optional.empty();
        } catch (IOException down) {
            return Optional.empty();
        }
    }

    private static Optional<UUID> historyOf(Machine machine) {
        return machine.node().status().map(NodeStatus::history);
    }

    private void requireSoon(BooleanSupplier condition, String complaint) {
        require(Patience.within(LIMIT, condition), complaint);
    }

    private void require(boolean held, String complaint) {
        history.observe(Promise.OLD_HISTORY_IS_FENCED, held, held ? "" : complaint + "\n" + rig.describe());
    }
}
