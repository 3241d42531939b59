package io.kestrel.lab.bench;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import io.kestrel.lab.bench.hosts.Machines;
import io.kestrel.lab.bench.measure.Timeline;
import io.kestrel.lab.bench.measure.Timeline.Chart;
import io.kestrel.lab.bench.report.HtmlReport;
import io.kestrel.lab.bench.report.LostNode;
import io.kestrel.lab.bench.report.Numbers;
import io.kestrel.lab.bench.report.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One run of one scenario: its options, its report, its progress lines and its temporary folder. */
public final class Run implements AutoCloseable {
    private static final int PROGRESS_EVERY_SECONDS = Integer.getInteger("kestrel.bench.progress", 5);
    /** An event's tags, key and framing once compressed, its index entries, and room to compact those. */
    private static final int OVERHEAD_BYTES = 80;

    private static final int COMPRESSION_OF_DATA = 4;

    private final BenchOptions options;
    private final Consumer<String> progress;
    private final Machines machines;
    private final Report report;
    private final Path folder;
    private final Path reports;
    private final Map<String, Timeline> timelines = new LinkedHashMap<>();
    private final Thread cleanUpOnSignal = new Thread(this::cleanUpAfterSignal, "bench-clean-up");
    private int folders;

    /** @param reports a folder for what is kept: the page with the plots, and the nodes' output */
    public Run(String scenario, BenchOptions options, Machines machines, Path reports, Consumer<String> progress) {
        this.reports = reports;
        this.options = options;
        this.machines = machines;
        this.progress = progress;
        report = new Report(scenario, options.seed());
        options.otherBuild()
                .ifPresent(build -> report.figure("nodeBuild", build.lib().toString()));
        try {
            folder = Files.createTempDirectory(Files.createDirectories(options.dir()), "kestrel-bench-")
                    .toAbsolutePath();
        } catch (IOException e) {
            throw new ClusterException("Cannot make a folder in " + options.dir() + ". Choose another with --dir.", e);
        }
        Runtime.getRuntime().addShutdownHook(cleanUpOnSignal);
    }

    public BenchOptions options() {
        return options;
    }

    public Machines machines() {
        return machines;
    }

    public Report report() {
        return report;
    }

    public void say(String line) {
        progress.accept(line);
    }

    /** A path for one part of the run. Nothing is there yet, and nothing will be after the run. */
    public Path newFolder(String name) {
        return folder.resolve(++folders + "-" + name);
    }

    /** Its plots go into the report under {@code title}, and its samples into the progress lines. */
    public Timeline newTimeline(String title) {
        var timeline = new Timeline(this::showProgress);
        timelines.put(title, timeline);
        return timeline;
    }

    /** Of a store that may not compress them. */
    public boolean hasDiskFor(double events, int dataBytes) {
        return hasDisk(diskBytesFor(events, dataBytes * COMPRESSION_OF_DATA));
    }

    /** A disk that fills up half way would waste the run, and trouble whatever else uses it. */
    public void requireDiskFor(double events, int dataBytes) {
        if (hasDisk(diskBytesFor(events, dataBytes))) return;
        throw new ClusterException(
                "This run needs about %.0f GB in %s, which has %.0f GB free. Use --dir, --scale or --seconds."
                        .formatted(diskBytesFor(events, dataBytes) / 1e9, options.dir(), freeDiskBytes() / 1e9));
    }

    /** Together with any other machines, after the scenario. Only a subscriber's lag depends on their clocks. */
    public void reportMachines() {
        if (!machines.areSeveral()) return;
        List<LostNode[]> lost = machines.fromAll(report.lostNodes().toArray(LostNode[]::new), LostNode[].class);
        for (int machine = 0; machine < lost.size(); machine++) {
            if (machine != machines.own()) List.of(lost.get(machine)).forEach(report::lost);
        }
        DoubleSummaryStatistics clocks =
                machines.fromAll(machines.compareClocks().toFirstWallMillis(), Double.class).stream()
                        .mapToDouble(Double::doubleValue)
                        .summaryStatistics();
        report.figure("machines", clocks.getCount()).figure("clockSkewMs", clocks.getMax() - clocks.getMin());
    }

    public Path writeHtml() {
        try {
            return Files.writeString(
                    Files.createDirectories(reports).resolve("index.html"), HtmlReport.render(report, timelines));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A path among what is kept of the run. Nothing is there yet. */
    public Path keptFolder(String name) {
        return reports.resolve(name);
    }

    /** The nodes run in their folder of logs, so it also holds whatever a profiler wrote. */
    public void keepLogs(Path cluster) {
        if (!Files.isDirectory(cluster.resolve("logs"))) return;
        try {
            Folders.copy(
                    cluster.resolve("logs"), Files.createDirectories(reports).resolve(cluster.getFileName()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        timelines.values().forEach(Timeline::close);
        try {
            Runtime.getRuntime().removeShutdownHook(cleanUpOnSignal);
        } catch (IllegalStateException endingAlready) {
            return;
        }
        Folders.delete(folder);
    }

    private boolean hasDisk(double bytes) {
        return !options.connect().isEmpty() || bytes < freeDiskBytes();
    }

    private double diskBytesFor(double events, int dataBytes) {
        return events
                * ((double) dataBytes / COMPRESSION_OF_DATA + OVERHEAD_BYTES)
                * machines.votersHere(options.nodes());
    }

    private double freeDiskBytes() {
        try {
            return (double) Files.getFileStore(folder).getUsableSpace();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void showProgress(Timeline timeline) {
        long second = Math.round(timeline.seconds());
        Map<String, Double> rates = timeline.latest(Chart.RATE);
        rates.values().removeIf(rate -> rate == 0);
        if (second % PROGRESS_EVERY_SECONDS != 0) return;
        Map<String, Double> waits = timeline.latest(Chart.WAIT);
        say("%4d s  a second: %s%s"
                .formatted(
                        second,
                        rates.isEmpty() ? "nothing" : Numbers.describe(rates),
                        waits.isEmpty() ? "" : " | p99 ms: " + Numbers.describe(waits)));
    }

    /** After Ctrl-C. The processes go first, or they would write new files while the old ones are deleted. */
    private void cleanUpAfterSignal() {
        for (ProcessHandle child : ProcessHandle.current().descendants().toList()) {
            child.destroyForcibly();
            child.onExit().completeOnTimeout(child, 1, TimeUnit.SECONDS).join();
        }
        Folders.delete(folder);
    }
}
