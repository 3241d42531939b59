package io.kestrel.node.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.model.ConsumerDefinition;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The dispatcher with named workers, a second at a time. */
class RunningHandlersTest {
    private static final ConsumerDefinition BY_FAN =
            ConsumerDefinition.of("mail", Query.ALL).orderBy("fan:");

    private record Job(Lease lease, int endsAt) {}

    private record Worker(DispatcherSimulation world, long name, List<Job> jobs, AtomicLong echo) {
        Worker(DispatcherSimulation world, long name) {
            this(world, name, new ArrayList<>(), new AtomicLong());
        }

        void receive(int concurrency, int endsAt) {
            for (Lease lease : Dealt.leases(world.offer(concurrency - jobs.size(), Long.MAX_VALUE, name))) {
                world.handOver(lease, false);
                jobs.add(new Job(lease, endsAt));
            }
            echo.set(world.dispatcher
                    .confirm(name, echo.get(), jobs.stream().map(Job::lease).toList(), world.nowNanos)
                    .serial());
            world.commitAll();
        }

        List<Lease> ending(int second) {
            List<Job> ending = jobs.stream().filter(job -> job.endsAt == second).toList();
            jobs.removeAll(ending);
            return ending.stream().map(Job::lease).toList();
        }
    }

    @Test
    void noTwoMessagesOfAKeyRunAtOnceWhateverTheHandlersTakeAndWhoeverLeads() {
        for (long seed = 0; seed < 200; seed++) {
            try {
                simulate(new SplittableRandom(seed));
            } catch (AssertionError | RuntimeException failure) {
                throw new AssertionError("seed " + seed + ": " + failure, failure);
            }
        }
    }

    private static void simulate(SplittableRandom random) {
        var world = new DispatcherSimulation(
                BY_FAN.strict(random.nextBoolean()).maxAttempts(random.nextInt(1, 4)), 1 << 17);
        world.slackBytes = 2 * MemoryShare.SLACK_BYTES;
        int fans = 1 << random.nextInt(5);
        List<Worker> workers = List.of(new Worker(world, 1), new Worker(world, 2), new Worker(world, 3));
        for (int second = 0; second < 400 || (second < 4000 && !world.unacknowledged.isEmpty()); second++) {
            boolean isRough = second < 400;
            if (isRough && random.nextInt(3) == 0) DispatcherTest.appendAtRandom(world, fans, random);
            if (isRough && random.nextInt(30) == 0) world.changeToALeaderWith(1L << random.nextInt(12, 19));
            if (!isRough || random.nextInt(10) == 0) world.unparkOne(true);
            for (Worker worker : workers) {
                world.feed(100);
                for (Lease lease : worker.ending(second)) {
                    if (isRough && random.nextInt(5) == 0) world.fail(lease, Duration.ZERO);
                    else world.acknowledge(lease);
                }
                for (Job job : worker.jobs) {
                    if (random.nextInt(40) == 0) world.acknowledgeByAppend(job.lease);
                }
                worker.receive(4, second + (isRough && random.nextInt(4) == 0 ? random.nextInt(1, 100) : 1));
                requireNoOverlap(world, workers);
            }
            world.pass(1);
        }
        assertThat(world.unacknowledged).isEmpty();
    }

    private static void requireNoOverlap(DispatcherSimulation world, List<Worker> workers) {
        List<MessageOutline> running = workers.stream()
                .flatMap(worker -> worker.jobs.stream())
                .map(job -> job.lease.position())
                .distinct()
                .map(position -> Objects.requireNonNull(world.log.get(position)))
                .toList();
        for (MessageOutline one : running) {
            for (MessageOutline other : running) {
                if (one.first() != other.first()
                        && (one.goesAlone()
                                ? !other.orderKeys().isEmpty()
                                : !Collections.disjoint(one.orderKeys(), other.orderKeys())))
                    throw new AssertionError(one.first() + " runs beside " + other.first());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5})
    void messagesThatCrashTheirWorkerSlowlyAreParkedAndNoOthers(int maxAttempts) {
        for (long seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            var world = new DispatcherSimulation(BY_FAN.maxAttempts(maxAttempts), 1 << 20);
            List<Long> poison = new ArrayList<>();
            var worker = new Worker(world, 1);
            for (int second = 0; second < 5000; second++) {
                if (second < 200 && second % 5 == 0) {
                    long position = world.append(1, false);
                    if (second % 40 == 10) poison.add(position);
                }
                world.feed(100);
                List<Lease> ending = worker.ending(second);
                if (ending.stream().anyMatch(lease -> poison.contains(lease.position())))
                    worker = new Worker(world, worker.name + 1);
                else ending.forEach(world::acknowledge);
                worker.receive(16, second + random.nextInt(1, 25));
                world.pass(1);
            }

            assertThat(world.parked).as("seed %d", seed).containsOnlyKeys(poison);
            assertThat(world.unacknowledged).containsExactlyElementsOf(poison);
        }
    }

    @Test
    void aWorkerThatDiesWithItsLeaderIsAwaitedFifteenSecondsAndOnlyOnce() {
        var world = new DispatcherSimulation(BY_FAN, 1 << 20);
        world.append(1, false, "fan:ada");
        world.feed(10);
        new Worker(world, 1).receive(1, 0);

        world.changeLeader();
        for (int second = 0; second < 15; second++) {
            assertThat(world.deal(1)).isEmpty();
            world.pass(1);
        }
        assertThat(world.deal(1)).hasSize(1);
        world.commitAll();
        world.changeLeader();
        assertThat(world.deal(1)).hasSize(1);
    }

    @Test
    void aHandlerThatHasAppendedWithItsReceiptKeepsItsKeyUntilItEndsAndNoLonger() {
        var world = new DispatcherSimulation(BY_FAN, 1 << 20);
        world.append(1, false, "fan:ada");
        world.append(1, false, "fan:ada");
        long free = world.append(1, false, "fan:bob");
        world.feed(10);
        var worker = new Worker(world, 1);
        worker.receive(1, 0);

        world.acknowledgeByAppend(worker.jobs.getFirst().lease);
        world.commitAll();

        assertThat(Dealt.leases(world.deal(9))).map(Lease::position).containsExactly(free);
        world.acknowledge(worker.jobs.getFirst().lease);
        world.pass(0);
        assertThat(world.deal(9)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSilentWorkerLosesItsKeyAndHasItBackOnceItIsHeard(boolean changesLeader) {
        var world = withTwoMessagesOfAKey(BY_FAN);
        var worker = new Worker(world, 1);
        worker.receive(1, 0);
        if (changesLeader) world.changeLeader();
        for (int second = 0; second < 31; second++) world.pass(1);
        assertThat(dealsTheLast(world)).isTrue();

        worker.receive(1, 0);
        world.append(1, false, "fan:ada");

        assertThat(dealsTheLast(world)).isFalse();
        worker.ending(0);
        worker.receive(0, 0);
        assertThat(dealsTheLast(world)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noWorkerIsSilentWhileANodeRefusesConfirmations(boolean changesLeader) {
        var world = withTwoMessagesOfAKey(BY_FAN);
        new Worker(world, 1).receive(1, 0);
        if (changesLeader) world.changeLeader();

        for (int second = 0; second <= 64; second++) {
            if (second % 10 == 0 && second <= 50) world.dispatcher.excuseSilence();
            assertThat(dealsTheLast(world)).as("after %d s", second).isFalse();
            world.pass(1);
        }

        assertThat(dealsTheLast(world)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandlerKeepsItsKeyOnceItsMessageIsParkedOrDiscarded(boolean isStrict) {
        var world = withTwoMessagesOfAKey(BY_FAN.maxAttempts(1).strict(isStrict));
        var worker = new Worker(world, 1);
        for (int second = 0; second < 40 && world.parked.isEmpty(); second++) {
            worker.receive(1, 0);
            world.pass(1);
            world.commitAll();
        }

        assertThat(world.parked).hasSize(1);
        assertThat(dealsTheLast(world)).isFalse();
        world.unparkOne(false);
        assertThat(dealsTheLast(world)).isFalse();

        world.acknowledge(worker.jobs.getFirst().lease);
        assertThat(dealsTheLast(world)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListThatWasDelayedFreesNoKeyButANewOneDoes(boolean changesLeader) {
        var world = withTwoMessagesOfAKey(BY_FAN);
        var worker = new Worker(world, 1);
        worker.receive(0, 0);
        long earlierEcho = worker.echo.get();
        worker.receive(1, 0);
        world.acknowledgeByAppend(worker.jobs.getFirst().lease);
        world.commitAll();
        if (changesLeader) world.changeLeader();

        world.dispatcher.confirm(worker.name, earlierEcho, List.of(), world.nowNanos);
        assertThat(dealsTheLast(world)).isFalse();
        for (int second = 0; second < 2; second++) worker.receive(1, 0);
        assertThat(dealsTheLast(world)).isFalse();

        worker.ending(0);
        worker.receive(0, 0);
        assertThat(dealsTheLast(world)).isTrue();
    }

    @Test
    void anAttemptIsAMessageThatWasHandedOn() {
        var world = withTwoMessagesOfAKey(BY_FAN);
        world.offer(1, Long.MAX_VALUE);
        world.pass(32);
        assertThat(world.deal(1)).map(Dealt::attempt).containsExactly(1);

        world.pass(31);

        assertThat(world.deal(1)).map(Dealt::attempt).containsExactly(2);
    }

    private static DispatcherSimulation withTwoMessagesOfAKey(ConsumerDefinition consumer) {
        var world = new DispatcherSimulation(consumer, 1 << 20);
        world.append(1, false, "fan:ada");
        world.append(1, false, "fan:ada");
        world.feed(10);
        return world;
    }

    private static boolean dealsTheLast(DispatcherSimulation world) {
        world.workOff(_ -> true);
        return !world.unacknowledged.contains(world.log.lastKey());
    }

    @Test
    void otherMessagesHaveATurnBetweenLoneAttempts() {
        var world = new DispatcherSimulation(BY_FAN.maxAttempts(1), 1 << 20);
        for (int i = 0; i < 16; i++) world.append(1, false);
        world.feed(100);
        new Worker(world, 1).receive(16, 0);
        var restarted = new Worker(world, 2);
        long sale = 0;

        for (int second = 0; second < 200; second++) {
            if (second == 33) sale = world.append(1, false);
            if (second == 45)
                assertThat(world.unacknowledged).hasSizeGreaterThan(10).doesNotContain(sale);
            world.feed(100);
            restarted.ending(second).forEach(world::acknowledge);
            restarted.receive(16, second + 5);
            world.pass(1);
        }

        assertThat(world.unacknowledged).isEmpty();
    }
}
