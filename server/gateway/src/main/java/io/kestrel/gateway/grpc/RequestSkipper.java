package io.kestrel.gateway.grpc;

import com.google.protobuf.WireFormat;
import io.kestrel.protocol.Wire;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the ids in a {@code Requests} message as its bytes pass, and keeps none of them. So a message for which the account
 * has no room can still be refused request by request.
 */
final class RequestSkipper {
    private static final int REQUEST = tag(Wire.Requests.REQUESTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    private static final int HISTORY = tag(Wire.Requests.HISTORY_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
    private static final int ID = tag(Wire.Request.ID_FIELD_NUMBER, WireFormat.WIRETYPE_VARINT);
    private static final int LONGEST_HISTORY = 36;
    private static final long NO_TAG = -1;
    private static final long OUTSIDE = -1;

    private final LongConsumer onRequest;
    private final Consumer<String> onHistory;
    private final StringBuilder history = new StringBuilder(0);

    private long varint;
    private int shift;
    private long tag = NO_TAG;
    private long skipBytes;
    private long historyBytes;
    private long requestBytes = OUTSIDE;
    private long id;

    RequestSkipper(LongConsumer onRequest, Consumer<String> onHistory) {
        this.onRequest = onRequest;
        this.onHistory = onHistory;
    }

    /** Returns false if it meets anything that a plain encoder would not write. It must then not be called again. */
    boolean skip(ByteBuf piece, boolean last) {
        while (piece.isReadable()) {
            int count = skipBytes > 0 ? (int) Math.min(skipBytes, piece.readableBytes()) : 1;
            if (requestBytes != OUTSIDE) requestBytes -= count;
            if (skipBytes > 0) {
                piece.skipBytes(count);
                skipBytes -= count;
            } else if (!take(piece.readByte())) {
                return false;
            }
            if (requestBytes != 0) continue;
            if (!isBetweenFields()) return false;
            requestBytes = OUTSIDE;
            onRequest.accept(id);
        }
        return !last || (requestBytes == OUTSIDE && isBetweenFields());
    }

    private boolean isBetweenFields() {
        return shift == 0 && tag == NO_TAG && skipBytes == 0 && historyBytes == 0;
    }

    private boolean take(byte next) {
        if (historyBytes > 0) {
            history.append((char) next);
            if (--historyBytes == 0) onHistory.accept(history.toString());
            return true;
        }
        varint |= (next & 0x7FL) << shift;
        shift += 7;
        if (next < 0) return shift < Long.SIZE;
        long value = varint;
        varint = 0;
        shift = 0;
        if (tag == NO_TAG) {
            tag = value;
            return value > 0;
        }
        long field = tag;
        tag = NO_TAG;
        return requestBytes == OUTSIDE ? onFieldOfMessage(field, value) : onFieldOfRequest(field, value);
    }

    private boolean onFieldOfMessage(long field, long length) {
        if (field == REQUEST) {
            requestBytes = length;
            id = 0;
            return length >= 0;
        }
        history.setLength(0);
        historyBytes = length;
        return field == HISTORY && length >= 0 && length <= LONGEST_HISTORY;
    }

    private boolean onFieldOfRequest(long field, long value) {
        if (field == ID) id = value;
        if (WireFormat.getTagWireType((int) field) == WireFormat.WIRETYPE_VARINT) return true;
        skipBytes = value;
        return WireFormat.getTagWireType((int) field) == WireFormat.WIRETYPE_LENGTH_DELIMITED
                && value >= 0
                && value <= requestBytes;
    }

    private static int tag(int field, int wireType) {
        return field << 3 | wireType;
    }
}
