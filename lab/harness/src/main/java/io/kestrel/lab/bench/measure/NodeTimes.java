package io.kestrel.lab.bench.measure;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the nodes' time went in one phase, by their own metrics.
 *
 * @param samples by node, and then by name and labels: how much each grew
 */
public record NodeTimes(Map<String, Map<String, Double>> samples) {
    static final NodeTimes NONE = new NodeTimes(Map.of());

    private static final String ALLOCATED = "kestrel_allocated_bytes_total";
    private static final String THREADS = "kestrel_thread_seconds_total";
    private static final Pattern HISTOGRAM =
            Pattern.compile("kestrel_(append_stage|log_sync|peer_round_trip)_seconds_(bucket|sum|count)(\\{.*})?");
    private static final int THREADS_SHOWN = 10;

    /** Those lines of a node's {@code /metrics} that a benchmark uses. */
    public static Map<String, Double> parse(String metrics) {
        Map<String, Double> samples = new HashMap<>();
        metrics.lines().filter(line -> line.contains(" ")).forEach(line -> {
            String name = line.substring(0, line.lastIndexOf(' '));
            if (name.equals(ALLOCATED)
                    || name.startsWith(THREADS)
                    || HISTOGRAM.matcher(name).matches())
                samples.put(name, Double.parseDouble(line.substring(name.length())));
        });
        return samples;
    }

    /** The bytes that a process without metrics has allocated, as if it had some. */
    static Map<String, Double> allocated(double bytes) {
        return Map.of(ALLOCATED, bytes);
    }

    /** Of the processes that answered both times. */
    static NodeTimes between(Map<String, Map<String, Double>> before, Map<String, Map<String, Double>> after) {
        Map<String, Map<String, Double>> grown = new TreeMap<>();
        after.forEach((node, now) -> {
            if (!(before.get(node) instanceof Map<String, Double> earlier)) return;
            Map<String, Double> own = new HashMap<>(now);
            own.replaceAll((name, value) -> value - earlier.getOrDefault(name, 0.0));
            grown.put(node, own);
        });
        return new NodeTimes(grown);
    }

    Map<String, Double> allocatedBytes() {
        Map<String, Double> bytes = new TreeMap<>();
        samples.forEach((node, own) -> {
            if (own.get(ALLOCATED) instanceof Double total) bytes.put(node, total);
        });
        return bytes;
    }

    /** A row for each node and stage that had any calls. The p99 is the upper end of its bucket. */
    public Map<String, Map<String, Double>> stages() {
        Map<String, Histogram> histograms = new TreeMap<>();
        samples.forEach((node, own) -> own.forEach((name, value) -> {
            Matcher parts = HISTOGRAM.matcher(name);
            if (!parts.matches()) return;
            String stage = label(name, "stage");
            histograms
                    .computeIfAbsent(node + " " + (stage.isEmpty() ? parts.group(1) : stage), _ -> new Histogram())
                    .add(parts.group(2), label(name, "le"), value);
        }));
        Map<String, Map<String, Double>> rows = new LinkedHashMap<>();
        histograms.forEach((name, histogram) -> {
            if (histogram.count > 0) rows.put(name, histogram.row());
        });
        return rows;
    }

    /** The threads that waited longest for a core, with their shares of the phase in percent. */
    public Map<String, Map<String, Double>> waitingThreads(double seconds) {
        Map<String, Map<String, Double>> all = new HashMap<>();
        samples.forEach((node, own) -> own.forEach((name, value) -> {
            if (name.startsWith(THREADS))
                all.computeIfAbsent(node + " " + label(name, "thread"), _ -> new TreeMap<>())
                        .put(label(name, "state"), 100 * value / seconds);
        }));
        Map<String, Map<String, Double>> rows = new LinkedHashMap<>();
        all.entrySet().stream()
                .sorted(Comparator.comparingDouble(thread -> -thread.getValue().getOrDefault("waiting", 0.0)))
                .limit(THREADS_SHOWN)
                .forEach(thread -> rows.put(thread.getKey(), thread.getValue()));
        return rows;
    }

    static NodeTimes ofAll(List<NodeTimes> machines) {
        Map<String, Map<String, Double>> all = new TreeMap<>();
        machines.forEach(machine -> all.putAll(machine.samples));
        return new NodeTimes(all);
    }

    /** Empty if the sample has none of that name. */
    private static String label(String sample, String name) {
        Matcher label = Pattern.compile("[{,]" + name + "=\"([^\"]*)\"").matcher(sample);
        return label.find() ? label.group(1) : "";
    }

    private static final class Histogram {
        private final Map<Double, Double> atMost = new TreeMap<>();
        private double sum = Double.NaN;
        private double count;

        void add(String part, String bound, double value) {
            switch (part) {
                case "sum" -> sum = value;
                case "count" -> count = value;
                default ->
                    atMost.put(bound.equals("+Inf") ? Double.POSITIVE_INFINITY : Double.parseDouble(bound), value);
            }
        }

        Map<String, Double> row() {
            double p99 = atMost.entrySet().stream()
                    .filter(bucket -> bucket.getValue() >= 0.99 * count)
                    .mapToDouble(Map.Entry::getKey)
                    .findFirst()
                    .orElse(Double.NaN);
            return new TreeMap<>(Map.of("count", count, "meanMs", 1000 * sum / count, "p99Ms", 1000 * p99));
        }
    }
}
