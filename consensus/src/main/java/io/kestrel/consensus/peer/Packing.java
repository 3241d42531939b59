package io.kestrel.consensus.peer;

import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses large frames. Those carry the log to a node that is behind, which the link then holds back more than the
 * cores do, and commits share that link. Frames of the usual size are left alone, so that no commit waits for this.
 *
 * <pre>type (1) | payload length (4) | payload CRC-32C (4) | the payload as an LZ4 block</pre>
 */
final class Packing {
    static final int LEAST_BYTES = 128 << 10;
    /** Either end holds a frame twice while it works on it. */
    static final int MOST_BYTES = 8 << 20;

    private static final int HEADER_BYTES = 9;

    /** Loaded on first use, which most small nodes never come to. */
    private static final class Lz4 {
        static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();
    }

    private Packing() {}

    /** The frame itself, if packing would not pay. */
    static Frame pack(Frame frame) {
        byte[] plain = frame.payload();
        if (plain.length < LEAST_BYTES || plain.length > MOST_BYTES) return frame;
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
