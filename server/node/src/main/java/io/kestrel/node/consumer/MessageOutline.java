package io.kestrel.node.consumer;

import java.util.List;

/**
 * All that the leader knows of a message.
 *
 * @param positions of its events, in order
 * @param orderKeys its distinct tags under the consumer's {@code orderBy}. None if it goes alone.
 * @param goesAlone it has too many of those to track, so it waits for every earlier message, and every later one waits for it
 * @param eventBytes what its events take in an answer
 */
@SuppressWarnings("ArrayRecordComponent")
record MessageOutline(long[] positions, List<String> orderKeys, boolean goesAlone, int eventBytes) {
    long first() {
        return positions[0];
    }

    long last() {
        return positions[positions.length - 1];
    }
}
