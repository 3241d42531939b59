package io.kestrel.lab.cli.simulation;

import io.kestrel.index.api.IndexView;
import io.kestrel.lab.check.Checker;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Promise;
import io.kestrel.lab.check.Seen;
import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.torture.load.Facts;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.node.followup.FollowUpTotals;
import io.kestrel.node.state.AppliedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** One seed's run: a load under faults, a calm in which every call must settle, and the history checker's verdict on all of it. */
public final class Simulation {
    /** Beyond the longest deadline, and the longest that a node keeps answers for a caller that has gone. */
    private static final long PATIENCE_NANOS = 30 * Timeline.SECOND;

    /**
     * @param broken the promises, which are none in a sound run
     * @param trace the same whenever this seed runs
     */
    public record Outcome(long seed, List<Promise> broken, Verdict verdict, long trace, String plan) {
        public String describe() {
            String report = verdict.report();
            return "Seed %d broke %s. To see it again: ./kestrel test AppendPathSimulationTest -Dseed=%d -Dtell=true%n%s%n%s"
                    .formatted(
                            seed,
                            broken,
                            seed,
                            plan,
                            broken.isEmpty() ? "" : report.substring(report.indexOf("\n" + broken.getFirst() + " (")));
        }
    }

    private final World world;
    private final Cluster cluster;
    private final Shoppers shoppers;
    private final Faults faults;

    private Simulation(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        this.shoppers = new Shoppers(world, cluster);
        this.faults = new Faults(world, cluster, shoppers);
    }

    /** Runs the seeds in turn, until {@code goesOn} says no. */
    public static void run(Path folder, long firstSeed, long seeds, Predicate<Outcome> goesOn) throws IOException {
        run(folder, firstSeed, seeds, plan -> plan, goesOn);
    }

    private static void run(
            Path folder, long firstSeed, long seeds, UnaryOperator<Plan> change, Predicate<Outcome> goesOn)
            throws IOException {
        Path emptyFolder = Files.createDirectories(folder.resolve("index"));
        try (SegmentLog disk = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            for (long seed = firstSeed; seed < firstSeed + seeds; seed++) {
                var world = new World(seed, change, disk, emptyFolder);
                try (var cluster = new Cluster(world)) {
                    if (!goesOn.test(new Simulation(world, cluster).run(seed))) return;
                } catch (RuntimeException | AssertionError failure) {
                    throw new AssertionError("Seed " + seed + " failed, with " + world.plan, failure);
                }
            }
        }
    }

    /** Zero if none does. It takes and gives only the JDK's types, for a caller in another class loader. */
    public static long firstSeedThatBreaks(Path folder, String promise, String fault, int seeds) throws IOException {
        List<Long> found = new ArrayList<>();
        run(
                folder,
                Long.getLong("seed", 1),
                seeds,
                plan -> plan.focusedOn(Faults.Kind.valueOf(fault)),
                outcome -> !(outcome.broken.contains(Promise.valueOf(promise)) && found.add(outcome.seed)));
        return found.isEmpty() ? 0 : found.getFirst();
    }

    private Outcome run(long seed) throws IOException {
        world.facts.add(new Fact.Began(seed, 0, true, true));
        await(Promise.HEALS_BY_ITSELF, cluster::isReady, () -> "the cluster did not start");
        cluster.watchIndexes();
        shoppers.plan();
        faults.plan();
        world.time.runFor(world.plan.lengthNanos() + (Shoppers.LONGEST_DELAY_MILLIS + 20) * Timeline.MILLISECOND);

        world.isStormy = false;
        world.tell(() -> "no more faults begin");
        world.time.runFor(2 * Shoppers.LONGEST_DELAY_MILLIS * Timeline.MILLISECOND);
        if (settles()) {
            world.time.runFor((Faults.LONGEST_MILLIS + Shoppers.LONGEST_DELAY_MILLIS) * Timeline.MILLISECOND);
            await(Promise.HEALS_BY_ITSELF, cluster::isReady, () -> "some node is not ready");
            await(Promise.FOLLOW_UPS_END, () -> noFollowUpIsPending(cluster), () -> "follow-ups are still pending");
            shoppers.visitEveryNode();
            settles();
            await(
                    Promise.HEALS_BY_ITSELF,
                    () -> cluster.nodes().stream().allMatch(node -> node.memory.usedBytes() == 0),
                    () -> "memory is still charged: "
                            + cluster.nodes().stream()
                                    .map(node -> node.machine + " " + node.memory.usedBytes())
                                    .toList());
        }
        await(
                Promise.LOGS_ARE_IDENTICAL,
                () -> cluster.nodes().stream()
                        .allMatch(node -> node.state.applied().head().equals(cluster.head())),
                () -> "some node stays behind");
        return judge(seed);
    }

    private boolean settles() {
        return await(
                Promise.EVERY_CALL_SETTLES,
                shoppers::areDone,
                () -> "still open: "
                        + shoppers.orders().stream()
                                .filter(order -> !order.isOver())
                                .limit(3)
                                .toList());
    }

    static boolean noFollowUpIsPending(Cluster cluster) {
        return cluster.nodes().stream()
                .allMatch(node -> node.state.indexed().current() instanceof IndexView view
                        && view.end().chain().equals(cluster.head())
                        && FollowUpTotals.in(view).pending() == 0);
    }

    private boolean await(Promise promise, BooleanSupplier condition, Supplier<String> complaint) {
        boolean came = world.time.runUntil(condition, 20 * Timeline.MILLISECOND, PATIENCE_NANOS);
        world.require(promise, came, complaint);
        return came;
    }

    private Outcome judge(long seed) throws IOException {
        boolean restedOnTheWrongIndex = countWhatTheNodesSaw();
        Map<Long, Long> positions = recordLog();
        // They are read from the leader's index alone, as any read is from its node's.
        boolean trustsMissedEvents = faults.liar() == null;
        for (Order order : shoppers.orders()) order.record(positions, trustsMissedEvents);
        world.require(
                Promise.NO_CRASHES,
                world.counts.keySet().stream()
                        .noneMatch(what ->
                                what.contains("its log says why") || what.contains("could not read the request")),
                () -> "a call met a bug: " + world.counts.keySet());

        Verdict verdict = Checker.judge(world.facts);
        world.counts.forEach(verdict::tally);
        // A run has no reads, and many have no rule that declines. The test asks for teeth in all of them together.
        List<Promise> broken = verdict.broken().stream()
                .filter(promise -> promise != Promise.THE_RUN_HAD_TEETH)
                .toList();
        verdict.tally(restedOnTheWrongIndex ? "runs: a wrong index rightly went alone" : "runs: judged", 1);
        return new Outcome(
                seed, restedOnTheWrongIndex ? List.of() : broken, verdict, world.time.trace(), world.plan.toString());
    }

    /** Returns whether the one wrong index has had to do alone, when the promises allow that and its answers may be anything. */
    private boolean countWhatTheNodesSaw() {
        boolean excused = false;
        for (Node node : cluster.everyNode()) {
            Map<String, Object> details = node.appends.frontDetails();
            details.forEach((name, value) -> {
                if (value instanceof Number count) world.counts.merge("path: " + name, count.longValue(), Long::sum);
            });
            if (((Number) Objects.requireNonNull(details.get("unconfirmed"))).longValue() == 0) continue;
            boolean hadTo = cluster.mayHaveGoneAlone(node.machine);
            world.require(
                    Promise.CONDITIONAL,
                    hadTo,
                    () -> node.machine + " went on with its index alone, although every other voter had one");
            excused |= hadTo && node.machine.equals(faults.liar());
        }
        return excused;
    }

    private Map<Long, Long> recordLog() {
        Map<Long, Long> positions = new HashMap<>();
        for (Node node : cluster.nodes()) {
            AppliedLog applied = node.state.applied();
            List<Fact.Logged> events = LongStream.rangeClosed(1, applied.head().position())
                    .mapToObj(applied::event)
                    .map(Facts::logged)
                    .toList();
            world.facts.add(new Fact.Copy(
                    node.machine.toString(), events.size(), Seen.of(events).digest()));
            if (!node.equals(cluster.nodes().getFirst())) continue;
            world.facts.addAll(events);
            events.forEach(event -> positions.put(event.digest(), event.position()));
        }
        return positions;
    }
}
