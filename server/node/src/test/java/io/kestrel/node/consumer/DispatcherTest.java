package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DispatcherTest {
    private static final ConsumerDefinition BY_FAN =
            ConsumerDefinition.of("mail", Query.ALL).orderBy("fan:").maxAttempts(2);

    @Test
    void everyPromiseHoldsUnderRandomWorkersAndLeaders() {
        simulateEachSeed(false);
    }

    @Test
    void everyPromiseHoldsWithLongKeysAndLeadersOfAnySize() {
        simulateEachSeed(true);
    }

    private static void simulateEachSeed(boolean variesSizes) {
        for (long seed = 0; seed < 400; seed++) {
            try {
                simulate(new SplittableRandom(seed), variesSizes);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        }
    }

    private static void simulate(SplittableRandom random, boolean variesSizes) {
        var world = new DispatcherSimulation(
                BY_FAN.strict(random.nextBoolean()).maxAttempts(random.nextInt(1, 5)), 1L << random.nextInt(10, 18));
        if (variesSizes) world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        int fans = 1 << random.nextInt(6);
        List<Lease> receipts = new ArrayList<>(List.of(new Lease(1, 0)));
        for (int step = 0; step < 1500; step++) {
            Lease receipt =
                    receipts.get(Math.max(0, receipts.size() - 1 - random.nextInt(random.nextBoolean() ? 4 : 40)));
            int choice = random.nextInt(100);
            if (variesSizes && choice < 3) appendWithLongKeys(world, fans, random);
            else if (variesSizes && choice == 98) world.growShareTo(1L << random.nextInt(10, 18));
            else if (variesSizes && choice == 99) world.changeToALeaderWith(1L << random.nextInt(8, 19));
            else if (choice < 20) appendAtRandom(world, fans, random);
            else if (choice < 35) world.feed(random.nextInt(1, 10));
            else if (choice < 48) world.deal(random.nextInt(1, 5)).forEach(one -> receipts.add(one.lease()));
            else if (choice < 72) world.acknowledge(receipt);
            else if (choice < 77) world.fail(receipt, Duration.ofSeconds(random.nextInt(3)));
            else if (choice < 80) world.pass(random.nextInt(20));
            else if (choice < 87) world.propose();
            else if (choice < 96) world.commitOne();
            else if (choice < 99) world.unparkOne(random.nextInt(4) > 0);
            else world.changeLeader();
            if (step % 16 == 0) world.requireHonestProgress();
        }

        world.pass(60);
        do {
            world.unparkOne(true);
            int before = world.unacknowledged.size();
            world.workOff(_ -> true);
            if (world.unacknowledged.size() == before && !world.dispatcher.hasRoomToReplay()) break;
        } while (!world.parked.isEmpty());
        assertThat(world.unacknowledged).isEmpty();
        assertThat(world.dispatcher.heapBytes()).isZero();
        assertThat(world.progress().settledThrough()).isGreaterThanOrEqualTo(world.log.lastKey());
        world.requireHonestProgress();
    }

    private static void appendWithLongKeys(DispatcherSimulation world, int fans, SplittableRandom random) {
        Stream<String> longKeys =
                random.ints(random.nextInt(30), 0, 60).distinct().mapToObj(key -> "fan:" + key + "x".repeat(1000));
        world.append(
                1,
                false,
                Stream.concat(Stream.of("fan:" + random.nextInt(fans)), longKeys)
                        .toArray(String[]::new));
    }

    @Test
    void aMessageWhoseKeysDoNotFitWaitsOnlyForItsOwnKeysAndGetsThemOnceThereIsRoom() {
        var world = new DispatcherSimulation(BY_FAN, 16 << 10);
        long stuck = world.append(1, false, "fan:stuck");
        long before = world.append(1, false, "fan:0");
        long wide = world.append(
                1, false, IntStream.range(0, 1000).mapToObj(fan -> "fan:" + fan).toArray(String[]::new));
        long behind = world.append(1, false, "fan:999");
        long free = world.append(1, false, "fan:free");
        List<Long> dealt = new ArrayList<>();

        world.workOff(position -> dealt.add(position) && position == before);
        assertThat(dealt).containsExactly(stuck, before, wide);

        world.growShareTo(1 << 20);
        world.workOff(position -> position == free);
        assertThat(world.unacknowledged).containsExactly(stuck, wide, behind);
    }

    static void appendAtRandom(DispatcherSimulation world, int fans, SplittableRandom random) {
        if (random.nextInt(200) == 0) world.append(3, true);
        else
            world.append(
                    random.nextInt(1, 4),
                    false,
                    random.ints(random.nextInt(4), 0, fans)
                            .distinct()
                            .mapToObj(fan -> "fan:" + fan)
                            .toArray(String[]::new));
    }

    @Test
    void aStuckKeyHoldsUpNoOtherAndTakesNoMemoryForItsBacklog() {
        var world = new DispatcherSimulation(BY_FAN, 256 << 10);
        long stuck = world.append(1, false, "fan:stuck");
        for (int i = 0; i < 20_000; i++) {
            world.append(1, false, "fan:stuck");
            world.append(1, false, "fan:" + i);
        }

        world.workOff(position -> position != stuck);
        assertThat(world.unacknowledged).hasSize(20_001);
        assertThat(world.progress().unsettledEvents()).isEqualTo(20_001);

        world.changeLeader();
        world.workOff(_ -> true);
        assertThat(world.unacknowledged).isEmpty();
    }

    @Test
    void aReceiptOutlastsItsTimeUntilAnotherWorkerHasTheMessage() {
        var world = new DispatcherSimulation(BY_FAN, 1 << 20);
        world.append(1, false);
        world.append(1, false);
        world.feed(10);
        List<Dealt> first = world.deal(2);
        world.pass(31);

        Dealt again = world.deal(1).getFirst();

        assertThat(again.attempt()).isEqualTo(2);
        assertThat(world.acknowledge(first.get(0).lease())).isFalse();
        assertThat(world.acknowledge(first.get(1).lease())).isTrue();
        assertThat(world.acknowledge(again.lease())).isTrue();
        assertThat(world.acknowledge(again.lease())).isFalse();
    }

    /** A worker takes all that it can get, and handles it within a second. It dies if the poison is among that. */
    @ParameterizedTest
    @CsvSource({"2, false", "5, false", "5, true"})
    void aMessageThatKillsItsWorkersIsParkedAlone(int maxAttempts, boolean changesLeader) {
        for (int poisonAt = 0; poisonAt < 16; poisonAt++) {
            var world = new DispatcherSimulation(BY_FAN.maxAttempts(maxAttempts), 1 << 20);
            for (int i = 0; i < 16; i++) world.append(1, false);
            long poison = List.copyOf(world.log.keySet()).get(poisonAt);

            for (int second = 0; second < 300; second++) {
                if (changesLeader && second == 60) world.changeLeader();
                world.append(1, false);
                world.feed(100);
                List<Lease> held = new ArrayList<>();
                for (var some = world.deal(16); !some.isEmpty(); some = world.deal(16))
                    some.forEach(one -> held.add(one.lease()));
                if (held.stream().noneMatch(lease -> lease.position() == poison)) held.forEach(world::acknowledge);
                world.pass(1);
                world.commitAll();
            }

            assertThat(world.parked).containsOnlyKeys(poison);
            assertThat(world.unacknowledged).containsExactly(poison);
        }
    }

    @Test
    void thousandsThatTimedOutInAnOutageGoOutInFewAnswers() {
        var world = new DispatcherSimulation(BY_FAN.maxAttempts(5), 2 << 20);
        for (int i = 0; i < 4000; i++) world.append(1, false);
        world.feed(4000);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(world.deal(4000)).hasSize(4000);
            for (int second = 0; second < 60; second++) world.pass(1);
        }

        for (int answer = 0; answer < 150; answer++) world.deal(4000).forEach(one -> world.acknowledge(one.lease()));

        world.commitAll();
        assertThat(world.unacknowledged).isEmpty();
    }

    @Test
    void manyMessagesThatAlwaysTimeOutAreSoonParkedAndHoldUpNoOther() {
        var world = new DispatcherSimulation(BY_FAN.maxAttempts(5), 1 << 20);
        for (int i = 0; i < 50; i++) world.append(1, false);

        for (int second = 0; second < 450; second++) {
            long healthy = world.append(1, false);
            world.workOff(position -> position == healthy);
            assertThat(world.unacknowledged).doesNotContain(healthy);
            world.pass(1);
        }

        assertThat(world.parked).hasSize(50);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void parkingLetsLaterOnesGoUnlessItIsStrict(boolean strict) {
        var world = new DispatcherSimulation(BY_FAN.strict(strict), 1 << 20);
        long poison = world.append(1, false, "fan:ada");
        world.append(1, false, "fan:ada");
        world.feed(10);
        world.fail(world.deal(9).getFirst().lease(), Duration.ZERO);
        world.commitAll();
        world.changeLeader();
        world.fail(world.deal(9).getFirst().lease(), Duration.ZERO);
        assertThat(world.deal(9)).isEmpty();

        world.commitAll();

        assertThat(world.parked).containsOnlyKeys(poison);
        assertThat(world.deal(9)).hasSize(strict ? 0 : 1);
    }
}
