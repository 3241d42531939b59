package io.kestrel.lab.bench.onsale;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.Run;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.load.OnSale;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Phase;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The crowds of one on-sale. The first is the one that counts. The later ones follow the measured time, and take turns on
 * two sides, so that a setting can be compared within one run.
 *
 * @param before a shell command that each machine runs before each crowd
 */
public record Crowds(int count, @Nullable String before) {
    public static final Crowds ONE = new Crowds(1, null);

    /** A later crowd comes half way through this. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(10);

    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(1);
    private static final String WORST = "worst";

    /** What the later crowds add to a measured time of this length. */
    public Duration laterTime(Duration length) {
        return turn(length).multipliedBy(count - 1);
    }

    /** Call it before the warm-up, so that the first crowd's setting is as warm as the rest. */
    public void prepareFirst(Run run, TestBed bed) {
        prepare(run, bed, 1);
    }

    /** Together. Returns a phase for each crowd but the first. */
    public List<Phase> sendLater(Run run, TestBed bed, OnSale sale, Duration length) {
        List<Phase> later = new ArrayList<>();
        for (int number = 2; number <= count; number++) {
            prepare(run, bed, number);
            later.add(sale.measureWithHotShow(turn(length)));
        }
        return later;
    }

    /** @param firstP99Ms of the first crowd's groups, as the scenario counts them */
    public static void report(Report report, Phase first, Map<String, Double> firstP99Ms, List<Phase> later) {
        if (later.isEmpty()) return;
        List<Map<String, Double>> rows = new ArrayList<>(List.of(row(first, firstP99Ms)));
        later.forEach(phase -> rows.add(row(phase, Figures.percentile(phase.groups(), 99))));
        reportRows(report, rows);
    }

    static void reportRows(Report report, List<Map<String, Double>> rows) {
        Map<String, Map<String, Double>> each = new LinkedHashMap<>(Map.of("first", rows.getFirst()));
        for (int number = 2; number <= rows.size(); number++) each.put(number + side(number), rows.get(number - 1));
        Map<String, Map<String, Double>> medians = new LinkedHashMap<>();
        for (String side : List.of("a", "b")) {
            List<Map<String, Double>> own = IntStream.rangeClosed(2, rows.size())
                    .filter(number -> side(number).equals(side))
                    .mapToObj(number -> rows.get(number - 1))
                    .toList();
            if (own.isEmpty()) continue;
            Map<String, Double> median = new LinkedHashMap<>();
            own.getFirst().keySet().forEach(name -> median.put(name, median(column(own, name))));
            medians.put(side, median);
            report.summary("later crowds' worst p99, side " + side + ": " + Numbers.describe(column(own, WORST)));
        }
        report.table("crowds", "Each crowd (p99 in ms)", each).table("sides", "Medians of the later crowds", medians);
    }

    private static Map<String, Double> row(Phase phase, Map<String, Double> p99Ms) {
        Map<String, Double> row = new LinkedHashMap<>(p99Ms);
        row.put(WORST, Collections.max(p99Ms.values()));
        row.put("hotSold", (double) (phase.hotSales().count() - phase.hotSales().unanswered()));
        row.put("unanswered", (double) phase.unanswered());
        row.put("committedPerSecond", phase.committedPerSecond());
        row.put("cpuMicrosPerAppend", Figures.cpuMicrosPerAppend(phase).getOrDefault(Figures.ALL, Double.NaN));
        return row;
    }

    private static List<Double> column(List<Map<String, Double>> rows, String name) {
        return rows.stream().map(row -> row.getOrDefault(name, Double.NaN)).toList();
    }

    private static double median(List<Double> values) {
        List<Double> sorted = values.stream().sorted().toList();
        return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
    }

    private static String side(int number) {
        return number % 2 == 1 ? "a" : "b";
    }

    private static Duration turn(Duration length) {
        return Collections.min(List.of(length, LONGEST_TURN));
    }

    /** A command that fails ends the run, whose two sides might otherwise be the same. */
    private void prepare(Run run, TestBed bed, int number) {
        if (before == null) return;
        List<LocalNode> nodes = run.options().connect().isEmpty() ? bed.voters().here() : List.of();
        // A child begins in the folder of its log, but the command's paths are the user's.
        var command = new ProcessBuilder(
                "sh", "-c", "cd \"$1\" && exec sh -c \"$2\"", "sh", System.getProperty("user.dir"), before);
        command.environment()
                .putAll(Map.of(
                        "CROWD", Integer.toString(number),
                        "SIDE", side(number),
                        "NODE_PIDS", words(nodes, node -> Long.toString(node.pid())),
                        "NODE_HTTP", words(nodes, node -> node.spec().http())));
        try (var child = new Child(command, run.keptFolder("before-crowd.log").toAbsolutePath(), false)) {
            if (!Pacer.await(() -> !child.process().isAlive(), COMMAND_TIMEOUT))
                throw child.failure("--before-crowd took over a minute for crowd " + number);
            if (child.process().exitValue() != 0) throw child.failure("--before-crowd failed for crowd " + number);
        }
    }

    private static String words(List<LocalNode> nodes, Function<LocalNode, String> word) {
        return nodes.stream().map(word).collect(Collectors.joining(" "));
    }
}
