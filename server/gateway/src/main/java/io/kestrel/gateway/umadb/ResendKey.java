package io.kestrel.gateway.umadb;

import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Tells a resend from a new append. UmaDB's clients send no key, and they may store the same UUID twice on purpose, so
 * the key stands for the whole request and is used only where a second copy cannot have been meant.
 */
final class ResendKey {
    /** What some clients send for an event that has no identity. */
    private static final UUID NIL = new UUID(0, 0);

    private static final int DIGEST_BYTES = 16;

    private ResendKey() {}

    /** Null if the same request, sent again, is to be appended again. */
    static @Nullable String of(Uma.AppendRequest request, List<Event> events, @Nullable Clause condition) {
        if (events.isEmpty() || events.stream().anyMatch(event -> event.id() == null)) return null;
        boolean once = condition == null
                ? events.stream().noneMatch(event -> NIL.equals(event.id()))
                : AnyMatch.among(events, condition.query());
        return once ? "umadb:" + events.getFirst().id() + ":" + digest(request) : null;
    }

    /**
     * UmaDB's clients keep metadata in a hash map, so its order changes each time an event is made. The caller chooses every
     * other order.
     */
    static Uma.AppendRequest withSortedMetadata(Uma.AppendRequest request) {
        Uma.AppendRequest.Builder sorted = null;
        for (int i = 0; i < request.getEventsCount(); i++) {
            Uma.Event event = request.getEvents(i);
            if (event.getMetadataCount() < 2) continue;
            List<Uma.Event.Entry> entries = event.getMetadataList().stream()
                    .sorted(Comparator.comparing(Uma.Event.Entry::getKey))
                    .toList();
            if (entries.equals(event.getMetadataList())) continue;
            if (sorted == null) sorted = request.toBuilder();
            sorted.setEvents(i, event.toBuilder().clearMetadata().addAllMetadata(entries));
        }
        return sorted == null ? request : sorted.build();
    }

    private static String digest(Uma.AppendRequest request) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(request.toByteArray()), 0, DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
