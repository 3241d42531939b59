package io.kestrel.node.bundle;

import com.google.protobuf.InvalidProtocolBufferException;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.Position;
import io.kestrel.protocol.FromWire;
import io.kestrel.protocol.ToWire;
import io.kestrel.protocol.Wire;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The answers to some requests of a {@link Bundle}, and usually to all. A loser that waits for its turn must not hold up the others,
 * so the rest are asked for with the ticket.
 *
 * <pre>
 * ticket:8 (request:4 (first:8 last:8 | 0:8 length:4 GroupResult))* [request:4 term:8 END:8]
 * </pre>
 *
 * <p>The term is that of a committed entry at or after every position in the answers. Its record has the shape of a second answer
 * to the last request.
 */
public final class Verdicts {
    /** In place of a ticket, when no answer is left to come. */
    public static final long COMPLETE = 0;

    private static final int COMMITTED_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private static final long MARK_OF_A_TERM = Position.END.value();

    private ByteBuffer out;
    private int lastRequest;

    public Verdicts(int expectedRequests) {
        out = ByteBuffer.allocate(Long.BYTES + COMMITTED_BYTES * (expectedRequests + 1))
                .position(Long.BYTES);
    }

    /** @param answers one for each member, or one refusal for them all */
    public void add(int request, List<AppendResult> answers) {
        lastRequest = request;
        if (answers.size() == 1
                && answers.getFirst() instanceof Committed done
                && !done.duplicate()
                && done.picked().isEmpty()) {
            withRoomFor(COMMITTED_BYTES)
                    .putInt(request)
                    .putLong(done.first().value())
                    .putLong(done.last().value());
        } else {
            ByteBuffer result = ByteBuffer.wrap(ToWire.groupResult(answers).toByteArray());
            Forwarded.writePart(
                    withRoomFor(COMMITTED_BYTES + result.remaining())
                            .putInt(request)
                            .putLong(0),
                    result);
        }
    }

    public int sizeBytes() {
        return out.position();
    }

    public byte[] finish(long ticket, long term) {
        if (term > 0)
            withRoomFor(COMMITTED_BYTES).putInt(lastRequest).putLong(term).putLong(MARK_OF_A_TERM);
        byte[] bytes = out.putLong(0, ticket).array();
        return out.hasRemaining() ? Arrays.copyOf(bytes, out.position()) : bytes;
    }

    /** Shows each request's answers with its number, and returns the ticket. */
    public static long read(byte[] bytes, ObjIntConsumer<List<AppendResult>> visitor) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        long ticket = in.getLong();
        while (in.hasRemaining()) {
            int request = in.getInt();
            long first = in.getLong();
            if (first != 0 && in.getLong(in.position()) == MARK_OF_A_TERM) break;
            visitor.accept(
                    first == 0
                            ? decodeResult(Forwarded.readPart(in))
                            : List.of(new Committed(Position.of(first), Position.of(in.getLong()), false)),
                    request);
        }
        return ticket;
    }

    /** 0 if the sender did not say. */
    public static long termOf(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes).position(Long.BYTES);
        while (in.hasRemaining()) {
            long first = in.position(in.position() + Integer.BYTES).getLong();
            if (first == 0) Forwarded.readPart(in);
            else if (in.getLong() == MARK_OF_A_TERM) return first;
        }
        return 0;
    }

    private static List<AppendResult> decodeResult(ByteBuffer groupResult) {
        try {
            return FromWire.groupResult(Wire.GroupResult.parseFrom(groupResult));
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    private ByteBuffer withRoomFor(int bytes) {
        if (out.remaining() < bytes)
            out = ByteBuffer.allocate(out.capacity() * 3 / 2 + bytes).put(out.flip());
        return out;
    }
}
