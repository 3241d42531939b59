package io.kestrel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.node.admission.Charge;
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

    /** A message is split on the event loop, in one go. */
    private static final int MOST_FIELDS = 100_000;

    private final byte[] bytes;
    private final CodedInputStream in;
    private String history = "";
    private int remaining;

    /** Checks all the framing first, so that a message that cannot be split is rejected before any of it runs. */
    RequestsReader(byte[] bytes) {
        this.bytes = bytes;
        this.in = CodedInputStream.newInstance(bytes);
        try {
            CodedInputStream firstPass = CodedInputStream.newInstance(bytes);
            int fields = 0;
            for (int tag = firstPass.readTag(); tag != 0; tag = firstPass.readTag()) {
                if (++fields > MOST_FIELDS)
                    throw InvalidRequestException.tooLarge(
                            "requests", "a message may hold " + MOST_FIELDS + " requests; split it");
                if (tag == HISTORY_TAG) {
                    history = firstPass.readStringRequireUtf8();
                } else if (tag == REQUEST_TAG) {
                    firstPass.skipField(tag);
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

    int remaining() {
        return remaining;
    }

    Slice next() {
        try {
            while (in.readTag() == HISTORY_TAG) in.skipField(HISTORY_TAG);
            int length = in.readRawVarint32();
            var request = new Slice(bytes, in.getTotalBytesRead(), length);
            in.skipRawBytes(length);
            remaining--;
            return request;
        } catch (IOException e) {
            throw new IllegalStateException("the framing was checked already", e);
        }
    }

    /** One request, still as bytes. */
    record Slice(byte[] bytes, int offset, int length) {
        /** Charges for what it builds. */
        ExchangeRequest decode(Charge charge) {
            return PlainRequest.tryRead(bytes, offset, length, charge) instanceof ExchangeRequest plain
                    ? plain
                    : parse(charge);
        }

        /** The slow way, which gives the model. */
        ExchangeRequest parse(Charge charge) {
            return ExchangeRequest.of(
                    RequestParser.parse(Wire.Request.getDefaultInstance(), bytes, offset, length, charge));
        }

        /** For a request that was not or could not be decoded. It is 0 if even that cannot be found. */
        long id() {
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
}
