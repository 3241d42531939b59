package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Histograms that the node has counted already, which Micrometer has no meter for.
 *
 * @param series each with {@code boundsMicros}, {@code counts} and {@code sumMicros}
 */
record WaitHistogram(String name, String help, Supplier<Map<Labels, Map<?, ?>>> series) implements Collector {
    @Override
    public MetricSnapshot collect() {
        var histogram = HistogramSnapshot.builder().name(name).help(help);
        series.get().forEach((labels, waits) -> {
            double[] bounds = DoubleStream.concat(
                            numbersIn(waits.get("boundsMicros")).map(micros -> micros / 1e6),
                            DoubleStream.of(Double.POSITIVE_INFINITY))
                    .toArray();
            long[] counts =
                    numbersIn(waits.get("counts")).mapToLong(Math::round).toArray();
            if (counts.length == 0) return;
            histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                    .labels(labels)
                    .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                    .sum(waits.get("sumMicros") instanceof Number micros ? micros.doubleValue() / 1e6 : 0)
                    .build());
        });
        return histogram.build();
    }

    private static DoubleStream numbersIn(@Nullable Object list) {
        return list instanceof List<?> numbers
                ? numbers.stream().mapToDouble(each -> ((Number) each).doubleValue())
                : DoubleStream.empty();
    }
}
