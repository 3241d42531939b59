package io.kestrel.gateway.grpc;

import com.google.protobuf.Message;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Cuts a page of events into messages of a size that any client accepts. */
public final class Pieces {
    /** Most gRPC clients accept 4 MiB a message unless they are told otherwise. */
    private static final int PIECE_BYTES = 1 << 20;

    /** Only the last piece can be empty, and there is always one. */
    public interface Sink<M> {
        void accept(List<M> piece, boolean last);
    }

    private Pieces() {}

    public static <M extends Message> void split(
            List<StoredEvent> events, Function<StoredEvent, M> encode, Sink<M> sink) {
        List<M> piece = new ArrayList<>(events.size());
        int bytes = 0;
        for (StoredEvent event : events) {
            M message = encode.apply(event);
            if (!piece.isEmpty() && bytes + message.getSerializedSize() > PIECE_BYTES) {
                sink.accept(piece, false);
                piece = new ArrayList<>();
                bytes = 0;
            }
            piece.add(message);
            bytes += message.getSerializedSize();
        }
        sink.accept(piece, true);
    }
}
