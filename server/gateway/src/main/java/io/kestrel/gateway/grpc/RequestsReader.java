package io.kestrel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.kestrel.node.api.HeapLimits;
import io.kestrel.protocol.Wire;
import java.io.IOException;

/**
 * Walks one {@code Requests} message without parsing the requests in it. Each is then parsed on its own, so that one
 * with bad bytes gets its own Invalid and spoils neither its neighbours nor the stream.
 */
final class RequestsReader {
    private static final int REQUEST_TAG =
            Wire.Requests.REQUESTS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int HISTORY_TAG =
            Wire.Requests.HISTORY_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int ID_TAG = Wire.Request.ID_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_VARINT;

    private final byte[] bytes;
    private final CodedInputStream in;
    private String history = "";
    private int remaining;
    private int offset;
    private int length;

    /** Checks all the framing first, so that a message that cannot be split is rejected before any of it runs. */
    RequestsReader(byte[] bytes) {
        this.bytes = bytes;
        this.in = CodedInputStream.newInstance(bytes);
        try {
            CodedInputStream survey = CodedInputStream.newInstance(bytes);
            for (int tag = survey.readTag(); tag != 0; tag = survey.readTag()) {
                if (tag == HISTORY_TAG) {
                    history = survey.readStringRequireUtf8();
                } else if (tag == REQUEST_TAG) {
                    survey.skipField(tag);
                    remaining++;
                } else {
                    throw new IOException("Field " + WireFormat.getTagFieldNumber(tag) + " is unknown.");
                }
            }
        } catch (IOException e) {
            throw RequestParser.malformed(Wire.Requests.getDefaultInstance(), e);
        }
    }

    String history() {
        return history;
    }

    boolean hasNext() {
        return remaining > 0;
    }

    /** Moves to the next request, and returns its size in bytes. */
    int advance() {
        try {
            while (in.readTag() == HISTORY_TAG) in.skipField(HISTORY_TAG);
            length = in.readRawVarint32();
            offset = in.getTotalBytesRead();
            in.skipRawBytes(length);
            remaining--;
            return length;
        } catch (IOException e) {
            throw new IllegalStateException("the framing was checked already", e);
        }
    }

    ExchangeRequest request() {
        if (!HeapLimits.hasRoomFor(length))
            throw WireSizeEstimator.verdict(Wire.Request.getDefaultInstance(), bytes, offset, length);
        return PlainRequest.tryRead(bytes, offset, length) instanceof ExchangeRequest plain
                ? plain
                : ExchangeRequest.of(parse());
    }

    Wire.Request parse() {
        return RequestParser.parse(Wire.Request.getDefaultInstance(), bytes, offset, length);
    }

    /** The id of a request that was not or could not be parsed, or 0 if even that cannot be found. */
    long salvageId() {
        CodedInputStream request = CodedInputStream.newInstance(bytes, offset, length);
        long id = 0;
        try {
            for (int tag = request.readTag(); tag != 0; tag = request.readTag()) {
                if (tag == ID_TAG) id = request.readUInt64();
                else request.skipField(tag);
            }
            return id;
        } catch (IOException damaged) {
            return id;
        }
    }
}
