package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One figure of the status's consumers, with a series for each. */
record ConsumerGauge(String name, String help, String field, double scale, Supplier<Figures> figures)
        implements Collector {
    static List<ConsumerGauge> all(Supplier<Figures> figures) {
        return List.of(
                new ConsumerGauge("lag_events", "Matching events that are not yet settled", "lagEvents", 1, figures),
                new ConsumerGauge("lag_seconds", "The age of the oldest of those", "lagMillis", 1e-3, figures),
                new ConsumerGauge(
                        "parked_messages", "Messages that have used up their attempts", "parked", 1, figures));
    }

    @Override
    public MetricSnapshot collect() {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("kestrel_consumer_" + name).help(help);
        for (Object each : consumers()) {
            if (each instanceof Map<?, ?> consumer && consumer.get(field) instanceof Number value)
                gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("consumer", String.valueOf(consumer.get("name"))))
                        .value(scale * value.doubleValue())
                        .build());
        }
        return gauge.build();
    }

    /** None on a node that knows no leader, whose figures may be old. */
    private List<?> consumers() {
        Figures now = figures.get();
        if (now.status().leader() == null) return List.of();
        return Stream.of("consumers", "consumersBeingCounted")
                .flatMap(list -> now.find(list) instanceof List<?> all ? all.stream() : Stream.empty())
                .toList();
    }
}
