package io.kestrel.gateway.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import io.kestrel.gateway.call.SizeEstimator;
import io.kestrel.gateway.call.SizeEstimator.Part;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Passes the events of a request to a {@link SizeEstimator} without building any of them. UmaDB's have the same shape as ours. */
final class WireSizeEstimator {
    private final byte[] bytes;
    private final int offset;
    private final CodedInputStream in;
    private SizeEstimator estimator = new SizeEstimator();

    private WireSizeEstimator(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = offset;
        this.in = CodedInputStream.newInstance(bytes, offset, length);
    }

    static RuntimeException verdict(Message prototype, byte[] bytes, int offset, int length) {
        var walker = new WireSizeEstimator(bytes, offset, length);
        try {
            walker.walk(prototype.getDescriptorForType());
            return walker.estimator.verdict();
        } catch (IOException e) {
            return RequestParser.malformed(prototype, e);
        }
    }

    private void walk(Descriptor type) throws IOException {
        boolean isEvent = type.getName().equals("Event");
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            if (field == null || !hasLength(tag)) {
                in.skipField(tag);
                continue;
            }
            // A later call in the same request replaces the earlier one.
            if (field.getRealContainingOneof() != null && type.getName().equals("Request"))
                estimator = new SizeEstimator();
            int outer = in.pushLimit(in.readRawVarint32());
            if (isEvent) addField(field.getName());
            else if (field.getType() == FieldDescriptor.Type.MESSAGE) walk(field.getMessageType());
            in.skipRawBytes(in.getBytesUntilLimit());
            in.popLimit(outer);
        }
        if (isEvent) estimator.endEvent();
    }

    private void addField(String field) throws IOException {
        int length = in.getBytesUntilLimit();
        switch (field) {
            case "type", "event_type" -> estimator.add(Part.TYPE, 0, length);
            case "data" -> estimator.add(Part.DATA, 0, length);
            case "tags" -> estimator.add(Part.TAG, hashOfNext(length), length);
            case "metadata" -> addEntry();
            default -> {}
        }
    }

    private void addEntry() throws IOException {
        int nameHash = hashOfNext(0);
        int nameBytes = 0;
        int valueBytes = 0;
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            if (!hasLength(tag)) {
                in.skipField(tag);
                continue;
            }
            int length = in.readRawVarint32();
            in.skipRawBytes(length);
            if (WireFormat.getTagFieldNumber(tag) == 1) {
                nameHash = hash(in.getTotalBytesRead() - length, length);
                nameBytes = length;
            } else if (WireFormat.getTagFieldNumber(tag) == 2) {
                valueBytes = length;
            }
        }
        estimator.add(Part.METADATA, nameHash, (long) nameBytes + valueBytes);
    }

    private int hashOfNext(int length) {
        return hash(in.getTotalBytesRead(), length);
    }

    private int hash(int from, int length) {
        return ByteBuffer.wrap(bytes, offset + from, length).hashCode();
    }

    private static boolean hasLength(int tag) {
        return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
    }
}
