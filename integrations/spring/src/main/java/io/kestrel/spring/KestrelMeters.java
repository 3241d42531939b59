package io.kestrel.spring;

import io.kestrel.client.ClientStats;
import io.kestrel.client.KestrelClient;
import io.kestrel.views.View;
import io.kestrel.views.ViewStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.function.ToDoubleFunction;

/** Shows what the client and the views count anyway, and so adds nothing to a call. */
final class KestrelMeters implements MeterBinder {
    private final KestrelClient client;
    private final KestrelViews views;

    KestrelMeters(KestrelClient client, KestrelViews views) {
        this.client = client;
        this.views = views;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        counter("appends", "Appends and groups sent", ClientStats::appends).register(registry);
        counter("reads", "Reads and key look-ups sent", ClientStats::reads).register(registry);
        counter("resends", "Further attempts at a request", ClientStats::resends)
                .register(registry);
        counter("conflicts", "Appends that lost to a rival", ClientStats::conflicts)
                .register(registry);
        counter("leader.changes", "New leaders learnt of", ClientStats::leaderChanges)
                .register(registry);
        for (View view : views.definitions()) {
            gauge(view, "lag.events", "Events after the view's position", ViewStatus::lagEvents)
                    .register(registry);
            gauge(
                            view,
                            "lag",
                            "The age of the first of them",
                            status -> status.lagTime().toMillis() / 1e3)
                    .baseUnit("seconds")
                    .register(registry);
            gauge(view, "parked", "Events set aside after failing", ViewStatus::parked)
                    .register(registry);
            gauge(
                            view,
                            "stopped",
                            "1 if it needs a person",
                            status -> status.state() == ViewStatus.State.STOPPED ? 1 : 0)
                    .register(registry);
        }
    }

    private FunctionCounter.Builder<?> counter(String name, String meaning, ToDoubleFunction<ClientStats> value) {
        return FunctionCounter.builder("kestrel.client." + name, client, each -> value.applyAsDouble(each.stats()))
                .description(meaning);
    }

    /** The server's own metrics begin with kestrel_view, and the two may meet in one Prometheus. */
    private Gauge.Builder<?> gauge(View view, String name, String meaning, ToDoubleFunction<ViewStatus> value) {
        return Gauge.builder("kestrel.client.view." + name, () -> valueOf(view, value))
                .description(meaning)
                .tags("view", view.name(), "version", Integer.toString(view.version()));
    }

    private double valueOf(View view, ToDoubleFunction<ViewStatus> value) {
        return views.all().stream()
                .filter(running -> running.view().name().equals(view.name())
                        && running.view().version() == view.version())
                .mapToDouble(running -> value.applyAsDouble(running.status()))
                .findAny()
                .orElse(Double.NaN);
    }
}
