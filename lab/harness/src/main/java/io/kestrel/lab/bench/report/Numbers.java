package io.kestrel.lab.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Figures for people to read. */
public final class Numbers {
    private Numbers() {}

    public static String format(double value) {
        if (Double.isNaN(value)) return "unknown";
        if (Double.isInfinite(value)) return "infinite";
        if (Math.abs(value) >= 100 || value == Math.rint(value)) return String.format(Locale.ROOT, "%,.0f", value);
        return String.format(Locale.ROOT, Math.abs(value) >= 10 ? "%.1f" : "%.2f", value);
    }

    /** A number, a text, or a map or list of them, on one line. */
    public static String describe(Object value) {
        return switch (value) {
            case Number number -> format(number.doubleValue());
            case Map<?, ?> map ->
                map.entrySet().stream()
                        .map(entry -> entry.getKey() + " " + describePart(entry.getValue()))
                        .collect(Collectors.joining(", "));
            case List<?> list -> list.stream().map(Numbers::describePart).collect(Collectors.joining("; "));
            default -> value.toString();
        };
    }

    private static String describePart(Object value) {
        return value instanceof Map || value instanceof List ? "(" + describe(value) + ")" : describe(value);
    }
}
