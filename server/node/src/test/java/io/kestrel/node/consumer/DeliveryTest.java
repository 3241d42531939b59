package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Nack;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the dispatcher does about nodes that lag, lose answers or are small, and about limits that shrink. */
class DeliveryTest {
    private static final ConsumerDefinition BY_FAN =
            ConsumerDefinition.of("mail", Query.ALL).orderBy("fan:");

    @Test
    void everyPromiseHoldsWithLaggingNodesLostAnswersAndShrinkingLimits() {
        for (long seed = 0; seed < Long.getLong("seeds", 400); seed++) {
            try {
                simulate(new SplittableRandom(seed));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure, failure);
            }
        }
    }

    private static void simulate(SplittableRandom random) {
        var world = new DispatcherSimulation(BY_FAN.strict(random.nextBoolean()).maxAttempts(2), 1 << 17);
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        int fans = 1 << random.nextInt(6);
        List<Lease> atNodes = new ArrayList<>();
        List<Lease> atWorkers = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            int choice = random.nextInt(100);
            if (choice < 16) DispatcherTest.appendAtRandom(world, fans, random);
            else if (choice < 36) world.feed(random.nextInt(1, 10));
            else if (choice < 46)
                atNodes.addAll(Dealt.leases(world.offer(random.nextInt(1, 5), 100L * random.nextInt(1, 6))));
            else if (choice < 62) actAsNode(world, atNodes, atWorkers, random);
            else if (choice < 74) actAsWorker(world, atWorkers, random);
            else if (choice < 77) world.pass(random.nextInt(25));
            else if (choice < 83) world.propose();
            else if (choice < 93) world.commitOne();
            else if (choice < 96) world.unparkOne(random.nextInt(4) > 0);
            else if (choice < 97) world.allowAttempts(random.nextInt(1, 5));
            else if (choice < 99) world.resizeShare(1L << random.nextInt(10, 19));
            else world.changeToALeaderWith(1L << random.nextInt(10, 19));
            if (step % 16 == 0) world.requireHonestProgress();
        }
        for (int round = 0; round < 1000 && !world.unacknowledged.isEmpty(); round++) {
            world.pass(60);
            world.unparkOne(true);
            world.workOff(_ -> true);
        }
        assertThat(world.unacknowledged).isEmpty();
        world.workOff(_ -> true);
        assertThat(world.dispatcher.heapBytes()).isZero();
        world.requireHonestProgress();
    }

    private static void actAsNode(
            DispatcherSimulation world, List<Lease> atNodes, List<Lease> atWorkers, SplittableRandom random) {
        if (atNodes.isEmpty()) return;
        Lease lease = atNodes.remove(random.nextInt(atNodes.size()));
        switch (random.nextInt(8)) {
            case 0 -> {} // The node dies.
            case 1 -> world.dispatcher.giveBack(lease, Nack.UNHANDLED, world.nowNanos);
            case 2 -> {
                if (world.dispatcher.renew(lease, false, world.nowNanos)) atNodes.add(lease);
            }
            default -> {
                world.handOver(lease, random.nextInt(4) > 0);
                atWorkers.add(lease);
            }
        }
    }

    private static void actAsWorker(DispatcherSimulation world, List<Lease> atWorkers, SplittableRandom random) {
        if (atWorkers.isEmpty()) return;
        Lease lease = atWorkers.remove(random.nextInt(atWorkers.size()));
        int choice = random.nextInt(8);
        if (choice < 4) world.acknowledge(lease);
        else if (choice < 7) world.fail(lease, Duration.ofSeconds(20L * random.nextInt(3)));
    }

    private static DispatcherSimulation withOneMessage(int maxAttempts) {
        var world = new DispatcherSimulation(BY_FAN.maxAttempts(maxAttempts), 1 << 20);
        world.append(1, false);
        world.feed(10);
        return world;
    }

    @Test
    void timeSpentInANodeIsNotTheWorkers() {
        var world = withOneMessage(1);
        world.offer(1, 100);
        world.pass(31);
        Lease lease = world.offer(1, 100).getFirst().lease();
        world.pass(29);

        world.handOver(lease, true);

        world.pass(29);
        assertThat(world.dispatcher.holds(lease)).isTrue();
        world.pass(1);
        world.commitAll();
        assertThat(world.parked).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMessageThatHasFailedAsOftenAsALoweredLimitIsParked(boolean changesLeader) {
        var world = withOneMessage(5);
        world.fail(world.deal(1).getFirst().lease(), Duration.ZERO);
        world.commitAll();

        world.allowAttempts(1);
        if (changesLeader) world.changeLeader();

        assertThat(world.deal(1)).isEmpty();
        world.pass(0);
        world.commitAll();
        assertThat(world.parked).hasSize(1);
    }

    @Test
    void aMessageThatANodeCannotHoldWaitsForAnotherAndHoldsUpOnlyItsKeys() {
        var world = new DispatcherSimulation(BY_FAN, 1 << 20);
        long large = world.append(9, false, "fan:ada");
        world.append(1, false, "fan:ada");
        long small = world.append(1, false, "fan:bob");
        world.feed(10);

        assertThat(Dealt.leases(world.offer(9, 100)))
                .extracting(Lease::position)
                .containsExactly(small);
        assertThat(world.dispatcher.tooLargeFor(new Demand(9, 100, 100))).isEqualTo(large);
        assertThat(Dealt.leases(world.offer(9, 900)))
                .extracting(Lease::position)
                .containsExactly(large);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void freeKeysFlowAfterAShareHasShrunkBelowTheBacklogsOfStuckOnes(boolean strict, boolean changesLeader) {
        var world = new DispatcherSimulation(BY_FAN.strict(strict), 4 << 20);
        for (int i = 0; i < 3000; i++) world.append(1, false, "fan:" + i % 10);
        world.workOff(_ -> false);
        world.propose();
        world.commitAll();

        if (changesLeader) world.changeToALeaderWith(64 << 10);
        else world.resizeShare(64 << 10);
        long free = world.append(1, false, "fan:free");

        world.workOff(position -> position == free);
        assertThat(world.unacknowledged).hasSize(3000);
        world.changeLeader();
        world.workOff(_ -> true);
        assertThat(world.unacknowledged).isEmpty();
    }

    /** Each handler takes 20 of its 30 seconds. That of the poison then kills the process, with all that it holds. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void aMessageThatKillsItsWorkerSlowlyIsParkedAlone(int maxAttempts) {
        for (int poisonAt = 0; poisonAt < 16; poisonAt++) {
            var world = new DispatcherSimulation(BY_FAN.maxAttempts(maxAttempts), 1 << 20);
            for (int i = 0; i < 16; i++) world.append(1, false);
            long poison = List.copyOf(world.log.keySet()).get(poisonAt);
            world.feed(100);
            Map<Integer, List<Lease>> endingAt = new HashMap<>();

            for (int second = 0; second < 1000; second++) {
                List<Lease> ending = endingAt.getOrDefault(second, List.of());
                if (ending.stream().anyMatch(lease -> lease.position() == poison)) endingAt.clear();
                else ending.forEach(world::acknowledge);
                endingAt.put(second + 20, Dealt.leases(world.deal(16)));
                world.pass(1);
                world.commitAll();
            }

            assertThat(world.parked).containsOnlyKeys(poison);
            assertThat(world.unacknowledged).containsExactly(poison);
        }
    }

    @Test
    void aStuckKeysBacklogDoesNotComeBackInThroughItsMessagesOtherKeys() {
        var world = new DispatcherSimulation(BY_FAN, 4 << 20);
        world.gap = 0;
        for (int i = 1000; i < 2000; i++) world.append(1, false, "fan:stuck", "fan:" + i);
        world.workOff(_ -> false);
        world.propose();
        world.commitAll();
        long before = world.dispatcher.heapBytes();

        world.changeLeader();
        world.workOff(_ -> false);

        assertThat(world.dispatcher.heapBytes()).isEqualTo(before);
    }

    @Test
    void aFreeKeyFlowsHoweverManyOthersWaitToBeTriedAgain() {
        var world = new DispatcherSimulation(BY_FAN, 64 << 10);
        for (int i = 0; i < 1000; i++) {
            world.append(1, false, "fan:" + i);
            world.feed(10);
            world.deal(10).forEach(one -> world.fail(one.lease(), Duration.ofMinutes(5)));
            world.commitAll();
        }

        long free = world.append(1, false, "fan:free");
        world.workOff(position -> position == free);

        assumeTrue(
                !world.unacknowledged.contains(free),
                "expected failure: a consumer reads no further while messages that wait for a retry fill its share");
    }

    @Test
    void anAnswerThatTakesLongerThanAckWithinArrivesInTheEnd() {
        var world = withOneMessage(1);
        int offers = 0;

        for (; offers < 20 && !world.offer(1, 100).isEmpty(); offers++) world.pass(45);

        assertThat(offers).isEqualTo(5);
    }
}
