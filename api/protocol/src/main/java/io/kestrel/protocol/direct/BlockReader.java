package io.kestrel.protocol.direct;

import static io.kestrel.protocol.direct.ProtoReader.SIZED;
import static io.kestrel.protocol.direct.ProtoReader.VARINT;

import io.airlift.compress.zstd.ZstdDecompressor;
import io.kestrel.protocol.Wire;
import java.io.IOException;
import java.util.HexFormat;

/** Unpacks an {@code EventBlock}. The decoder is pure Java, since a native one cannot be shaded: see journal/deliveries.md. */
public final class BlockReader {
    /** Nearly all blocks fit. A larger one has a large event, and gets an array of its own. */
    private static final int BUFFER_BYTES = 64 << 10;

    private static final int MOST_PLAIN_BYTES = 16 << 20;
    private static final ThreadLocal<BlockReader> OF_THIS_THREAD = ThreadLocal.withInitial(BlockReader::new);
    private static final boolean IS_AVAILABLE = decodesASample();

    interface Handler {
        /** @param in stands before the length of an {@code Event}, which is to be read */
        void onEvent(long position, long timestampMillis, boolean lastOfAppend, String writer, ProtoReader in)
                throws IOException;
    }

    private final ZstdDecompressor zstd = new ZstdDecompressor();
    private final byte[] buffer = new byte[BUFFER_BYTES];

    private BlockReader() {}

    /** False on a JVM that forbids what the decoder needs. A client then asks for no blocks. */
    public static boolean isAvailable() {
        return IS_AVAILABLE;
    }

    /** Returns the size of the block's plain content. */
    static int read(ProtoReader in, Handler handler) throws IOException {
        long firstPosition = 0;
        long count = 0;
        long skipped = 0;
        long timestampMillis = 0;
        long plainBytes = 0;
        int contentEnd = 0;
        int contentBytes = 0;
        int outer = in.enter();
        while (in.hasMore()) {
            int tag = in.tag();
            switch (tag) {
                case Wire.EventBlock.FIRST_POSITION_FIELD_NUMBER << 3 | VARINT -> firstPosition = in.number();
                case Wire.EventBlock.COUNT_FIELD_NUMBER << 3 | VARINT -> count = in.number();
                case Wire.EventBlock.SKIPPED_FIELD_NUMBER << 3 | VARINT -> skipped = in.number();
                case Wire.EventBlock.TIMESTAMP_MILLIS_FIELD_NUMBER << 3 | VARINT -> timestampMillis = in.number();
                case Wire.EventBlock.PLAIN_BYTES_FIELD_NUMBER << 3 | VARINT -> plainBytes = in.number();
                case Wire.EventBlock.CONTENT_FIELD_NUMBER << 3 | SIZED -> {
                    contentBytes = in.passOver();
                    contentEnd = in.offset();
                }
                default -> in.skip(tag);
            }
        }
        in.leave(outer);
        if (plainBytes < contentBytes || plainBytes > MOST_PLAIN_BYTES)
            throw new IOException("a block claims " + plainBytes + " plain bytes");

        ProtoReader content = unpack(in.array(), contentEnd - contentBytes, contentBytes, (int) plainBytes);
        long eventsToCome = 0;
        String writer = "";
        String lastWriter = "";
        for (long position = firstPosition - skipped; position < firstPosition + count; ) {
            if (!content.hasMore()) throw new IOException("a block ends before position " + position);
            int tag = content.tag();
            switch (tag) {
                case Wire.BlockContent.EVENTS_FIELD_NUMBER << 3 | SIZED -> {
                    if (position < firstPosition) content.skip(tag);
                    else handler.onEvent(position, timestampMillis, eventsToCome == 0, writer, content);
                    position++;
                    eventsToCome = 0;
                    lastWriter = writer;
                    writer = "";
                }
                case Wire.BlockContent.WRITERS_FIELD_NUMBER << 3 | SIZED -> writer = content.text(lastWriter);
                case Wire.BlockContent.EVENTS_TO_COME_FIELD_NUMBER << 3 | VARINT -> eventsToCome = content.number();
                case Wire.BlockContent.TIMESTAMPS_MILLIS_FIELD_NUMBER << 3 | VARINT ->
                    timestampMillis = content.number();
                default -> content.skip(tag);
            }
        }
        return (int) plainBytes;
    }

    private static ProtoReader unpack(byte[] bytes, int offset, int length, int plainBytes) throws IOException {
        ProtoReader content = new ProtoReader(bytes, 0);
        if (length == plainBytes) content.open(bytes, offset, length);
        else content.open(OF_THIS_THREAD.get().decompress(bytes, offset, length, plainBytes), 0, plainBytes);
        return content;
    }

    private byte[] decompress(byte[] frame, int offset, int length, int plainBytes) throws IOException {
        byte[] plain = plainBytes <= buffer.length ? buffer : new byte[plainBytes];
        try {
            if (zstd.decompress(frame, offset, length, plain, 0, plain.length) == plainBytes) return plain;
        } catch (RuntimeException malformed) {
            throw new IOException("a block cannot be decompressed", malformed);
        }
        throw new IOException("a block does not have the size that it claims");
    }

    private static boolean decodesASample() {
        byte[] frameOfOneByte = HexFormat.of().parseHex("28b52ffd200109000078");
        try {
            return new BlockReader().decompress(frameOfOneByte, 0, frameOfOneByte.length, 1)[0] == 'x';
        } catch (IOException | RuntimeException | LinkageError unsupported) {
            return false;
        }
    }
}
