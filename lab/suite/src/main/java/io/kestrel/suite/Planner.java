package io.kestrel.suite;

import static java.util.stream.Collectors.groupingBy;

import io.kestrel.suite.TestClass.Trait;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * Turns classes into jobs: a JVM for each long one, and one for several short ones of a module.
 *
 * @param properties JVM flags for every test
 */
record Planner(Path output, Map<String, Cost> costs, List<String> properties, int cores) {
    /** For a class that is tagged as slow and not listed yet. */
    private static final Cost NEW_AND_SLOW = new Cost(90, 180);

    private static final int SHORT_CLASSES_A_JVM = 10;
    private static final int SECONDS_A_SHORT_CLASS = 3;
    private static final int CORES_OF_SHORT_CLASSES = 2;

    /** A class whose tests may run side by side gets the threads to end within this, or with the whole run. */
    private static final int LEAST_SECONDS_A_THREAD = 240;

    /** A test that mostly waits still needs a core the moment that it wakes. */
    private static final double LEAST_CORES_A_THREAD = 0.5;

    Job toFind(MavenModule module, List<String> classNames) {
        String name = "find-" + module.name().replace('/', '-');
        List<String> command = command(module, "-XX:TieredStopAtLevel=1", Fork.Mode.FIND, name, classNames);
        return new Job(name, module.folder(), command, List.of(), classNames.size(), 1);
    }

    List<Job> toRun(List<TestClass> classes, Fork.Mode mode) {
        List<Job> jobs = new ArrayList<>();
        List<TestClass> brief = new ArrayList<>();
        long secondsAThread = Math.max(LEAST_SECONDS_A_THREAD, cpuSecondsOf(classes) / cores);
        for (TestClass test : classes) {
            boolean slow = test.is(Trait.SLOW);
            if (mode == Fork.Mode.RUN_QUICK && !test.is(Trait.QUICK)) continue;
            if (!slow && !test.is(Trait.ISOLATED) && !costs.containsKey(test.id())) brief.add(test);
            else jobs.add(alone(test, mode, secondsAThread));
        }
        for (List<TestClass> ofModule :
                brief.stream().collect(groupingBy(TestClass::module)).values()) {
            ofModule.stream()
                    .gather(Gatherers.windowFixed(SHORT_CLASSES_A_JVM))
                    .map(some -> job(some, mode, 1, (long) SECONDS_A_SHORT_CLASS * some.size(), CORES_OF_SHORT_CLASSES))
                    .forEach(jobs::add);
        }
        return jobs;
    }

    private long cpuSecondsOf(List<TestClass> classes) {
        return classes.stream()
                .mapToLong(test -> costs.getOrDefault(test.id(), new Cost(0, 0)).cpuSeconds())
                .sum();
    }

    private Job alone(TestClass test, Fork.Mode mode, long secondsAThread) {
        Cost cost = costs.getOrDefault(test.id(), NEW_AND_SLOW);
        int mostThreads = test.is(Trait.CONCURRENT) ? cores / 3 + 2 : 1;
        int threads = Math.clamp(Math.ceilDiv(cost.seconds(), secondsAThread), 1, mostThreads);
        double busy = threads * Math.max(LEAST_CORES_A_THREAD, cost.cores());
        return job(List.of(test), mode, threads, cost.seconds() / threads, busy);
    }

    private Job job(List<TestClass> classes, Fork.Mode mode, int threads, long seconds, double busy) {
        TestClass first = classes.getFirst();
        String name = first.module().name().replace('/', '-') + "-"
                + first.name().replace("io.kestrel.", "")
                + (classes.size() > 1 ? "-and-" + (classes.size() - 1) + "-more" : "");
        String pool = "-Djunit.jupiter.execution.parallel.config.fixed.";
        String flags = pool + "parallelism=" + threads + " " + pool + "max-pool-size=" + threads;
        List<String> names = classes.stream().map(TestClass::name).toList();
        return new Job(
                name,
                first.module().folder(),
                command(first.module(), flags, mode, name, names),
                classes,
                seconds,
                busy);
    }

    private List<String> command(MavenModule module, String flags, Fork.Mode mode, String job, List<String> classes) {
        List<String> command = new ArrayList<>(module.java());
        command.addAll(List.of(flags.split(" ")));
        command.add("-Djqwik.database="); // none, since the JVMs of a module would all write the one file
        command.addAll(properties);
        command.addAll(List.of(
                "io.kestrel.suite.Fork",
                mode.name(),
                Job.report(output, job).file().toString()));
        command.addAll(classes);
        return command;
    }
}
