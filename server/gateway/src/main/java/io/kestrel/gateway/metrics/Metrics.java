package io.kestrel.gateway.metrics;

import com.sun.management.ThreadMXBean;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.gateway.views.ViewReports;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import io.kestrel.node.api.Administration;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Every figure is read from one status, when Prometheus asks, so serving clients never touches Micrometer. It is made at
 * the first scrape: a node that nobody scrapes does not even load these classes.
 */
public final class Metrics {
    private static final long YEAR_SECONDS = 365L * 24 * 3600;

    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final AdmissionControl admission;
    private final Administration admin;
    private Figures figures;
    private Administration.DiskSpace disk;
    private Administration.Timings timings;

    public Metrics(AdmissionControl admission, Administration admin, ViewReports views) {
        this.admission = admission;
        this.admin = admin;
        figures = new Figures(admission.store().status());
        disk = admin.diskSpace();
        timings = admin.timings();
        addTraffic();
        addStages();
        addReplication();
        addSpares();
        addDiskAndHealing();
        addArchive();
        if (figures.find("localLog") != null) addLocalLog();
        addFollowUps();
        addJvm();
        ConsumerGauge.all(() -> figures).forEach(registry.getPrometheusRegistry()::register);
        ViewGauge.all(() -> views.list(figures.status().head())).forEach(registry.getPrometheusRegistry()::register);
    }

    /** Blocks. */
    public synchronized byte[] scrape() {
        figures = new Figures(admission.store().status());
        disk = admin.diskSpace();
        timings = admin.timings();
        return registry.scrape().getBytes(StandardCharsets.UTF_8);
    }

    private void addTraffic() {
        for (String answer :
                List.of("committed", "duplicate", "conflict", "declined", "refused", "unknown", "invalid")) {
            counter(
                    "appends",
                    "Appends from this node's clients, by answer",
                    detail("traffic.appends." + answer),
                    "answer",
                    answer);
        }
        for (String outcome : List.of("answered", "failed")) {
            counter(
                    "reads",
                    "Reads and key look-ups from this node's clients",
                    detail("traffic.reads." + outcome),
                    "outcome",
                    outcome);
        }
        histogram(
                "append_duration_seconds",
                "Latency of appends and groups inside the node, sampled",
                "traffic.appendWaits");
        histogram(
                "read_duration_seconds",
                "Latency of reads inside the node, sampled; for a streamed read, until its head is known",
                "traffic.readWaits");
        counter(
                "requests_shed",
                "Requests refused by admission control, since their connection had too much waiting or in flight",
                admission::shed);
        counter("crowd_waits", "Appends that waited behind a crowd on their tag", admission::heldInCrowds);
        gauge("rules", "Rules in force", detail("rules.count"));
        registry.getPrometheusRegistry().register(new RuleDeclines(() -> figures));
        gauge("subscriptions", "Open subscriptions", detail("subscriptions"));
        gauge("in_flight_bytes", "Bytes held by requests and unwritten answers", admission::bytesInFlight);
    }

    private void addStages() {
        histograms("append_stage_seconds", "Time that appends spend in each stage on this node, sampled", () -> {
            Map<Labels, Map<?, ?>> stages = new HashMap<>();
            timings.stages().forEach((stage, times) -> stages.put(Labels.of("stage", stage), times));
            return stages;
        });
        histogram("log_sync_seconds", "Time to write and sync entries of the log", () -> timings.logSyncs());
        histogram("peer_round_trip_seconds", "Round trips of this node's heartbeats", () -> timings.peerRoundTrips());
        registry.getPrometheusRegistry().register(new VoterGauge(() -> figures));
        registry.getPrometheusRegistry().register(new ThreadTimes(Path.of("/proc/self/task")));
    }

    private void addReplication() {
        flag("ready", "Whether this node serves clients", NodeStatus::ready);
        flag("is_leader", "Whether this node leads", status -> status.role() == NodeStatus.Role.LEADER);
        flag("has_leader", "Whether this node knows a leader", status -> status.leader() != null);
        gauge(
                "term",
                "The Raft term, which rises with every election",
                () -> figures.status().term());
        gauge(
                "voters",
                "Voters in the cluster",
                () -> figures.status().members().stream().filter(Member::voter).count());
        gauge(
                "zone_critical",
                "Whether one zone holds so many voters that nothing commits without it",
                () -> figures.find("zones.critical") == null ? 0 : 1);
        gauge(
                "certificate_expires_in_seconds",
                "Until the first certificate from this node's own up to its authority's expires; NaN without TLS",
                () -> figures.find("certificate.expiresInSeconds") instanceof Number seconds ? seconds : Double.NaN);
        gauge("head_position", "The last committed position that this node has", this::head);
        gauge(
                "index_lag_events",
                "Events that this node has, but has not yet indexed",
                () -> Math.max(0, head() - figures.number("indexHead")));
        gauge("replica_lag_events", "Events by which a read replica is behind", detail("tree.lagEvents"));
        gauge(
                "replica_lag_seconds",
                "How long ago a read replica last held every commit",
                () -> figures.number("tree.stalenessMillis") / 1000);
    }

    /** A read replica knows of none. */
    private void addSpares() {
        gauge(
                "spares",
                "Spares that this voter has heard from in the last hour",
                () -> listed("spares.nodes").size());
        gauge(
                "spares_ready",
                "Those that could take a voter's place now",
                () -> listed("spares.nodes").stream()
                        .filter(each -> each instanceof Map<?, ?> spare && "ready".equals(spare.get("state")))
                        .count());
        gauge(
                "undeclared_disks",
                "Former voters whose disks count as old among five, until an operator declares them emptied",
                () -> listed("spares.undeclaredDisks").size());
    }

    private List<?> listed(String path) {
        return figures.find(path) instanceof List<?> all ? all : List.of();
    }

    private void addDiskAndHealing() {
        gauge("disk_free_bytes", "Free space for the data folder", () -> disk.freeBytes());
        gauge("disk_size_bytes", "The size of the data folder's volume", () -> disk.totalBytes());
        gauge(
                "disk_full_in_seconds",
                "Until the disk is full, at the rate of the last hour; a year if it is more, or not filling",
                () -> figures.find("diskSpace.fullInSeconds") instanceof Number seconds
                        ? Math.min(seconds.longValue(), YEAR_SECONDS)
                        : YEAR_SECONDS);
        counter("compressed_segments", "Segments that this node has compressed", detail("compression.segments"));
        counter("compression_saved_bytes", "Disk space that this has freed", detail("compression.savedBytes"));
        gauge(
                "disk_troubled",
                "Whether the disk is full, stalled or damaged",
                () -> figures.find("disk") instanceof String state && !state.equals("fit") ? 1 : 0);
        gauge("damaged_segments", "Segments with damage that is not yet repaired", detail("healing.damagedSegments"));
        counter("repaired_entries", "Damaged entries fetched again", detail("healing.repairedEntries"));
        counter(
                "divergences",
                "Times that this node's log differed from the majority's",
                detail("healing.suffixesSetAside"));
        gauge(
                "lost_suffixes",
                "Suffixes with committed entries that this node has cut, and that no operator has cleared",
                detail("cutSuffixes.lost"));
        counter("index_rebuilds", "Times that the index was thrown away", detail("indexRebuilds"));
        counter("scrubbed_bytes", "Bytes read by the scrubber", detail("healing.scrubbedBytes"));
    }

    /** Only a voter that is ready and has an archive can say, so the others give no number. */
    private void addArchive() {
        archiveGauge(
                "archive_lag_seconds",
                "The age of the oldest commit that the archive is not known to have",
                () -> figures.number("archive.lagMs") / 1000);
        archiveGauge("archive_position", "The last position known to be in the archive", detail("archive.position"));
        archiveGauge(
                "archive_failing",
                "Whether this voter's last attempt to list or extend the archive failed",
                () -> figures.find("archive.failures") instanceof List<?> failures && !failures.isEmpty() ? 1 : 0);
    }

    private void archiveGauge(String name, String help, Supplier<Number> value) {
        gauge(name, help, () -> figures.find("archive") == null ? Double.NaN : value.get());
    }

    private void addLocalLog() {
        gauge("local_log_bytes", "What a small replica's segments take on its disk", detail("localLog.bytes"));
        gauge("local_log_first_position", "Its oldest event that is on its disk", detail("localLog.firstPosition"));
        gauge("old_log_cached_bytes", "Older entries that it holds in memory", detail("localLog.cachedBytes"));
        for (String source : List.of("archive", "peer"))
            counter(
                    "old_log_fetched_bytes",
                    "Older entries that it has fetched, by source",
                    detail("localLog." + source + "Bytes"),
                    "source",
                    source);
        counter("old_log_failed_fetches", "Fetches that no source answered", detail("localLog.failedFetches"));
    }

    private void addFollowUps() {
        gauge("follow_ups_pending", "Follow-ups that have not ended", detail("followUps.pending"));
        for (String outcome : List.of("committed", "dropped", "declined"))
            counter(
                    "follow_ups",
                    "Follow-ups that have ended in this log, by outcome",
                    detail("followUps." + outcome),
                    "outcome",
                    outcome);
        gauge(
                "follow_ups_unsettled",
                "Declined follow-ups that have been neither retried nor dismissed",
                detail("followUps.unsettled"));
        gauge(
                "follow_ups_overdue_seconds",
                "For how long the next follow-up has been due",
                () -> figures.number("followUps.overdueMs") / 1000);
        gauge(
                "clock_held_back_seconds",
                "A step forward of the clocks that waits for `kestrel confirm-clock`",
                () -> figures.number("clockHeldBackMs") / 1000);
    }

    private void addJvm() {
        List.of(
                        new JvmMemoryMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
        if (ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads)
            counter("allocated_bytes", "Bytes allocated on the heap", threads::getTotalThreadAllocatedBytes);
        // Micrometer's own binder would allocate a report at every collection.
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            counter(
                    "gc_seconds",
                    "Time spent collecting garbage",
                    () -> collector.getCollectionTime() / 1e3,
                    "collector",
                    collector.getName());
        }
    }

    private long head() {
        return figures.status().head().value();
    }

    private Supplier<Number> detail(String path) {
        return () -> figures.number(path);
    }

    private void flag(String name, String help, Predicate<NodeStatus> test) {
        gauge(name, help, () -> test.test(figures.status()) ? 1 : 0);
    }

    private void gauge(String name, String help, Supplier<Number> value) {
        Gauge.builder("kestrel_" + name, value).description(help).register(registry);
    }

    private void counter(String name, String help, Supplier<Number> value, String... labels) {
        FunctionCounter.builder("kestrel_" + name, this, _ -> value.get().doubleValue())
                .description(help)
                .tags(labels)
                .register(registry);
    }

    private void histogram(String name, String help, String path) {
        histograms(
                name,
                help,
                () -> figures.find(path) instanceof Map<?, ?> waits ? Map.of(Labels.EMPTY, waits) : Map.of());
    }

    private void histogram(String name, String help, Supplier<Map<String, Object>> waits) {
        histograms(name, help, () -> Map.of(Labels.EMPTY, waits.get()));
    }

    private void histograms(String name, String help, Supplier<Map<Labels, Map<?, ?>>> series) {
        registry.getPrometheusRegistry().register(new WaitHistogram("kestrel_" + name, help, series));
    }
}
