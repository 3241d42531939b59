package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Turns the cells into the table, and finds the worst gap. */
final class Comparison {
    private Comparison() {}

    static void report(List<Cell> cells, Report report) {
        Map<String, Cell> best = new HashMap<>();
        cells.stream()
                .filter(Cell::isMeasured)
                .forEach(cell ->
                        best.merge(cell.group, cell, (one, other) -> one.perSecond >= other.perSecond ? one : other));
        Function<Cell, Double> timesSlower = cell -> best.getOrDefault(cell.group, cell).perSecond / cell.perSecond;

        Map<String, Map<String, Double>> rows = new LinkedHashMap<>();
        Map<String, List<String>> remarks = new LinkedHashMap<>();
        for (Cell cell : cells) {
            Map<String, Double> row = new LinkedHashMap<>();
            row.put("perSecond", cell.perSecond);
            row.put("timesSlower", timesSlower.apply(cell));
            row.put("p50Ms", cell.percentileMs(50));
            row.put("p99Ms", cell.percentileMs(99));
            row.put("timedCalls", (double) cell.waits.count());
            row.put("unanswered", (double) cell.unanswered);
            rows.put(cell.name, row);
            if (cell.remark != null)
                remarks.computeIfAbsent(cell.remark, _ -> new ArrayList<>()).add(cell.name);
        }
        report.table("interfaces", "Operation, input and interface", rows)
                .figure(
                        "unanswered",
                        cells.stream().mapToLong(cell -> cell.unanswered).sum());
        remarks.forEach((remark, names) -> report.note(String.join(", ", names) + ": " + remark));

        cells.stream()
                .filter(Cell::isMeasured)
                .max(Comparator.comparing(timesSlower))
                .ifPresent(worst -> {
                    String fastest = best.getOrDefault(worst.group, worst).name;
                    report.figure("worstGap", worst.name)
                            .figure("worstGapTimesSlower", timesSlower.apply(worst))
                            .summary("The worst gap: '%s' is %s times slower than '%s'."
                                    .formatted(worst.name, Numbers.format(timesSlower.apply(worst)), fastest));
                });
    }
}
