package io.kestrel.consensus.peer;

import java.io.IOException;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses frames that cross a network. Large ones carry files to a node that is behind, which the link then holds back more than
 * the cores do. Smaller requests are mostly bundles of appends, all of which share the leader's link.
 *
 * <pre>type (1) | payload length (4) | payload CRC-32C (4) | the payload as an LZ4 block</pre>
 */
final class FrameCompression {
    static final int LEAST_BYTES = 128 << 10;

    /** A few appends, which take a few microseconds. A request with a tail carries batches, and those are compressed already. */
    static final int LEAST_REQUEST_BYTES = 2 << 10;
    /** Either end holds a frame twice while it works on it. */
    static final int MOST_BYTES = 8 << 20;

    /** One core packs about 500 MB a second, which is less than a follower can take. */
    private static final int AT_ONCE = 4;

    private static final int HEADER_BYTES = 9;

    /** Loaded on first use, which most small nodes never come to. */
    private static final class Lz4 {
        static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
    }

    private FrameCompression() {}

    /** Writes {@code first} and then, in order, whatever {@code more} gives before its first null. */
    static void writeAll(Frame first, Supplier<@Nullable Frame> more, OutputStream out) throws IOException {
        Deque<CompletableFuture<Frame>> packing = new ArrayDeque<>(AT_ONCE);
        for (Frame next = first; next != null; next = more.get()) {
            Frame frame = next;
            if (packing.isEmpty() && frame.sizeBytes() < LEAST_BYTES)
                pack(frame).writeTo(out);
            else packing.add(CompletableFuture.supplyAsync(() -> pack(frame)));
            if (packing.size() == AT_ONCE) packing.remove().join().writeTo(out);
        }
        for (CompletableFuture<Frame> rest : packing) rest.join().writeTo(out);
    }

    private static boolean isOfSize(Frame frame) {
        int bytes = frame.sizeBytes() - Frame.HEADER_BYTES;
        boolean isPlainRequest =
                frame.type() == Frame.Type.REQUEST && frame.tail().isEmpty();
        return bytes >= (isPlainRequest ? LEAST_REQUEST_BYTES : LEAST_BYTES)
                && bytes <= MOST_BYTES
                && frame.tail().stream().noneMatch(ByteBuffer::isDirect);
    }

    /** The frame itself, if packing would not pay. */
    static Frame pack(Frame frame) {
        if (!isOfSize(frame)) return frame;
        byte[] plain = frame.wholePayload();
        LZ4Compressor compressor = Lz4.FACTORY.fastCompressor();
        byte[] packed = new byte[HEADER_BYTES + compressor.maxCompressedLength(plain.length)];
        int length = HEADER_BYTES + compressor.compress(plain, 0, plain.length, packed, HEADER_BYTES);
        if (length > plain.length - plain.length / 8) return frame;
        ByteBuffer.wrap(packed)
                .put((byte) frame.type().ordinal())
                .putInt(plain.length)
                .putInt(Frame.checksum(plain, plain.length));
        return new Frame(Frame.Type.PACKED, frame.service(), frame.call(), Arrays.copyOf(packed, length));
    }

    /** The frame that was packed, or this one if none was. */
    static Frame unpack(Frame frame) throws ProtocolException {
        if (frame.type() != Frame.Type.PACKED) return frame;
        byte[] packed = frame.payload();
        if (packed.length <= HEADER_BYTES) throw malformed();
        ByteBuffer header = ByteBuffer.wrap(packed);
        int type = header.get();
        int length = header.getInt();
        if (type < 0 || type >= Frame.Type.PACKED.ordinal() || length < 0 || length > MOST_BYTES) throw malformed();
        byte[] plain = new byte[length];
        try {
            int unpacked = Lz4.FACTORY
                    .safeDecompressor()
                    .decompress(packed, HEADER_BYTES, packed.length - HEADER_BYTES, plain, 0, length);
            if (unpacked != length || header.getInt() != Frame.checksum(plain, length)) throw malformed();
        } catch (LZ4Exception e) {
            throw malformed();
        }
        return new Frame(Frame.Type.values()[type], frame.service(), frame.call(), plain);
    }

    private static ProtocolException malformed() {
        return new ProtocolException("a packed frame is malformed");
    }
}
