package io.kestrel.gateway.grpc;

import io.kestrel.model.Event;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.StoredEvent;
import java.util.List;

/** Cuts a page of events into messages of a size that any client accepts. */
public final class PageSplitter {
    /** Most gRPC clients accept 4 MiB a message unless they are told otherwise. */
    private static final int PIECE_BYTES = 1 << 20;

    private static final int FRAMING_BYTES = 96;
    private static final int MOST_BYTES_A_CHAR = 3;

    /** Only the last piece can be empty, and there is always one. */
    public interface Sink {
        void accept(List<StoredEvent> piece, boolean last);
    }

    private PageSplitter() {}

    public static void split(List<StoredEvent> events, Sink sink) {
        int from = 0;
        int bytes = 0;
        for (int i = 0; i < events.size(); i++) {
            int eventBytes = events instanceof PackedEvents packed
                    ? FRAMING_BYTES + packed.sizeBytes(i) * 5 / 4
                    : mostBytesOf(events.get(i).event());
            if (i > from && bytes + eventBytes > PIECE_BYTES) {
                sink.accept(events.subList(from, i), false);
                from = i;
                bytes = 0;
            }
            bytes += eventBytes;
        }
        sink.accept(from == 0 ? events : events.subList(from, events.size()), true);
    }

    private static int mostBytesOf(Event event) {
        int chars = event.type().length();
        for (String tag : event.tags()) chars += tag.length() + 1;
        for (var entry : event.metadata().entrySet())
            chars += entry.getKey().length() + entry.getValue().length() + 4;
        for (String tag : event.amounts().keySet()) chars += tag.length() + Long.BYTES;
        return FRAMING_BYTES + event.data().size() + MOST_BYTES_A_CHAR * chars;
    }
}
