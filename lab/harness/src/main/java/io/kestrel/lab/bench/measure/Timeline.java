package io.kestrel.lab.bench.measure;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;

/** Samples a run's gauges once a second, for the progress line and the plots. Thread-safe. */
public final class Timeline implements AutoCloseable {
    public record Chart(String title, boolean logarithmic) {
        public static final Chart RATE = new Chart("Per second", false);
        public static final Chart WAIT = new Chart("p99 wait in each second (ms)", true);
        public static final Chart CORES = new Chart("Cores in use", false);
        public static final Chart MEMORY = new Chart("Resident memory (MiB)", false);
    }

    public record Point(double seconds, double value) {}

    public record Mark(double seconds, String label) {}

    private record Gauge(Chart chart, String name, DoubleSupplier source, List<Point> points) {}

    private final long startNanos = System.nanoTime();
    private final List<Gauge> gauges = new ArrayList<>();
    private double plotsEndSeconds = Double.POSITIVE_INFINITY;
    private final List<Mark> marks = new ArrayList<>();
    private final ScheduledExecutorService sampler = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("bench-timeline").daemon().factory());

    /** Calls {@code afterSample} on the sampling thread. */
    public Timeline(Consumer<Timeline> afterSample) {
        sampler.scheduleAtFixedRate(
                () -> {
                    sample();
                    afterSample.accept(this);
                },
                1,
                1,
                TimeUnit.SECONDS);
    }

    /** A source that gives NaN leaves a hole in its line. */
    public synchronized void gauge(Chart chart, String name, DoubleSupplier source) {
        gauges.add(new Gauge(chart, name, source, new ArrayList<>()));
    }

    /** Plots how fast {@code total} grows. */
    public void rate(Chart chart, String name, DoubleSupplier total) {
        gauge(chart, name, new DoubleSupplier() {
            private double lastTotal = total.getAsDouble();
            private double lastSeconds = seconds();

            @Override
            public double getAsDouble() {
                double grown = total.getAsDouble() - lastTotal;
                double elapsed = seconds() - lastSeconds;
                lastTotal += grown;
                lastSeconds += elapsed;
                return elapsed < 0.2 ? Double.NaN : grown / elapsed;
            }
        });
    }

    /** Labels this moment in every plot. */
    public synchronized void mark(String label) {
        marks.add(new Mark(seconds(), label));
    }

    public double seconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    public synchronized List<Mark> marks() {
        return List.copyOf(marks);
    }

    /** The newest sample of each gauge in {@code chart} that has one. */
    public synchronized Map<String, Double> latest(Chart chart) {
        Map<String, Double> latest = new LinkedHashMap<>();
        for (Gauge gauge : gauges) {
            if (!gauge.chart.equals(chart) || gauge.points.isEmpty()) continue;
            double value = gauge.points.getLast().value();
            if (!Double.isNaN(value)) latest.put(gauge.name, value);
        }
        return latest;
    }

    public synchronized Map<Chart, Map<String, List<Point>>> charts() {
        Map<Chart, Map<String, List<Point>>> charts = new LinkedHashMap<>();
        for (Chart first : List.of(Chart.RATE, Chart.WAIT)) charts.put(first, new LinkedHashMap<>());
        for (Gauge gauge : gauges) {
            List<Point> points = gauge.points.stream()
                    .filter(point -> point.seconds <= plotsEndSeconds)
                    .toList();
            if (points.stream().allMatch(point -> Double.isNaN(point.value))) continue;
            charts.computeIfAbsent(gauge.chart, chart -> new LinkedHashMap<>()).put(gauge.name, points);
        }
        charts.values().removeIf(Map::isEmpty);
        return charts;
    }

    /** Later samples still show progress, but stay out of the plots. */
    public synchronized void endPlots() {
        plotsEndSeconds = seconds();
    }

    /** Stops sampling and keeps the samples. */
    @Override
    public void close() {
        sampler.close();
    }

    private synchronized void sample() {
        double now = seconds();
        for (Gauge gauge : gauges) gauge.points.add(new Point(now, gauge.source.getAsDouble()));
    }
}
