package io.kestrel.client;

import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The only class that needs OpenTelemetry, and so is loaded only if that is there. It does not use the global propagator, which
 * Spring Boot never sets, and which would put baggage into the log for good.
 */
final class OpenTelemetryContext {
    private static final TextMapGetter<Map<String, String>> FROM_METADATA = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Map<String, String> metadata) {
            return metadata.keySet();
        }

        @Override
        public @Nullable String get(@Nullable Map<String, String> metadata, String name) {
            return metadata == null ? null : metadata.get(name);
        }
    };

    private OpenTelemetryContext() {}

    /** Empty outside a span. */
    static Map<String, String> current() {
        if (!Span.current().getSpanContext().isValid()) return Map.of();
        Map<String, String> metadata = new HashMap<>();
        W3CTraceContextPropagator.getInstance()
                .inject(Context.current(), metadata, (carrier, name, value) -> metadata.put(name, value));
        return metadata;
    }

    @SuppressWarnings("MustBeClosedChecker") // The caller closes it.
    static Traces.Scope makeCurrent(Map<String, String> metadata) {
        return W3CTraceContextPropagator.getInstance()
                .extract(Context.current(), metadata, FROM_METADATA)
                .makeCurrent()::close;
    }
}
