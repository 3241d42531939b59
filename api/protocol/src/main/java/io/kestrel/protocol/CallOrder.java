package io.kestrel.protocol;

import com.google.protobuf.ByteString;
import io.kestrel.model.InvalidRequestException;
import java.nio.ByteBuffer;
import java.util.List;

/** The field {@code order} of a request: the number of its append, and those of the appends that must be judged before it. */
public record CallOrder(ByteString bytes) {
    public static final int MOST_PREDECESSORS = 64;

    public CallOrder {
        if (bytes.isEmpty() || bytes.size() % Long.BYTES != 0 || bytes.size() > (1 + MOST_PREDECESSORS) * Long.BYTES)
            throw InvalidRequestException.malformed(
                    "order", "must be 1 to " + (1 + MOST_PREDECESSORS) + " numbers of 8 bytes each");
    }

    public static CallOrder of(long number, List<Long> predecessors) {
        ByteBuffer out =
                ByteBuffer.allocate((1 + predecessors.size()) * Long.BYTES).putLong(number);
        predecessors.forEach(out::putLong);
        return new CallOrder(ByteString.copyFrom(out.flip()));
    }

    public long number() {
        return bytes.asReadOnlyByteBuffer().getLong();
    }

    public int predecessorCount() {
        return bytes.size() / Long.BYTES - 1;
    }

    public long predecessor(int index) {
        return bytes.asReadOnlyByteBuffer().asLongBuffer().get(1 + index);
    }
}
