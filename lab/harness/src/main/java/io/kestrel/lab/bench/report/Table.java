package io.kestrel.lab.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Figures in rows, which all have the same columns. */
record Table(String title, Map<String, Map<String, Double>> rows) {
    /** The heading first. A zero is left empty. */
    List<List<String>> cells() {
        List<String> columns = rows.values().stream()
                .flatMap(row -> row.keySet().stream())
                .distinct()
                .toList();
        List<List<String>> cells = new ArrayList<>();
        cells.add(Stream.concat(Stream.of(title), columns.stream()).toList());
        rows.forEach((name, row) -> cells.add(Stream.concat(
                        Stream.of(name),
                        columns.stream()
                                .map(column -> row.getOrDefault(column, 0.0))
                                .map(value -> value == 0 ? "" : Numbers.format(value)))
                .toList()));
        return cells;
    }

    /** In Markdown, so that it can go into the journal as it is. */
    String toText() {
        List<List<String>> cells = cells();
        int[] widths = IntStream.range(0, cells.getFirst().size())
                .map(column -> cells.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        cells.add(
                1,
                IntStream.range(0, widths.length)
                        .mapToObj(column -> "-".repeat(widths[column] - 1) + (column == 0 ? "-" : ":"))
                        .toList());
        var text = new StringBuilder();
        for (List<String> row : cells) {
            for (int column = 0; column < widths.length; column++) {
                String padding = " ".repeat(widths[column] - row.get(column).length());
                text.append("| ")
                        .append(column == 0 ? row.get(column) + padding : padding + row.get(column))
                        .append(' ');
            }
            text.append('|').append(System.lineSeparator());
        }
        return text.toString();
    }
}
