package io.kestrel.suite;

import java.nio.file.Path;
import java.util.List;

/**
 * A process to run.
 *
 * @param name unique, and fit for a file
 * @param classes those that it must run, if it is a {@link Fork}
 * @param seconds how long it is likely to take
 * @param cores how many it is likely to keep busy
 */
record Job(String name, Path folder, List<String> command, List<TestClass> classes, long seconds, double cores) {
    boolean isIsolated() {
        return classes.stream().anyMatch(test -> test.is(TestClass.Trait.ISOLATED));
    }

    Path log(Path output) {
        return output.resolve(name + ".log");
    }

    static Report report(Path output, String name) {
        return new Report(output.resolve(name + ".report"));
    }
}
