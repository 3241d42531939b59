package io.kestrel.gateway.call;

import io.kestrel.model.Clause;
import io.kestrel.model.Event;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a resend from a new append. Clients of UmaDB's protocol and of {@code /dcb} send no key, and they may store the same UUID twice on purpose, so
 * the key stands for the whole request and is used only where a second copy cannot have been meant.
 */
public final class ResendKey {
    /** What some clients send for an event that has no identity. */
    public static final UUID NIL = new UUID(0, 0);

    private static final int DIGEST_BYTES = 16;

    private ResendKey() {}

    /** Null if the same request, sent again, is to be appended again. */
    public static @Nullable String of(
            String protocol, Supplier<byte[]> request, List<Event> events, @Nullable Clause condition) {
        if (events.isEmpty() || events.stream().anyMatch(event -> event.id() == null)) return null;
        boolean once = condition == null
                ? events.stream().noneMatch(event -> NIL.equals(event.id()))
                : AnyMatch.among(events, condition.query());
        return once ? protocol + ":" + events.getFirst().id() + ":" + digest(request.get()) : null;
    }

    private static String digest(byte[] request) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(request), 0, DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
