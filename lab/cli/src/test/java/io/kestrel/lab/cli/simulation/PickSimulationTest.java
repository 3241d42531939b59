package io.kestrel.lab.cli.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.check.Fact;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Pool;
import io.kestrel.model.PoolChange;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Picks on the real path of an append, under the simulation's faults and beside its other load. For other seeds: {@code -Dseed=FIRST -Dseeds=MANY}. */
@Tag("slow")
class PickSimulationTest {
    private static final long USUAL_SEEDS = 40;
    private static final int ERRANDS_ALONE = 40;

    /** Without these a pass would mean little. */
    private static final List<String> MUST_OCCUR = List.of(
            "picks: the first run",
            "picks: the first run, alone",
            "picks: a later run",
            "picks: duplicate",
            "picks: Conflict",
            "picks: Refused",
            "picks: Unknown",
            "picks: declined, NoneFits",
            "picks: declined, BrokenRule",
            "picks: declined, UNKNOWN_POOL",
            "picks: declined, ROWS_TOO_SHORT",
            "picks: declined, RULE_NOT_IN_FORCE",
            "picks: declined, TAG_NOT_COVERED",
            "picks: declined, EVENTS_NOT_COUNTED",
            "index: a wrong one was audited");

    @TempDir
    Path folder;

    @Test
    void everyAnswerIsThePlainModels() throws IOException {
        Long chosen = Long.getLong("seed");
        long first = chosen == null ? 1 : chosen;
        Map<String, Long> counts = new TreeMap<>();
        Path emptyFolder = Files.createDirectories(folder.resolve("index"));
        try (SegmentLog disk = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            for (long seed = first; seed < first + Long.getLong("seeds", chosen == null ? USUAL_SEEDS : 1); seed++) {
                var world = new World(seed, Plan::withoutThePreviousRelease, disk, emptyFolder);
                try (var cluster = new Cluster(world)) {
                    run(world, cluster);
                } catch (RuntimeException | AssertionError failure) {
                    throw new AssertionError("Seed " + seed + " failed, with " + world.plan, failure);
                }
                world.counts.forEach((what, count) -> counts.merge(what, count, Long::sum));
            }
        }

        System.out.println(counts);
        if (chosen == null) assertThat(counts).containsKeys(MUST_OCCUR.toArray(String[]::new));
    }

    /** The seat is closed unless its balance is below zero, so an index that has lost its events takes it for closed. */
    @Test
    void noneFitsDoesNotRestOnTheLeadersIndexAlone() throws IOException {
        try (SegmentLog disk = SegmentLog.open(folder.resolve("log"), LogOptions.tiny())) {
            var world = new World(
                    1,
                    plan -> plan.focusedOn(Faults.Kind.WRONG_INDEX),
                    disk,
                    Files.createDirectories(folder.resolve("index")));
            world.isStormy = false;
            try (var cluster = new Cluster(world)) {
                var pickers = new Pickers(world, cluster);
                String seat = FaultyView.ALWAYS_LOST + "A1";
                await(world, "the cluster starts", cluster::isReady);
                pickers.send(Append.of(Event.of("Freed", seat)));
                await(world, "the seat is opened", pickers::areDone);
                pickers.change(
                        RuleChange.set(Rule.onTag("seats", seat, 1, "Taken").less("Freed")));
                pickers.change(
                        RuleChange.set(Rule.onTag("closed", seat, 0, "Taken").less("Freed")));
                pickers.change(new PoolChange("gig", new Pool("gig", "seats", List.of(List.of(seat))), "gig"));
                await(world, "the pool is set", pickers::areDone);

                Objects.requireNonNull(cluster.log.leader()).machine.hasWrongIndex = true;
                Pickers.Sent pick = pickers.send(
                        Append.of(Event.of("Taken").forEachPicked()).picking(Pick.of(1, "gig")));
                await(world, "the pick settles", pickers::areDone);

                assertThat(pick.answers.getLast()).isInstanceOf(AppendResult.Committed.class);
                assertThat(world.counts).containsKey("index: a wrong one was audited");
            }
        }
    }

    private static void run(World world, Cluster cluster) {
        var pickers = new Pickers(world, cluster);
        var shoppers = new Shoppers(world, cluster);
        var faults = new Faults(world, cluster, shoppers);
        await(world, "the cluster starts", cluster::isReady);
        cluster.watchIndexes();
        pickers.setUp();
        await(world, "the pools are set", pickers::areDone);

        pickers.plan();
        faults.plan();
        world.time.runFor(world.plan.lengthNanos() + 100 * Timeline.MILLISECOND);
        world.isStormy = false;
        await(world, "every call settles", () -> pickers.areDone() && shoppers.areDone());
        world.time.runFor((Faults.LONGEST_MILLIS + Shoppers.LONGEST_DELAY_MILLIS) * Timeline.MILLISECOND);
        await(world, "the cluster heals", () -> cluster.isReady() && Simulation.noFollowUpIsPending(cluster));

        // A tag that was chosen and never released would be passed over now.
        for (int errand = 0; errand < ERRANDS_ALONE; errand++) {
            pickers.runErrandAlone();
            await(world, "a call settles in the calm", pickers::areDone);
        }
        await(
                world,
                "no memory stays charged",
                () -> cluster.nodes().stream()
                        .allMatch(node -> node.memory.usedBytes() == 0
                                && node.state.applied().head().equals(cluster.head())));

        assertThat(world.facts).filteredOn(Fact.Observed.class::isInstance).isEmpty();
        if (faults.liar() instanceof Machine liar && cluster.mayHaveGoneAlone(liar)) world.count("runs: excused");
        else PickCheck.judge(world, pickers, cluster.nodes().getFirst().state.applied());
    }

    private static void await(World world, String what, BooleanSupplier condition) {
        assertThat(world.time.runUntil(condition, 5 * Timeline.MILLISECOND, 30 * Timeline.SECOND))
                .as(what)
                .isTrue();
    }
}
