package io.kestrel.relay;

import io.kestrel.model.ConsumerMessage;
import io.kestrel.model.Position;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What Kafka has of the latest large messages. One that takes longer than a delivery lasts would otherwise never end. */
final class SentRecords {
    /** Smaller ones are quick to send again, and would push out the large ones. */
    private static final int FEWEST_EVENTS = 100;

    private static final int MOST_MESSAGES = 64;

    private record Progress(int attempt, Set<Position> sent) {}

    private final SequencedMap<Position, Progress> byMessage = new LinkedHashMap<>();

    /** The events that Kafka has confirmed, to which the caller adds. A replay counts its attempts anew, and begins afresh. */
    synchronized Set<Position> of(ConsumerMessage message) {
        Progress earlier = byMessage.remove(message.position());
        Set<Position> sent = earlier != null && earlier.attempt() < message.attempt()
                ? earlier.sent()
                : ConcurrentHashMap.newKeySet();
        if (message.events().size() >= FEWEST_EVENTS)
            byMessage.put(message.position(), new Progress(message.attempt(), sent));
        if (byMessage.size() > MOST_MESSAGES) byMessage.pollFirstEntry();
        return sent;
    }
}
