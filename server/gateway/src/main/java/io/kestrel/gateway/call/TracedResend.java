package io.kestrel.gateway.call;

import com.google.protobuf.CodedOutputStream;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.api.Snapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recognises a retry that has new trace context, and so another {@link ResendKey}. */
public final class TracedResend {
    private TracedResend() {}

    /** Without ids, the trace context may be all that tells two rivals apart. */
    private static boolean isPossible(List<Event> events) {
        return ResendKey.areIdentified(events) && events.stream().anyMatch(Event::hasTraceContext);
    }

    /**
     * A key that leaves the trace context out. Earlier releases make the whole request's key, so that one is kept while such a node
     * may get the resend, or if the log has it.
     *
     * @param onlyConditional whether it has a condition and no tracking position
     * @param rest what the request holds beside its events
     */
    public static String keyFor(
            Call call, String ofWholeRequest, List<Event> events, boolean onlyConditional, Supplier<byte[]> rest) {
        if (!isPossible(events) || isSettled(call, ofWholeRequest)) return ofWholeRequest;
        // After that fresh read, this node knows of any upgrade under which an earlier attempt committed.
        if (call.entryFormat() < (onlyConditional ? EntryFormat.EXTENDED_RECORDS : EntryFormat.CHAINED_ENTRIES))
            return ofWholeRequest;
        return Objects.requireNonNull(ResendKey.of("untraced", () -> untraced(events, rest.get()), events));
    }

    private static boolean isSettled(Call call, String key) {
        KeyLookup known = call.lookUp(key, Consistency.FRESH);
        return known.committed() != null || known.declined() != null;
    }

    /** Keys hold for the life of the log, so this layout never changes. */
    private static byte[] untraced(List<Event> events, byte[] rest) {
        var bytes = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(bytes);
        try {
            for (Event event : events) {
                out.writeString(1, String.valueOf(event.id()));
                out.writeString(2, event.type());
                for (String tag : event.tags()) out.writeString(3, tag);
                out.writeByteArray(4, event.data().toByteArray());
                for (var entry : new TreeMap<>(event.metadata()).entrySet()) {
                    if (Event.isTraceContext(entry.getKey())) continue;
                    out.writeString(5, entry.getKey());
                    out.writeString(6, entry.getValue());
                }
                for (var amount : new TreeMap<>(event.amounts()).entrySet()) {
                    out.writeString(8, amount.getKey());
                    out.writeInt64(9, amount.getValue());
                }
            }
            out.writeByteArray(7, rest);
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /**
     * The last position of these events, if they are stored under the whole request's key of another attempt. Otherwise null. That
     * attempt met the condition, so the first event that now breaks it would be one of its own.
     *
     * @param first that event, or null if there is none
     */
    public static @Nullable Position find(Call call, List<Event> events, Supplier<@Nullable StoredEvent> first) {
        if (!isPossible(events) || !(first.get() instanceof StoredEvent breaking)) return null;
        Snapshot log = call.snapshot(Consistency.atLeast(breaking.position()));
        int index =
                events.stream().map(Event::id).toList().indexOf(breaking.event().id());
        long before = breaking.position().value() - index - 1;
        if (index < 0 || before < 0) return null;

        return call.holds(log, before, events) ? Position.of(before + events.size()) : null;
    }
}
