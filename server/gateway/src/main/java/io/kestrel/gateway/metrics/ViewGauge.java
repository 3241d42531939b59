package io.kestrel.gateway.metrics;

import io.kestrel.gateway.views.ViewReports.Entry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** One figure of read views, with a series for each version that has reported. */
record ViewGauge(String name, String help, ToDoubleFunction<Entry> value, Supplier<List<Entry>> views)
        implements Collector {
    static List<ViewGauge> all(Supplier<List<Entry>> views) {
        return List.of(
                new ViewGauge("lag_events", "Events of the log after a view's position", Entry::lagEvents, views),
                new ViewGauge("lag_seconds", "The age of the first of those events", Entry::lagSeconds, views),
                new ViewGauge(
                        "parked_events",
                        "Events that it has set aside",
                        view -> view.report().parked(),
                        views),
                new ViewGauge("running", "0 if it has stopped or is silent", view -> isRunning(view) ? 1 : 0, views));
    }

    @Override
    public MetricSnapshot collect() {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("kestrel_view_" + name).help(help);
        for (Entry view : views.get()) {
            String version = Integer.toString(view.report().version());
            gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                    .labels(Labels.of("view", view.report().name(), "version", version))
                    .value(value.applyAsDouble(view))
                    .build());
        }
        return gauge.build();
    }

    private static boolean isRunning(Entry view) {
        return view.state().equals("live") || view.state().equals("building");
    }
}
