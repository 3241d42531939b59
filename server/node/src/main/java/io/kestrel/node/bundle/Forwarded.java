package io.kestrel.node.bundle;

import com.google.protobuf.ByteString;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.WriterName;
import io.kestrel.protocol.CallOrder;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One request in a {@link Bundle}.
 *
 * <pre>
 * client:8 nanosLeft:8 kind:1 length:4 body parts:1 [head:16 length:4 counts] length:1 writer [length:4 order]
 * </pre>
 *
 * @param body as the client sent it, if that was plain
 * @param findings null if the leader is to resolve it
 * @param writer as in {@code Caller}
 * @param order likewise.
 */
public record Forwarded(
        long client,
        long nanosLeft,
        Kind kind,
        ByteBuffer body,
        @Nullable Resolved findings,
        String writer,
        @Nullable CallOrder order) {
    private static final int HAS_FINDINGS = 1;
    private static final int HAS_ORDER = 2;
    private static final int HEADER_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES + 2;
    private static final Kind[] KINDS = Kind.values();

    /** The protobuf message that the body is. Their order is part of the peer protocol. */
    public enum Kind {
        GROUP,
        RULE_CHANGE,
        APPEND,
        /** From entry format 6. */
        POOL_CHANGE;

        public boolean isChange() {
            return this == RULE_CHANGE || this == POOL_CHANGE;
        }

        public static Kind readFrom(ByteBuffer in) {
            return KINDS[in.get()];
        }

        @SuppressWarnings("EnumOrdinal")
        public ByteBuffer writeTo(ByteBuffer out) {
            return out.put((byte) ordinal());
        }
    }

    /** What a front found in the log that ends in {@code head}. */
    public record Resolved(ChainHash head, ByteBuffer counts) {}

    public Forwarded(long client, long nanosLeft, Kind kind, ByteBuffer body, @Nullable Resolved findings) {
        this(client, nanosLeft, kind, body, findings, "", null);
    }

    public int sizeBytes() {
        return HEADER_BYTES
                + writer.length()
                + body.remaining()
                + (order == null ? 0 : Integer.BYTES + order.bytes().size())
                + (findings == null ? 0 : ChainHash.BYTES + Integer.BYTES + findings.counts.remaining());
    }

    void writeTo(ByteBuffer out) {
        writePart(kind.writeTo(out.putLong(client).putLong(nanosLeft)), body)
                .put((byte) ((findings == null ? 0 : HAS_FINDINGS) | (order == null ? 0 : HAS_ORDER)));
        if (findings != null) writePart(findings.head.writeTo(out), findings.counts);
        out.put((byte) writer.length());
        WriterName.write(writer, out.array(), out.arrayOffset() + out.position());
        out.position(out.position() + writer.length());
        if (order != null) order.bytes().copyTo(out.putInt(order.bytes().size()));
    }

    /** Its parts are views of the same array, at their places in it. */
    static Forwarded readFrom(ByteBuffer in, String likelyWriter) {
        long client = in.getLong();
        long nanosLeft = in.getLong();
        Kind kind = Kind.readFrom(in);
        ByteBuffer body = readPart(in);
        int parts = in.get();
        return new Forwarded(
                client,
                nanosLeft,
                kind,
                body,
                (parts & HAS_FINDINGS) == 0 ? null : new Resolved(ChainHash.readFrom(in), readPart(in)),
                readWriter(in, likelyWriter),
                (parts & HAS_ORDER) == 0 ? null : new CallOrder(ByteString.copyFrom(readPart(in))));
    }

    private static String readWriter(ByteBuffer in, String likely) {
        int length = Byte.toUnsignedInt(in.get());
        int from = in.arrayOffset() + in.position();
        in.position(in.position() + length);
        for (int at = from; at < from + length; at++) {
            if (in.array()[at] <= ' ') throw new IllegalArgumentException("no token has such a name");
        }
        return WriterName.read(in.array(), from, from + length, likely);
    }

    static ByteBuffer writePart(ByteBuffer out, ByteBuffer part) {
        return out.putInt(part.remaining()).put(part.array(), part.arrayOffset() + part.position(), part.remaining());
    }

    public static ByteBuffer readPart(ByteBuffer in) {
        int length = in.getInt();
        ByteBuffer part = ByteBuffer.wrap(in.array(), in.arrayOffset() + in.position(), length);
        in.position(in.position() + length);
        return part;
    }
}
