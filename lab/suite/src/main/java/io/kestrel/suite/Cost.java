package io.kestrel.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * What a class takes. It only steers the schedule, so a wrong or missing one leaves no test out.
 *
 * @param seconds if its tests run one after another
 * @param cpuSeconds of its JVM, and of the processes that this starts
 */
record Cost(long seconds, long cpuSeconds) {
    /** Shorter classes are not listed, and share a JVM. */
    static final long LISTED_FROM_SECONDS = 10;

    double cores() {
        return (double) cpuSeconds / Math.max(1, seconds);
    }

    static Cost parse(String text) {
        String[] words = text.split(" ");
        return new Cost(Long.parseLong(words[0]), Long.parseLong(words[1]));
    }

    @Override
    public String toString() {
        return seconds + " " + cpuSeconds;
    }

    /** By {@link TestClass#id}. */
    static Map<String, Cost> readAll(Path file) throws IOException {
        Map<String, Cost> costs = new HashMap<>();
        for (String line : Files.readAllLines(file)) {
            if (line.isBlank() || line.startsWith("#")) continue;
            String[] words = line.split(" ", 3);
            costs.put(words[2], parse(line));
        }
        return costs;
    }

    static void writeAll(Map<String, Cost> costs, Path file) throws IOException {
        var text = new StringBuilder("# seconds, CPU seconds, module, class. See lab/suite/README.md.\n");
        costs.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(cost -> -cost.seconds)))
                .forEach(entry -> text.append(entry.getValue() + " " + entry.getKey() + "\n"));
        Files.writeString(file, text);
    }
}
