package io.kestrel.node.admission;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Limits;
import io.kestrel.model.PoolLimits;
import io.kestrel.protocol.AdminWire;
import java.io.IOException;

/** Two bytes of protobuf can encode an object of a hundred, so a request is counted before anything is built from it. */
public final class FieldCounter {
    /** Members and their events, and a clause, a query and an item for each query item, with some to spare. */
    private static final int MOST_MESSAGES = 2 * Limits.EVENTS_PER_APPEND + 5 * Limits.QUERY_ITEMS;

    private static final int MOST_FIELDS =
            Limits.EVENTS_PER_APPEND * (Limits.TAGS_PER_EVENT + Limits.METADATA_ENTRIES + 16);

    /** An unknown field is kept in a tree, with a list of its values. So is each group, which takes only two bytes. */
    private static final int FIELDS_PER_UNKNOWN = 6;

    /** Outside a map, an entry of metadata stays a message of its own. */
    private static final int LISTED_ENTRY_BYTES = 64;

    /** A pool's row is a message, a list in that, and a list in the model. */
    private static final int ROW_BYTES = 96;

    private final byte[] bytes;
    private final int offset;
    private final boolean strict;
    private final int mostMessages;
    private long moreBytes;
    private int messages;
    private int fields;

    private FieldCounter(byte[] bytes, int offset, boolean strict, int mostMessages) {
        this.bytes = bytes;
        this.offset = offset;
        this.strict = strict;
        this.mostMessages = mostMessages;
    }

    /**
     * What the request will hold as a message and in the model, the copies of its bytes included.
     *
     * @param strict whether an unknown field makes it invalid
     */
    public static long heldBytes(Descriptor type, byte[] bytes, int offset, int length, boolean strict)
            throws IOException {
        // Each tag of a pool may have a row of its own.
        int mostMessages = type.equals(AdminWire.PoolChange.getDescriptor()) ? PoolLimits.TAGS + 1 : MOST_MESSAGES;
        var counter = new FieldCounter(bytes, offset, strict, mostMessages);
        CodedInputStream in = CodedInputStream.newInstance(bytes, offset, length);
        in.pushLimit(length);
        counter.count(type, in, false);
        return Charge.ofRequest(length, (long) counter.fields + counter.messages) + counter.moreBytes;
    }

    private void count(Descriptor type, CodedInputStream in, boolean inEntry) throws IOException {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
                countUnknown(type, tag, in);
                continue;
            }
            boolean nested = field.getType() == FieldDescriptor.Type.MESSAGE;
            boolean isEntry = nested && isEntry(field);
            // An entry counts as one field, with its name and its value.
            if ((!inEntry && ++fields > MOST_FIELDS) || (nested && !isEntry && ++messages > mostMessages)) {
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

    private void countUnknown(Descriptor type, int tag, CodedInputStream in) throws IOException {
        if (strict) {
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
            case "metadata", "amounts" -> nested.isMapField() ? RequestSize.ENTRY_BYTES : LISTED_ENTRY_BYTES;
            case "rows" -> ROW_BYTES;
            default -> 0;
        };
    }

    private static boolean isEntry(FieldDescriptor field) {
        return field.isMapField() || field.getName().equals("metadata");
    }
}
