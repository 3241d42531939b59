package io.kestrel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.kestrel.gateway.call.AdmissionControl;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.RequestSize;
import io.kestrel.node.api.HeapLimits;
import java.io.IOException;

/** Parses a client's bytes into a message, so that whatever is wrong with them becomes an Invalid answer. */
public final class RequestParser {
    /** Twice the limit on an append's events, which leaves room for framing and for its condition. */
    private static final int LARGEST_REQUEST_BYTES = 2 * Limits.APPEND_BYTES;

    /** Members and their events, and a clause, a query and an item for each query item, with some to spare. */
    private static final int MOST_MESSAGES = 2 * Limits.EVENTS_PER_APPEND + 5 * Limits.QUERY_ITEMS;

    private static final int MOST_FIELDS =
            Limits.EVENTS_PER_APPEND * (Limits.TAGS_PER_EVENT + Limits.METADATA_ENTRIES + 16);

    /** An unknown field is kept in a tree, with a list of its values. So is each group, which takes only two bytes. */
    private static final int FIELDS_PER_UNKNOWN = 6;

    /** Outside a map, an entry of metadata stays a message of its own. */
    private static final int LISTED_ENTRY_BYTES = 64;

    private final byte[] bytes;
    private final int offset;
    private final boolean large;
    private long moreBytes;
    private int messages;
    private int fields;

    private RequestParser(byte[] bytes, int offset, boolean large) {
        this.bytes = bytes;
        this.offset = offset;
        this.large = large;
    }

    /** Charges for what it builds, and for the model that is made from that. */
    @SuppressWarnings("unchecked") // A message's parser makes messages of its own type.
    public static <M extends Message> M parse(M prototype, byte[] bytes, int offset, int length, Charge charge) {
        if (!HeapLimits.hasRoomFor(length)) throw WireSizeEstimator.verdict(prototype, bytes, offset, length);
        if (length > LARGEST_REQUEST_BYTES) {
            throw InvalidRequestException.tooLarge(
                    "request",
                    "is %d bytes, but an append may hold %d; split it".formatted(length, Limits.APPEND_BYTES));
        }
        try {
            var counter = new RequestParser(bytes, offset, length > AdmissionControl.LARGE_REQUEST_BYTES);
            CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
            in.pushLimit(length);
            counter.count(prototype.getDescriptorForType(), in, false);
            if (!charge.tryGrow(Charge.ofRequest(length, (long) counter.fields + counter.messages) + counter.moreBytes))
                throw AdmissionControl.overloaded();
            return (M) prototype.getParserForType().parseFrom(bytes, offset, length);
        } catch (IOException e) {
            throw malformed(prototype, e);
        }
    }

    static InvalidRequestException malformed(Message prototype, IOException cause) {
        return InvalidRequestException.malformed(
                "request",
                "is not a valid %s; encode it with this server's .proto files, with text as UTF-8. %s"
                        .formatted(prototype.getDescriptorForType().getFullName(), cause.getMessage()));
    }

    /** Two bytes can encode an object of a hundred, so a request is counted before anything is built from it. */
    private void count(Descriptor type, CodedInputStream in, boolean inEntry) throws IOException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
                countUnknown(type, tag, in);
                continue;
            }
            boolean nested = field.getType() == FieldDescriptor.Type.MESSAGE;
            boolean isEntry = nested && isMetadataEntry(field);
            // An entry counts as one field, with its name and its value.
            if ((!inEntry && ++fields > MOST_FIELDS) || (nested && !isEntry && ++messages > MOST_MESSAGES)) {
                throw InvalidRequestException.tooLarge(
                        field.getName(), "has more entries than a request may hold; split it");
            }
            if (nested) {
                moreBytes += moreBytesOf(field);
                int outer = in.pushLimit(in.readRawVarint32());
                count(field.getMessageType(), in, isEntry);
                in.popLimit(outer);
            } else if (field.getType() == FieldDescriptor.Type.STRING) {
                int length = in.readRawVarint32();
                in.skipRawBytes(length);
                moreBytes += RequestSize.ofText(bytes, offset + in.getTotalBytesRead() - length, length);
            } else {
                in.skipField(tag);
            }
        }
    }

    /** In a small request, whoever reads the message says better what is wrong with it, and may not mind. */
    private void countUnknown(Descriptor type, int tag, CodedInputStream in) throws IOException {
        if (large) {
            throw InvalidRequestException.malformed(
                    "#" + WireFormat.getTagFieldNumber(tag),
                    "is no field of " + type.getFullName() + "; use this server's .proto files");
        }
        int start = in.getTotalBytesRead();
        in.skipField(tag);
        boolean isGroup = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP;
        fields += FIELDS_PER_UNKNOWN * (1 + (isGroup ? (in.getTotalBytesRead() - start) / 2 : 0));
    }

    private static int moreBytesOf(FieldDescriptor nested) {
        return switch (nested.getName()) {
            case "append", "members" -> RequestSize.MEMBER_BYTES;
            case "events" -> RequestSize.EVENT_BYTES;
            case "metadata" -> nested.isMapField() ? RequestSize.ENTRY_BYTES : LISTED_ENTRY_BYTES;
            default -> 0;
        };
    }

    private static boolean isMetadataEntry(FieldDescriptor field) {
        return field.getName().equals("metadata");
    }
}
