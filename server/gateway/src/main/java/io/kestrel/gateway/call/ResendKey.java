package io.kestrel.gateway.call;

import io.kestrel.model.Event;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a resend from a new append. Clients of UmaDB's protocol and of {@code /dcb} send no key, and they may store the same UUID
 * twice on purpose, so the key stands for the whole request.
 */
public final class ResendKey {
    /** What some clients send for an event that has no identity. */
    private static final UUID NIL = new UUID(0, 0);

    private static final int DIGEST_BYTES = 16;

    private ResendKey() {}

    /** Null unless every event has an identity. Two rivals may otherwise send the very same bytes, and only one may succeed. */
    public static @Nullable String of(String protocol, Supplier<byte[]> request, List<Event> events) {
        return areIdentified(events) ? protocol + ":" + events.getFirst().id() + ":" + digest(request.get()) : null;
    }

    static boolean areIdentified(List<Event> events) {
        return !events.isEmpty() && events.stream().allMatch(event -> event.id() != null && !NIL.equals(event.id()));
    }

    private static String digest(byte[] request) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(request), 0, DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
