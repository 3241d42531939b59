package io.kestrel.gateway.metrics;

import io.kestrel.model.Member;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How the voters compare. Each voter speaks of all, since a slow one may not answer its scrape in time. */
record VoterGauge(Supplier<Figures> figures) implements MultiCollector {
    @Override
    public MetricSnapshots collect() {
        GaugeSnapshot.Builder slow = GaugeSnapshot.builder()
                .name("kestrel_slow_voter")
                .help("Whether a voter's processor, disk or link is much slower than a majority's");
        GaugeSnapshot.Builder waits = GaugeSnapshot.builder()
                .name("kestrel_voter_wait_seconds")
                .help("The mean wait for it in the worst of the last three seconds; NaN if that is not known");
        Figures now = figures.get();
        for (Member member : now.status().members()) {
            if (!member.voter()) continue;
            for (String part : List.of("processor", "disk", "link")) {
                slow.dataPoint(point(member.id(), part, isSlow(now, member.id(), part) ? 1 : 0));
                waits.dataPoint(point(member.id(), part, waitSeconds(now, member.id(), part)));
            }
        }
        return MetricSnapshots.of(slow.build(), waits.build());
    }

    private static boolean isSlow(Figures now, String voter, String part) {
        return now.find("slowVoters") instanceof List<?> named
                && named.stream()
                        .anyMatch(each -> each instanceof Map<?, ?> one
                                && voter.equals(one.get("id"))
                                && part.equals(one.get("part")));
    }

    private static double waitSeconds(Figures now, String voter, String part) {
        return now.find("voterWaits") instanceof Map<?, ?> byVoter
                        && byVoter.get(voter) instanceof Map<?, ?> parts
                        && parts.get(part) instanceof Map<?, ?> range
                        && range.get("worstMicros") instanceof Number micros
                ? micros.doubleValue() / 1e6
                : Double.NaN;
    }

    private static GaugeSnapshot.GaugeDataPointSnapshot point(String voter, String part, double value) {
        return GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("voter", voter, "part", part))
                .value(value)
                .build();
    }
}
