package io.kestrel.suite;

import static java.util.stream.Collectors.toSet;

import io.kestrel.suite.TestClass.Trait;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The part of {@code ./kestrel test} that follows the compilation. */
public final class Suite {
    /** Longer than the longest time limit of any test, and than the analysis takes on busy cores. */
    private static final Duration HANGS_AFTER = Duration.ofMinutes(30);

    private final Path root;
    private final Path output;
    private final Scheduler scheduler;
    private final PrintStream out;

    Suite(Path root, Scheduler scheduler, PrintStream out) {
        this.root = root;
        this.output = scheduler.output();
        this.scheduler = scheduler;
        this.out = out;
    }

    /** The launcher runs this in the root, with the arguments that it has checked. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly)));
        Path root = Path.of("").toAbsolutePath();
        Optional<Path> seals = Optional.of(System.getProperty("seals", ""))
                .filter(folder -> !folder.isEmpty())
                .map(Path::of);
        Path output = Files.createDirectories(root.resolve("target/tests"));
        var scheduler = new Scheduler(Cores.ofThisProcess(), output, seals, HANGS_AFTER);
        System.exit(new Suite(root, scheduler, System.out).run(List.of(arguments)) ? 0 : 1);
    }

    /** Returns whether all passed. */
    boolean run(List<String> arguments) throws IOException, InterruptedException {
        boolean quick = arguments.contains("--quick");
        List<String> properties =
                arguments.stream().filter(word -> word.startsWith("-D")).toList();
        List<String> names =
                arguments.stream().filter(word -> !word.startsWith("-")).toList();
        Map<String, Cost> costs = Cost.readAll(root.resolve("lab/suite/times.txt"));
        var planner = new Planner(output, costs, properties, scheduler.cores().count());
        var summary = new Summary(output, out);

        List<TestClass> classes = find(names, planner, summary);
        List<Job> jobs = new ArrayList<>(planner.toRun(classes, quick ? Fork.Mode.RUN_QUICK : Fork.Mode.RUN));
        for (String name : names.isEmpty() ? List.of("*") : names) {
            if (jobs.stream()
                    .flatMap(job -> job.classes().stream())
                    .noneMatch(test -> matches(name, test.module(), test.name())))
                summary.fail("No " + (quick ? "quick " : "") + "test class or module is called " + name + ".");
        }
        if (!quick && names.isEmpty()) {
            jobs.add(maven("formatting", 60, 2, "spotless:check"));
            jobs.add(maven("analysis", 240, 3, "-T2", "-Panalyse,!spring-boot-tests", "test-compile"));
        }
        scheduler.run(jobs, summary::add);
        return summary.finish();
    }

    private List<TestClass> find(List<String> names, Planner planner, Summary summary)
            throws IOException, InterruptedException {
        Map<Job, MavenModule> searches = new HashMap<>();
        for (MavenModule module : MavenModule.allIn(root)) {
            List<String> chosen = module.classNames().stream()
                    .filter(type -> names.isEmpty() || names.stream().anyMatch(name -> matches(name, module, type)))
                    .toList();
            if (!chosen.isEmpty()) searches.put(planner.toFind(module, chosen), module);
        }
        scheduler.run(List.copyOf(searches.keySet()), outcome -> {
            if (!outcome.mishap().isEmpty()) summary.add(outcome);
        });
        List<TestClass> found = new ArrayList<>();
        for (Map.Entry<Job, MavenModule> search : searches.entrySet()) {
            for (Report.Line line : Job.report(output, search.getKey().name()).read()) {
                Stream<Trait> traits = Stream.of(line.detail().split(" ")).map(Trait::valueOf);
                found.add(new TestClass(search.getValue(), line.className(), traits.collect(toSet())));
            }
        }
        return found;
    }

    /** A name is that of a module, or of a class with or without its package. A star stands for anything. */
    private static boolean matches(String name, MavenModule module, String className) {
        String pattern = "\\Q" + name.replaceFirst("/$", "").replace("*", "\\E.*\\Q") + "\\E";
        return module.name().matches(pattern) || className.matches("(.*\\.)?" + pattern);
    }

    private Job maven(String name, long seconds, double cores, String... goals) {
        List<String> command = new ArrayList<>(List.of("mvn", "--batch-mode", "--quiet", "-Dstyle.color=never"));
        command.addAll(List.of(goals));
        return new Job(name, root, command, List.of(), seconds, cores);
    }
}
