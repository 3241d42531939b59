package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A strict consumer whose parked messages hold more keys than it has memory for. */
class StuckKeysTest {
    private static final ConsumerDefinition STRICT = ConsumerDefinition.of("mail", Query.ALL)
            .orderBy("fan:")
            .strict(true)
            .maxAttempts(1);

    @Test
    void aFreeKeyFlowsHoweverManyOthersAreStuck() {
        var world = new DispatcherSimulation(STRICT, 64 << 10);
        park(world, 1000);

        requireOnlyAFreeKeyToFlow(world);

        world.changeLeader();
        requireOnlyAFreeKeyToFlow(world);
        replayAll(world);
    }

    @Test
    void aSmallerLeaderEvictsThemAsItRestores() {
        var world = new DispatcherSimulation(STRICT, 4 << 20);
        park(world, 1000);
        for (int i = 0; i < 1000; i++) world.append(1, false, "fan:" + i);
        world.workOff(_ -> false);
        world.propose();
        world.commitAll();

        world.changeToALeaderWith(64 << 10);

        requireOnlyAFreeKeyToFlow(world);
        replayAll(world);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25, 100, 250})
    void theOtherKeysOfOneStuckKeysBacklogTakeNoMemory(int otherKeys) {
        var world = new DispatcherSimulation(STRICT, 64 << 10);
        park(world, 1);
        for (int from = 1; from < 1000; from += otherKeys)
            world.append(
                    1,
                    false,
                    IntStream.concat(IntStream.of(0), IntStream.range(from, from + otherKeys))
                            .mapToObj(fan -> "fan:" + fan)
                            .toArray(String[]::new));

        requireOnlyAFreeKeyToFlow(world);
        replayAll(world);
    }

    @Test
    void theyMakeRoomForTheKeysOfAWideMessage() {
        var world = new DispatcherSimulation(STRICT, 64 << 10);
        park(world, 85);
        world.append(
                1,
                false,
                IntStream.range(1000, 1150).mapToObj(fan -> "fan:" + fan).toArray(String[]::new));
        failAll(world);

        requireOnlyAFreeKeyToFlow(world);
        replayAll(world);
    }

    private static void park(DispatcherSimulation world, int fans) {
        for (int i = 0; i < fans; i++) world.append(1, false, "fan:" + i);
        failAll(world);
    }

    private static void failAll(DispatcherSimulation world) {
        for (int round = 0; round < 1000; round++) {
            world.feed(100);
            world.deal(100).forEach(one -> world.fail(one.lease(), Duration.ZERO));
            world.commitAll();
        }
    }

    private static void requireOnlyAFreeKeyToFlow(DispatcherSimulation world) {
        world.append(1, false, "fan:0");
        List<Long> stuck = List.copyOf(world.unacknowledged);
        for (int i = 0; i < 2 * Dispatcher.LONGEST_LINE; i++) world.append(1, false, "fan:free");

        world.workOff(_ -> true);

        assertThat(List.copyOf(world.unacknowledged)).isEqualTo(stuck);
        world.requireHonestProgress();
    }

    private static void replayAll(DispatcherSimulation world) {
        for (int round = 0; round < 10_000 && !world.parked.isEmpty(); round++) {
            world.unparkOne(true);
            world.workOff(_ -> true);
        }
        assertThat(world.unacknowledged).isEmpty();
        assertThat(world.dispatcher.heapBytes()).isZero();
        assertThat(world.progress().settledThrough()).isGreaterThanOrEqualTo(world.log.lastKey());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void allThatWaitsForNoParkedMessageGoesOutInOrderUnderRandomWorkersOperatorsAndLeaders(boolean hasWideMessages) {
        for (long seed = 0; seed < Long.getLong("seeds", 200); seed++) {
            try {
                simulate(new SplittableRandom(seed), hasWideMessages);
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed, failure);
            }
        }
    }

    private static void simulate(SplittableRandom random, boolean hasWideMessages) {
        // A message whose keys do not fit the share would stop the frontier.
        int least = hasWideMessages ? 14 : 10;
        var world = new DispatcherSimulation(STRICT.maxAttempts(random.nextInt(1, 3)), 1L << random.nextInt(least, 16));
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        int fans = 1 << random.nextInt(4, 11);
        List<Lease> out = new ArrayList<>();
        for (int step = 1; step <= 4000; step++) {
            int choice = random.nextInt(200);
            if (choice < 30) append(world, fans, hasWideMessages && choice < 4 ? 60 : 4, random);
            else if (choice < 80) world.feed(random.nextInt(1, 20));
            else if (choice < 100) out.addAll(Dealt.leases(world.deal(random.nextInt(1, 9))));
            else if (choice < 140) endOne(world, out, random);
            else if (choice < 160) world.propose();
            else if (choice < 194) world.commitOne();
            else if (choice < 198) unparkAny(world, random);
            else if (choice < 199) world.resizeShare(1L << random.nextInt(least, 16));
            else world.changeToALeaderWith(1L << random.nextInt(least, 17));
            if (step % 16 == 0) world.requireHonestProgress();
            if (step % 1000 != 0) continue;
            out.forEach(world::acknowledge);
            out.clear();
            world.workOff(_ -> true);
            requireAllThatIsLeftToWaitForAParkedMessage(world);
        }
        replayAll(world);
    }

    private static void append(DispatcherSimulation world, int fans, int tooManyKeys, SplittableRandom random) {
        world.gap = random.nextInt(2);
        world.append(
                random.nextInt(1, 3),
                false,
                random.ints(random.nextInt(1, tooManyKeys), 0, fans)
                        .distinct()
                        .mapToObj(fan -> "fan:" + fan)
                        .toArray(String[]::new));
    }

    private static void endOne(DispatcherSimulation world, List<Lease> out, SplittableRandom random) {
        if (out.isEmpty()) return;
        Lease lease = out.remove(random.nextInt(out.size()));
        if (random.nextBoolean()) world.acknowledge(lease);
        else world.fail(lease, Duration.ZERO);
    }

    private static void unparkAny(DispatcherSimulation world, SplittableRandom random) {
        world.commitAll();
        if (world.parked.isEmpty()) return;
        List<Long> parked = List.copyOf(world.parked.keySet());
        world.unpark(parked.get(random.nextInt(parked.size())), random.nextBoolean());
    }

    private static void requireAllThatIsLeftToWaitForAParkedMessage(DispatcherSimulation world) {
        Set<String> stuck = new HashSet<>();
        for (long position : world.unacknowledged) {
            List<String> keys = Objects.requireNonNull(world.log.get(position)).orderKeys();
            assertThat(world.parked.containsKey(position) || keys.stream().anyMatch(stuck::contains))
                    .as("%d is stuck", position)
                    .isTrue();
            stuck.addAll(keys);
        }
    }
}
