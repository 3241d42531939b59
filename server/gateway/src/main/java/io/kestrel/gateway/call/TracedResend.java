package io.kestrel.gateway.call;

import com.google.protobuf.CodedOutputStream;
import io.kestrel.model.AppendResult;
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
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Recognises a retry whose trace context is new, missing or added. One serves a node. */
public final class TracedResend {
    /** Of those with the same first UUID. More are rare, and only their very own resends are then sure to be known. */
    private static final int MOST_COMPARED = 16;
    /** By then every append that got an earlier release's key has had its answer. */
    private static final long SETTLING_NANOS = TimeUnit.MINUTES.toNanos(1);

    /**
     * @param ofWholeRequest the {@link ResendKey} that earlier releases give it
     * @param asStored the events with what the node adds to them
     * @param after that of its condition, if it has one
     * @param rest what the request holds beside its events
     */
    public record Keyless(
            String ofWholeRequest, List<Event> events, List<Event> asStored, Position after, Supplier<byte[]> rest) {}

    private volatile OptionalLong firstUseNanos = OptionalLong.empty();
    private volatile boolean hasEveryEarlierKey;

    TracedResend() {}

    /** Without ids, the trace context may be all that tells two rivals apart. */
    private static boolean isPossible(List<Event> events) {
        return ResendKey.areIdentified(events) && events.stream().anyMatch(Event::hasTraceContext);
    }

    /** A key that leaves the trace context out, unless the log has an earlier release's key for this attempt or another. */
    String keyFor(Call call, Keyless append) {
        if (firstUseNanos.isEmpty()) firstUseNanos = OptionalLong.of(System.nanoTime());
        String untraced = Objects.requireNonNull(
                ResendKey.of("untraced", () -> untraced(append.events, append.rest.get()), append.events));
        // The whole request's key begins with its protocol and its first UUID, whatever the trace.
        String own = append.ofWholeRequest;
        int idAt = own.indexOf(':') + 1;
        var claims =
                new ResendClaims(call, own.substring(0, idAt), own.substring(idAt, own.lastIndexOf(':')), untraced);
        List<String> alike = earlierKeysAndClaims(call, claims);
        if (alike.isEmpty()) return untraced;
        if (claims.isFinal(own)) return own;
        for (String key : alike) {
            if (differsOnlyInItsTrace(call, key, append.asStored)) return key;
        }
        if (isSettled(call, untraced)) return untraced;
        for (String key : alike) {
            if (mayHaveDeclined(call, key, append)) return key;
        }
        return claims.choose();
    }

    /** Another attempt may have closed the key to make way for one that they share. If so, {@link #keyFor} now gives that. */
    public static boolean isAbandoned(AppendResult answer) {
        return answer instanceof AppendResult.Declined declined && declined.reason() instanceof AppendResult.Abandoned;
    }

    private List<String> earlierKeysAndClaims(Call call, ResendClaims request) {
        boolean hasSettled =
                firstUseNanos.isPresent() && System.nanoTime() - firstUseNanos.getAsLong() > SETTLING_NANOS;
        List<String> alike = call.keys(
                request.family(),
                request.id(),
                MOST_COMPARED,
                hasEveryEarlierKey ? Consistency.ANY : Consistency.FRESH);
        if (hasSettled) hasEveryEarlierKey = true;
        return alike;
    }

    /**
     * The log has no events of a declined append, and an earlier release claims nothing. So a traced request with its first UUID and its
     * tag passes for it, unless it rests on a later read.
     */
    private static boolean mayHaveDeclined(Call call, String key, Keyless append) {
        return isPossible(append.events)
                && call.lookUpBeyondScope(key).declined() instanceof AppendResult.Declined declined
                && !append.after.isAfter(declined.position())
                && append.events.stream().anyMatch(event -> event.tags().contains(declined.tag()));
    }

    /** If not even the trace differs, the condition did, and this is another request. */
    private static boolean differsOnlyInItsTrace(Call call, String key, List<Event> events) {
        if (!(call.lookUpBeyondScope(key).committed() instanceof AppendResult.Committed stored)) return false;
        long before = stored.first().value() - 1;
        Snapshot log = call.snapshot(Consistency.atLeast(stored.last()));
        return stored.last().value() - before == events.size()
                && call.holds(log, before, events, Event::sameAs)
                && !call.holds(log, before, events, Event::equals);
    }

    private static boolean isSettled(Call call, String key) {
        KeyLookup known = call.lookUpBeyondScope(key);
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

        return call.holds(log, before, events, Event::sameAs) ? Position.of(before + events.size()) : null;
    }
}
