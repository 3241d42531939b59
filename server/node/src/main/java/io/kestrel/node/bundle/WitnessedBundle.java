package io.kestrel.node.bundle;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** @param notes one for each request, or null */
public record WitnessedBundle(Bundle bundle, List<@Nullable Note> notes) {
    private static final int BUNDLE_TAG =
            WitnessWire.WitnessedBundle.BUNDLE_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    public static WitnessedBundle withoutNotes(Bundle bundle) {
        return new WitnessedBundle(bundle, Note.none(bundle.requests().size()));
    }

    public boolean hasNotes() {
        return notes.stream().anyMatch(Objects::nonNull);
    }

    /** The bundle is the message's last field. It is written and read in place, since generated code would copy it twice. */
    public byte[] encode() {
        var head = WitnessWire.WitnessedBundle.newBuilder()
                .addAllTestimonies(Note.toWire(notes))
                .build();
        int bundleBytes = bundle.sizeBytes();
        int bundleAt = head.getSerializedSize()
                + CodedOutputStream.computeUInt32SizeNoTag(BUNDLE_TAG)
                + CodedOutputStream.computeUInt32SizeNoTag(bundleBytes);
        byte[] bytes = new byte[bundleAt + bundleBytes];
        try {
            var out = CodedOutputStream.newInstance(bytes, 0, bundleAt);
            head.writeTo(out);
            out.writeUInt32NoTag(BUNDLE_TAG);
            out.writeUInt32NoTag(bundleBytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        bundle.writeTo(ByteBuffer.wrap(bytes).position(bundleAt));
        return bytes;
    }

    /** @throws RuntimeException if the bytes are no such bundle */
    public static WitnessedBundle decode(byte[] bytes) {
        try {
            var in = CodedInputStream.newInstance(bytes);
            int headBytes = 0;
            for (int tag; (tag = in.readTag()) != BUNDLE_TAG; headBytes = in.getTotalBytesRead()) {
                if (tag == 0 || !in.skipField(tag)) throw new IllegalArgumentException("the bundle is missing");
            }
            int bundleBytes = in.readRawVarint32();
            if (bundleBytes != bytes.length - in.getTotalBytesRead())
                throw new IllegalArgumentException("the bundle does not end its message");

            Bundle bundle = Bundle.decode(bytes, in.getTotalBytesRead(), bundleBytes);
            var head = WitnessWire.WitnessedBundle.parser().parseFrom(bytes, 0, headBytes);
            return new WitnessedBundle(
                    bundle,
                    Note.fromWire(head.getTestimoniesList(), bundle.requests().size()));
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }
}
