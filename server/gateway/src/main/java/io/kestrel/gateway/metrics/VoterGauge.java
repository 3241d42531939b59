package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How the voters compare. Each voter speaks of all, since a slow one may not answer its scrape in time. */
record VoterGauge(Supplier<Figures> figures) implements MultiCollector {
    @Override
    public MetricSnapshots collect() {
        GaugeSnapshot.Builder slow = GaugeSnapshot.builder()
                .name("kestrel_slow_voter")
                .help("1 for a voter whose processor, disk or link is much slower than a majority's");
        if (figures.get().find("slowVoters") instanceof List<?> named) {
            for (Object each : named) {
                if (each instanceof Map<?, ?> one) slow.dataPoint(point(one.get("id"), one.get("part"), 1));
            }
        }
        GaugeSnapshot.Builder waits = GaugeSnapshot.builder()
                .name("kestrel_voter_wait_seconds")
                .help(
                        "The mean wait for each voter's processor, disk and link, in the worst of the last three seconds");
        if (figures.get().find("voterWaits") instanceof Map<?, ?> byVoter) {
            byVoter.forEach((voter, parts) -> {
                for (String part : List.of("processor", "disk", "link")) {
                    if (parts instanceof Map<?, ?> all
                            && all.get(part) instanceof Map<?, ?> range
                            && range.get("worstMicros") instanceof Number micros)
                        waits.dataPoint(point(voter, part, micros.doubleValue() / 1e6));
                }
            });
        }
        return MetricSnapshots.of(slow.build(), waits.build());
    }

    private static GaugeSnapshot.GaugeDataPointSnapshot point(
            @Nullable Object voter, @Nullable Object part, double value) {
        return GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("voter", String.valueOf(voter), "part", String.valueOf(part)))
                .value(value)
                .build();
    }
}
