package io.kestrel.gateway.metrics;

import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;

/** A histogram that the node has counted already, which Micrometer has no meter for. */
record WaitHistogram(String name, String help, String path, Supplier<Figures> figures) implements Collector {
    @Override
    public MetricSnapshot collect() {
        Figures now = figures.get();
        var histogram = HistogramSnapshot.builder().name(name).help(help);
        long[] counts = Arrays.stream(now.numbers(path + ".counts"))
                .mapToLong(Math::round)
                .toArray();
        if (counts.length == 0) return histogram.build();
        double[] bounds = DoubleStream.concat(
                        Arrays.stream(now.numbers(path + ".boundsMicros")).map(micros -> micros / 1e6),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        return histogram
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts))
                        .sum(now.number(path + ".sumMicros") / 1e6)
                        .build())
                .build();
    }
}
