package io.kestrel.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.Folders;
import io.kestrel.lab.check.Checker;
import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.HistoryWriter;
import io.kestrel.lab.check.Verdict;
import io.kestrel.lab.cli.torture.TorturedNode;
import io.kestrel.lab.torture.load.Cast;
import io.kestrel.lab.torture.load.Dice;
import io.kestrel.lab.torture.load.Patience;
import io.kestrel.lab.torture.load.Target;
import io.kestrel.lab.torture.load.Workload;
import io.kestrel.lab.torture.machine.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The fault run's cluster, clients and record, with no load and no faults but those of a {@link Scene}. */
public final class Stage {
    /** It tells "never" from "slowly". A scene waits for things to happen, and never for time to pass. */
    public static final Duration PATIENCE = Duration.ofMinutes(2);

    /** For which a sound store is watched, where a planted bug would be waited for. */
    private static final Duration GLANCE = Duration.ofSeconds(1);

    final Rig rig;
    final Workload workload;
    final HistoryWriter history;
    private final Cast cast;
    private final @Nullable Path mark;

    private Stage(Rig rig, Workload workload, HistoryWriter history, Cast cast, @Nullable Path mark) {
        this.rig = rig;
        this.workload = workload;
        this.history = history;
        this.cast = cast;
        this.mark = mark;
    }

    /**
     * Plays scenes that need the same number of voters on one new cluster, and has the checker judge the record.
     *
     * @param mark the file that a node makes whenever it runs the planted code, or null if nothing is planted
     */
    public static Verdict play(List<Scene> scenes, Path folder, List<String> nodeJvmFlags, @Nullable Path mark)
            throws IOException {
        ClassPreloader.run();
        int voters = scenes.getFirst().voters;
        var options = new TortureOptions(
                folder,
                Duration.ZERO,
                0,
                voters,
                0,
                false,
                0,
                Set.of(),
                TorturedNode.class.getName(),
                nodeJvmFlags,
                false);
        Path record = folder.resolve("history");
        try (var history = new HistoryWriter(record);
                var rig = new Rig(options, history, null)) {
            List<Target> targets = rig.machines().stream().map(Rig::targetOf).toList();
            try (var workload = new Workload(targets, rig.keys(), 0, history, new Dice(0));
                    var cast = new Cast(targets, history)) {
                history.record(new Fact.Began(0, 0, true, true));
                var stage = new Stage(rig, workload, history, cast, mark);
                scenes.forEach(scene -> scene.script.accept(stage));
                workload.recordLogs(PATIENCE);
            }
        }
        return Checker.judge(record);
    }

    public Cast cast() {
        return cast;
    }

    /** Takes the step that the scene is about, and fails unless a node ran the planted code during it. */
    public void reach(Runnable step) {
        if (mark != null) Folders.delete(mark);
        step.run();
        assertThat(isReached()).as("a node has run the planted code").isTrue();
    }

    boolean isReached() {
        return mark == null || Files.exists(mark);
    }

    /** For what only the bug brings about, once the node's own threads have got that far. Returns whether it happened. */
    public boolean awaitTheBug(String what, BooleanSupplier hasHappened) {
        if (mark == null) return Patience.within(GLANCE, hasHappened);
        await(what, hasHappened);
        return true;
    }

    public void await(String what, BooleanSupplier hasHappened) {
        if (!Patience.within(PATIENCE, hasHappened))
            throw new AssertionError("The scene waited in vain until " + what + ".\n" + rig.describe());
    }

    /** Whatever the voters had only in memory is gone afterwards, and a new term has begun. */
    public void restart() {
        rig.machines().forEach(Machine::stopPolitely);
        startAll();
    }

    void startAll() {
        rig.machines().forEach(Machine::start);
        await(
                "every voter is ready",
                () -> rig.machines().stream().allMatch(voter -> voter.node().isReady()));
    }
}
