package io.kestrel.lab.bench.profile;

import io.kestrel.lab.bench.Figures;
import io.kestrel.lab.bench.measure.ProcessUse;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table of what an append costs, with a column for each part of the system. */
final class Budget {
    private static final String DRIVER = "driver";
    private static final String CLIENT = "clientLibrary";
    private static final String LEADER = "leader";
    private static final String FOLLOWER = "eachFollower";
    private static final List<String> COLUMNS = List.of(DRIVER, CLIENT, LEADER, FOLLOWER, Figures.ALL);

    private final String leader;
    private final int followers;
    private final Map<String, Map<String, Double>> rows = new LinkedHashMap<>();

    Budget(String leader, int followers) {
        this.leader = leader;
        this.followers = followers;
    }

    /** In the driver's process, only samples tell the load from the client library. All other costs count as the library's. */
    void add(String row, String process, double cost) {
        Map<String, Double> cells = rows.computeIfAbsent(row, _ -> emptyRow());
        if (process.equals(ProcessUse.DRIVER))
            cells.merge(row.equals(Activities.LOAD) ? DRIVER : CLIENT, cost, Double::sum);
        else if (process.equals(leader)) cells.merge(LEADER, cost, Double::sum);
        else cells.merge(FOLLOWER, cost / followers, Double::sum);
        cells.merge(Figures.ALL, cost, Double::sum);
    }

    Map<String, Map<String, Double>> rows() {
        return rows;
    }

    /** The largest first, and their total last. */
    Map<String, Map<String, Double>> sortedWithTotal() {
        Map<String, Map<String, Double>> sorted = new LinkedHashMap<>();
        Map<String, Double> total = emptyRow();
        rows.entrySet().stream()
                .sorted(Comparator.comparingDouble(row -> -row.getValue().getOrDefault(Figures.ALL, 0.0)))
                .forEach(row -> {
                    sorted.put(row.getKey(), row.getValue());
                    row.getValue().forEach((column, cost) -> total.merge(column, cost, Double::sum));
                });
        sorted.put("Total", total);
        return sorted;
    }

    private static Map<String, Double> emptyRow() {
        Map<String, Double> cells = new LinkedHashMap<>();
        for (String column : COLUMNS) cells.put(column, 0.0);
        return cells;
    }
}
