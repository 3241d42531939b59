package io.kestrel.node.consumer;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The HELD messages that a {@link Dispatcher} could evict. An evicted one is a deferred message that is also parked. Each of its keys is
 * deferred from exactly its position, and is not refilled while it stays parked.
 */
final class HeldMessages {
    private final SequencedSet<OpenMessage> messages = new LinkedHashSet<>();
    private long heapBytes;

    /** Only a key could find it again. */
    void add(OpenMessage message) {
        if (!message.outline.orderKeys().isEmpty() && messages.add(message)) heapBytes += message.outline.heapBytes();
    }

    void remove(OpenMessage message) {
        if (messages.remove(message)) heapBytes -= message.outline.heapBytes();
    }

    OpenMessage removeFirst() {
        OpenMessage first = messages.getFirst();
        remove(first);
        return first;
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    long heapBytes() {
        return heapBytes;
    }
}
