package io.kestrel.node.consumer;

import io.kestrel.model.ConsumerDefinition;
import java.util.List;

/**
 * Gives a strict consumer's message that has no order key one of its own, which names its position and which no other message has. So it
 * still waits for nothing, and once it is parked it can be {@linkplain HeldMessages evicted} and found again like any other.
 *
 * <p>The log has such a key only for an evicted message, and so only from entry format 5. Its layout is part of that format.
 */
final class OwnKeys {
    private final boolean isStrict;
    /** No tag under {@code orderBy} begins with it. */
    private final String prefix;

    OwnKeys(ConsumerDefinition consumer) {
        this.isStrict = consumer.strict();
        this.prefix = consumer.orderBy().startsWith("#") ? "@" : "#";
    }

    /** For the message at this position, which has no tag under {@code orderBy}. */
    List<String> of(long position) {
        return isStrict ? List.of(prefix + position) : List.of();
    }

    boolean contains(String orderKey) {
        return orderKey.startsWith(prefix);
    }

    long positionIn(String ownKey) {
        return Long.parseLong(ownKey.substring(prefix.length()));
    }

    /** The message with only the keys that it can share with others. */
    MessageOutline removeFrom(MessageOutline message) {
        return !message.orderKeys().isEmpty() && contains(message.orderKeys().getFirst())
                ? message.withoutKeys()
                : message;
    }
}
