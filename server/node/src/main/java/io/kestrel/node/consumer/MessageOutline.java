package io.kestrel.node.consumer;

import java.util.List;

/**
 * All that the leader knows of a message.
 *
 * @param orderKeys its distinct tags under the consumer's {@code orderBy}, or else {@linkplain OwnKeys its own}. None if it goes alone.
 * @param goesAlone it has too many of those to track, so it waits for every earlier message, and every later one waits for it
 * @param eventBytes what its events take in an answer
 */
record MessageOutline(EventPositions events, List<String> orderKeys, boolean goesAlone, int eventBytes) {
    private static final int MESSAGE_BYTES = 264;

    long first() {
        return events.first();
    }

    long last() {
        return events.last();
    }

    /** While it is open. */
    long heapBytes() {
        long bytes = MESSAGE_BYTES + (long) events.heapBytes();
        for (String key : orderKeys) bytes += OrderKeys.heapBytes(key);
        return bytes;
    }

    MessageOutline withoutKeys() {
        return new MessageOutline(events, List.of(), goesAlone, eventBytes);
    }
}
