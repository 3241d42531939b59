package io.kestrel.suite;

import io.kestrel.suite.Report.Kind;
import io.kestrel.suite.Report.Line;
import io.kestrel.suite.RunningJob.Outcome;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Holds each job's report against the classes that it was given, and adds them up. */
final class Summary {
    private static final int LINES_OF_A_FAILED_LOG = 150;
    private static final int LONGEST_LINE = 400;
    private static final int LONGEST_SKIP = 160;

    private final Path output;
    private final PrintStream out;
    private final long began = System.nanoTime();
    private final Failures failures = new Failures();
    private final Set<String> skips = new TreeSet<>();
    private final Map<String, Cost> costs = new HashMap<>();
    private int passed;
    private int skipped;

    Summary(Path output, PrintStream out) {
        this.output = output;
        this.out = out;
    }

    void add(Outcome outcome) throws IOException {
        Job job = outcome.job();
        int failedBefore = failures.count();
        List<Line> report = Job.report(output, job.name()).read();
        for (TestClass test : job.classes()) {
            List<Line> lines = report.stream()
                    .filter(line -> line.className().equals(test.name()))
                    .toList();
            count(test, lines).forEach(reason -> fail(test.module().name() + " " + test.simpleName(), reason));
        }
        if (!outcome.mishap().isEmpty()) fail(job.name(), outcome.mishap() + complaintsOf(job));

        long elapsed = (System.nanoTime() - began) / 1_000_000_000;
        String verdict = failures.count() == failedBefore ? "ok" : "FAILED";
        out.printf(
                "%3d:%02d %-6s %4d s  %s%n",
                elapsed / 60, elapsed % 60, verdict, outcome.took().toSeconds(), job.name());
        if (failures.count() > failedBefore) printEndOf(job.log(output));
    }

    /** Returns what went wrong with the class. */
    private List<String> count(TestClass test, List<Line> lines) {
        List<String> wrong = new ArrayList<>();
        for (Line line : lines) {
            switch (line.kind()) {
                case PASSED -> passed++;
                case FAILED -> wrong.add(line.detail());
                case SKIPPED -> {
                    skipped++;
                    skips.add(test.simpleName() + "." + line.detail().replace("Assumption failed: ", ""));
                }
                case ENDED -> {
                    Cost cost = Cost.parse(line.detail());
                    if (cost.seconds() >= Cost.LISTED_FROM_SECONDS || test.is(TestClass.Trait.SLOW))
                        costs.put(test.id(), cost);
                }
                case FOUND -> throw new IllegalStateException("a run reported " + line);
            }
        }
        if (lines.stream().noneMatch(line -> line.kind() == Kind.ENDED)) wrong.add("it was not run to its end");
        else if (lines.size() == 1) wrong.add("it ran no test");
        return wrong;
    }

    void fail(String reason) {
        failures.add(reason);
    }

    private void fail(String what, String reason) {
        fail("FAILED " + what + ": " + reason);
    }

    /** A job without tests, such as the analysis, prints nothing but what is wrong. */
    private String complaintsOf(Job job) throws IOException {
        return job.classes().isEmpty() ? "\n" + read(job.log(output)).strip() : "";
    }

    private static String read(Path log) throws IOException {
        return new String(Files.readAllBytes(log), StandardCharsets.UTF_8);
    }

    /** CI may keep nothing but what was printed. */
    private void printEndOf(Path log) throws IOException {
        List<String> lines = read(log).lines().toList();
        out.println("    The end of " + log + ":");
        lines.stream().skip(Math.max(0, lines.size() - LINES_OF_A_FAILED_LOG)).forEach(line -> print("    | " + line));
    }

    /** Returns whether all is well. */
    boolean finish() throws IOException {
        Cost.writeAll(costs, output.resolve("times.txt"));
        out.println();
        skips.forEach(skip ->
                out.println(Failures.cut("Skipped " + skip, failures.count() == 0 ? LONGEST_LINE : LONGEST_SKIP)));
        failures.fitted().forEach(out::println);
        out.printf("%d passed, %d failed, %d skipped%n", passed, failures.count(), skipped);
        return failures.count() == 0;
    }

    private void print(String line) {
        out.println(Failures.cut(line, LONGEST_LINE));
    }
}
