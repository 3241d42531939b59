package io.kestrel.node.copy;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * A file that a source has.
 *
 * @param endChecksum of its last bytes. It tells files of one name apart, so that a copy can resume. It proves nothing.
 */
public record ListedFile(String name, long bytes, int endChecksum) {
    /** In place of a checksum, if the name and the size say enough. */
    static final int ANY_END = 0;

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
    private static final int END_BYTES = 4096;

    public ListedFile {
        requireName(name);
        if (bytes < 0) throw new MalformedException("a file has " + bytes + " bytes");
    }

    /** A name comes from a peer, and must not lead out of its folder. */
    static String requireName(String name) {
        if (!NAME.matcher(name).matches()) throw new MalformedException("that is no file's name");
        return name;
    }

    public static ListedFile of(Path file) throws IOException {
        try (var channel = FileChannel.open(file)) {
            long size = channel.size();
            byte[] end = new byte[(int) Math.min(END_BYTES, size)];
            Disk.read(channel, size - end.length, end, 0);
            return new ListedFile(String.valueOf(file.getFileName()), size, Bytes.checksum(end, 0, end.length));
        }
    }

    boolean isLike(ListedFile found) {
        return bytes == found.bytes && (endChecksum == ANY_END || endChecksum == found.endChecksum);
    }

    /** What it is called until it is whole. */
    String partName() {
        return "%s.%d-%08x.part".formatted(name, bytes, endChecksum);
    }

    void writeTo(Encoder out) {
        out.text(name).number(bytes).number(endChecksum);
    }

    static ListedFile readFrom(Decoder in) {
        return new ListedFile(in.text(), in.number(), (int) in.number());
    }
}
