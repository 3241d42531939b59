package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Fact;
import io.kestrel.lab.check.Promise;
import io.kestrel.log.SegmentLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** What all parts of one run share. */
final class World {
    final Dice dice;
    final Plan plan;
    final Timeline time = new Timeline();
    final List<Fact> facts = new ArrayList<>();
    final Map<String, Long> counts = new TreeMap<>();
    final List<Machine> machines = new ArrayList<>();

    /** Always empty. The nodes keep every batch in memory, and only ask it whether the disk has room. */
    final SegmentLog disk;

    final Path emptyFolder;

    /** Until the faults end. */
    boolean isStormy = true;

    private final boolean tells = Boolean.getBoolean("tell");

    World(long seed, UnaryOperator<Plan> change, SegmentLog disk, Path emptyFolder) {
        this.emptyFolder = emptyFolder;
        this.dice = new Dice(seed);
        this.plan = change.apply(Plan.draw(dice));
        this.disk = disk;
    }

    List<Machine> voters() {
        return machines.subList(0, plan.voters());
    }

    /** For the troubles that go on all the time. */
    boolean strikes(int odds) {
        return isStormy && dice.oneIn(odds);
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    /** For what no client can see. */
    void require(Promise promise, boolean held, Supplier<String> complaint) {
        if (!held) facts.add(new Fact.Observed(promise, false, time.micros(), complaint.get()));
    }

    /** With {@code -Dtell=true}, prints the story of the run. */
    void tell(Supplier<String> what) {
        if (tells) System.out.printf("%10.3f ms  %s%n", time.now() / 1e6, what.get());
    }
}
