package io.kestrel.cli.local;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The JVM flags that an operator gives. They win over ours, which takes more than coming last: the JVM refuses two collectors, and
 * a least heap above the largest, and it ignores a percentage beside a size.
 */
public record OperatorFlags(List<String> words) {
    private static final Pattern LEAST_HEAP =
            Pattern.compile("(?:-Xms|-XX:(?:Initial|Min)HeapSize=)(\\d{1,18})([kmgtKMGT]?)");
    private static final Pattern LARGEST_HEAP = Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,18})([kmgtKMGT]?)");
    private static final String COLLECTOR = "-XX:\\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC";

    /** With the launcher's own variable, in the order in which the JVM reads them. */
    public static OperatorFlags in(Map<String, String> environment) {
        return of(environment, "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "KESTREL_JAVA_OPTS", "_JAVA_OPTIONS");
    }

    /** Those that reach a JVM which is started without the launcher. */
    static OperatorFlags inherited() {
        return of(System.getenv(), "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    }

    private static OperatorFlags of(Map<String, String> environment, String... variables) {
        return new OperatorFlags(Stream.of(variables)
                .flatMap(name -> Stream.of(environment.getOrDefault(name, "").split("\\s+")))
                .toList());
    }

    List<String> withoutRivalCollector(List<String> ours) {
        return has(COLLECTOR)
                ? ours.stream().filter(flag -> !flag.matches(COLLECTOR)).toList()
                : ours;
    }

    /** Ours, without what would contradict these. A heap that we would have fixed stays fixed, at their size. */
    public List<String> fit(List<String> ours) {
        List<String> flags = new ArrayList<>(withoutRivalCollector(ours));
        OptionalLong least = bytes(LEAST_HEAP, words);
        OptionalLong largest = bytes(LARGEST_HEAP, words);
        OptionalLong ourLargest = bytes(LARGEST_HEAP, ours);
        if (largest.isPresent() || has("-XX:MaxRAM(Percentage)?=.*")) {
            boolean fixed = ourLargest.isPresent() && ourLargest.equals(bytes(LEAST_HEAP, ours));
            flags.removeIf(flag -> flag.matches("-Xm[sxn].*|-XX:MaxRAMPercentage=.*"));
            if (fixed && least.isEmpty() && !has("-XX:InitialRAMPercentage=.*"))
                flags.add(largest.isPresent() ? "-Xms" + largest.getAsLong() : "-XX:InitialRAMPercentage=100");
        } else if (least.orElse(0) > ourLargest.orElse(Long.MAX_VALUE)) {
            flags.removeIf(flag -> flag.matches("-Xm[sx].*"));
            flags.add("-Xmx" + least.getAsLong());
        }
        return List.copyOf(flags);
    }

    private boolean has(String pattern) {
        return words.stream().anyMatch(word -> word.matches(pattern));
    }

    /** Of two such flags the later counts. */
    private static OptionalLong bytes(Pattern flag, List<String> words) {
        return words.stream()
                .map(flag::matcher)
                .filter(Matcher::matches)
                .mapToLong(size -> Long.parseLong(size.group(1))
                        << (10 * " kmgt".indexOf(size.group(2).toLowerCase(Locale.ROOT))))
                .reduce((_, later) -> later);
    }
}
