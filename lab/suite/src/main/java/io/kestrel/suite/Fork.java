package io.kestrel.suite;

import static java.util.stream.Collectors.joining;
import static org.junit.platform.commons.support.AnnotationSupport.findAnnotation;
import static org.junit.platform.commons.support.AnnotationSupport.isAnnotated;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import io.kestrel.suite.Report.Kind;
import io.kestrel.suite.TestClass.Trait;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.TestTag;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.Launcher;
import org.junit.platform.launcher.TagFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.TestPlan;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/** A JVM on one module's class path, which hands classes to JUnit. Its arguments are a mode, a report and the classes. */
public final class Fork {
    enum Mode {
        FIND,
        RUN,
        RUN_QUICK
    }

    private static final String SLOW = "slow";

    private final Launcher launcher = LauncherFactory.create();
    private final Report report;

    private Fork(Report report) {
        this.report = report;
    }

    /** It ends by exiting, since tests may leave threads behind. */
    @SuppressWarnings("CatchAndPrintStackTrace")
    static void main(String[] arguments) {
        int status = 1;
        try {
            Mode mode = Mode.valueOf(arguments[0]);
            var fork = new Fork(new Report(Path.of(arguments[1])));
            for (String name : List.of(arguments).subList(2, arguments.length)) {
                Class<?> type = Class.forName(name, false, Fork.class.getClassLoader());
                if (mode == Mode.FIND) fork.describe(type);
                else fork.run(type, mode);
            }
            status = 0;
        } catch (Throwable failure) {
            failure.printStackTrace();
        }
        System.exit(status);
    }

    private void describe(Class<?> type) {
        if (Modifier.isAbstract(type.getModifiers())) return;
        TestPlan plan = launcher.discover(requestFor(type).build());
        Set<Trait> traits = EnumSet.noneOf(Trait.class);
        plan.getRoots().stream()
                .flatMap(engine -> plan.getDescendants(engine).stream())
                .filter(Fork::isMethod)
                .forEach(test -> traits.add(test.getTags().contains(TestTag.create(SLOW)) ? Trait.SLOW : Trait.QUICK));
        if (traits.isEmpty()) {
            if (!plan.containsTests() && !type.getName().endsWith("Test")) return;
            // If it is a test only in name, it will be reported as not run.
            traits.add(Trait.QUICK);
        }
        if (isAnnotated(type, Isolated.class)) traits.add(Trait.ISOLATED);
        findAnnotation(type, Execution.class)
                .filter(execution -> execution.value() == ExecutionMode.CONCURRENT)
                .ifPresent(_ -> traits.add(Trait.CONCURRENT));
        report.add(Kind.FOUND, type.getName(), traits.stream().map(Trait::name).collect(joining(" ")));
    }

    private void run(Class<?> type, Mode mode) throws IOException {
        System.out.println("Running " + type.getName());
        LauncherDiscoveryRequestBuilder request = requestFor(type);
        if (mode == Mode.RUN_QUICK) request.filters(TagFilter.excludeTags(SLOW));
        TestPlan plan = launcher.discover(request.build());
        var listener = new Listener(type.getName(), plan);
        long cpuBefore = cpuSeconds();
        long began = System.nanoTime();
        launcher.execute(plan, listener);
        Thread.interrupted();
        long nanos = Math.max(System.nanoTime() - began, listener.nanosInTests.get());
        var cost = new Cost(nanos / 1_000_000_000, cpuSeconds() - cpuBefore);
        report.add(Kind.ENDED, type.getName(), cost.toString());
    }

    private static LauncherDiscoveryRequestBuilder requestFor(Class<?> type) {
        return LauncherDiscoveryRequestBuilder.request().selectors(selectClass(type));
    }

    private static boolean isMethod(TestIdentifier test) {
        return test.getSource().orElse(null) instanceof MethodSource;
    }

    /** Of this process and its children that have ended, from fields 14 to 17 of proc_pid_stat(5). Zero outside Linux. */
    private static long cpuSeconds() throws IOException {
        Path stat = Path.of("/proc/self/stat");
        if (!Files.exists(stat)) return 0;
        return Stream.of(Files.readString(stat).split(" "))
                        .skip(13)
                        .limit(4)
                        .mapToLong(Long::parseLong)
                        .sum()
                / 100;
    }

    private final class Listener implements TestExecutionListener {
        private final String className;
        private final TestPlan plan;
        private final Map<TestIdentifier, Long> began = new ConcurrentHashMap<>();
        private final AtomicLong nanosInTests = new AtomicLong();

        Listener(String className, TestPlan plan) {
            this.className = className;
            this.plan = plan;
        }

        @Override
        public void executionStarted(TestIdentifier test) {
            began.put(test, System.nanoTime());
        }

        @Override
        public void executionSkipped(TestIdentifier test, String reason) {
            skip(test, reason);
        }

        @Override
        public void executionFinished(TestIdentifier test, TestExecutionResult result) {
            long nanos = System.nanoTime() - began.getOrDefault(test, System.nanoTime());
            String name = test.getLegacyReportingName();
            if (test.isTest()) {
                nanosInTests.addAndGet(nanos);
                System.out.printf("%s in %.1f s: %s%n", result.getStatus(), nanos / 1e9, name);
            }
            Throwable cause = result.getThrowable().orElseGet(Throwable::new);
            switch (result.getStatus()) {
                case SUCCESSFUL -> {
                    if (test.isTest()) report.add(Kind.PASSED, className, name);
                }
                case ABORTED -> skip(test, String.valueOf(cause.getMessage()));
                case FAILED -> {
                    report.add(Kind.FAILED, className, name + Causes.describe(cause, className));
                    cause.printStackTrace(System.out);
                }
            }
        }

        /** A class that is skipped as a whole counts once for each of its methods. */
        private void skip(TestIdentifier skipped, String reason) {
            List<TestIdentifier> methods =
                    plan.getDescendants(skipped).stream().filter(Fork::isMethod).toList();
            for (TestIdentifier test : methods.isEmpty() ? List.of(skipped) : methods)
                report.add(Kind.SKIPPED, className, test.getLegacyReportingName() + ": " + reason);
        }
    }
}
