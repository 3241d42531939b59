package io.kestrel.client;

import io.kestrel.model.Append;
import io.kestrel.model.AppendExtras;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Group;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.StoredEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Carries W3C trace context from an append to whoever handles its events, in their metadata. It does nothing unless the
 * application has OpenTelemetry's API.
 */
public final class Traces {
    private static final String PARENT = "traceparent";
    static final boolean HAS_OPEN_TELEMETRY = isPresent("io.opentelemetry.api.trace.Span");
    private static final Scope UNTRACED = () -> {};

    /** Close it on the thread that opened it. */
    public interface Scope extends AutoCloseable {
        @Override
        void close();
    }

    private Traces() {}

    /**
     * Makes the span under which the event was appended current, so that new spans and appends join its trace. Workers, and
     * views that handle one event at a time, do this by themselves.
     */
    public static Scope resume(StoredEvent event) {
        if (!HAS_OPEN_TELEMETRY) return UNTRACED;
        Map<String, String> metadata = event.event().metadata();
        return metadata.containsKey(PARENT) ? OpenTelemetryContext.makeCurrent(metadata) : UNTRACED;
    }

    /** Gives an append this thread's trace context as it is now. Any thread may use the result. */
    static UnaryOperator<Append> capture() {
        Map<String, String> context = current();
        return context.isEmpty()
                ? UnaryOperator.identity()
                : append -> ifValid(add(context, append), append, Limits::validate);
    }

    static Group addTo(Group group) {
        Map<String, String> context = current();
        if (context.isEmpty()) return group;
        var traced = new Group(
                group.shared(),
                group.members().stream().map(member -> add(context, member)).toList());
        return ifValid(traced, group, Limits::validate);
    }

    /** The context must never be what makes a request too large. */
    private static <T> T ifValid(T traced, T plain, Consumer<T> validation) {
        try {
            validation.accept(traced);
            return traced;
        } catch (InvalidRequestException e) {
            return plain;
        }
    }

    private static Map<String, String> current() {
        return HAS_OPEN_TELEMETRY ? OpenTelemetryContext.current() : Map.of();
    }

    private static Append add(Map<String, String> context, Append append) {
        AppendExtras extras = append.extras();
        FollowUp later = extras.followUp();
        if (later != null) {
            var traced = new FollowUp(later.delay(), add(context, later.events()), later.unless());
            extras = new AppendExtras(extras.notAfter(), traced, extras.ack(), extras.pick());
        }
        return new Append(
                add(context, append.events()),
                append.condition(),
                append.limits(),
                append.key(),
                append.wantsMissed(),
                append.neverSent(),
                extras);
    }

    private static List<Event> add(Map<String, String> context, List<Event> events) {
        return events.stream().map(event -> add(context, event)).toList();
    }

    private static Event add(Map<String, String> context, Event event) {
        if (event.metadata().containsKey(PARENT)) return event;
        Map<String, String> metadata = new HashMap<>(event.metadata());
        metadata.putAll(context);
        return event.withMetadata(metadata);
    }

    private static boolean isPresent(String className) {
        try {
            Class.forName(className, false, Traces.class.getClassLoader());
            return true;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }
}
