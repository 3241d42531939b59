package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A series for each of the few rules that the status names, so ten thousand rules do not make ten thousand series. */
record RuleDeclines(Supplier<Figures> figures) implements Collector {
    @Override
    public MetricSnapshot collect() {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name("kestrel_rule_declines")
                .help("Appends that this node declined as leader, for the rules that declined most");
        List<?> active = figures.get().find("rules.active") instanceof List<?> rules ? rules : List.of();
        for (Object each : active) {
            if (!(each instanceof Map<?, ?> rule && rule.get("declined") instanceof Number declined)) continue;
            counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                    .labels(Labels.of("rule", String.valueOf(rule.get("name"))))
                    .value(declined.doubleValue())
                    .build());
        }
        return counter.build();
    }
}
