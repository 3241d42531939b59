package io.kestrel.lab.bench.interfaces;

import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.StoredEvent;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** Stands for events, their positions and their order. The Python and TypeScript drivers compute the same. */
final class Digest {
    private Digest() {}

    static String of(List<StoredEvent> events) {
        var sum = new CRC32();
        for (StoredEvent stored : events) {
            Event event = stored.event();
            String head = stored.position().value() + " " + event.type() + " " + String.join(" ", event.tags());
            sum.update(head.getBytes(StandardCharsets.UTF_8));
            sum.update(event.data().sharedArray());
        }
        return events.size() + "/" + sum.getValue();
    }

    /** Of events that are stored one after the other, through {@code last}. */
    static String of(List<Event> events, long last) {
        return of(placed(events, last));
    }

    static List<StoredEvent> placed(List<Event> events, long last) {
        return IntStream.range(0, events.size())
                .mapToObj(i -> new StoredEvent(Position.of(last - events.size() + 1 + i), 0, events.get(i)))
                .toList();
    }

    /** For a decision, whose facts have no positions. */
    static String ofData(List<Event> events) {
        var sum = new CRC32();
        events.forEach(event -> sum.update(event.data().sharedArray()));
        return events.size() + "/" + sum.getValue();
    }

    static List<Event> withoutPositions(List<StoredEvent> events) {
        return events.stream().map(StoredEvent::event).toList();
    }
}
