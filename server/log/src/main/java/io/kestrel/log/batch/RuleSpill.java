package io.kestrel.log.batch;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encoded rules that memory has no room for, as a log of an earlier release may hold gigabytes of. They lie in a file with no name, each
 * followed by its checksum. Several spills share a file, which goes once none of them is referred to.
 */
public final class RuleSpill {
    static final int CHECKSUM_BYTES = Integer.BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(RuleSpill.class);
    private static final long FILE_BYTES = 64 << 20;

    private static @Nullable Path folder;
    private static @Nullable FileChannel filling;
    private static long filledBytes;

    private final FileChannel file;
    private final long start;

    private RuleSpill(FileChannel file, long start) {
        this.file = file;
        this.start = start;
    }

    /** For the whole process. The system's temporary folder may be memory itself. */
    public static synchronized void into(Path dataFolder) {
        folder = dataFolder;
        filling = null;
    }

    /** Null if there is no folder, or it takes no more. */
    static synchronized @Nullable RuleSpill of(List<byte[]> rules) {
        if (folder == null) return null;
        try {
            if (filling == null || filledBytes >= FILE_BYTES) {
                filling = FileChannel.open(folder.resolve("rules.new"), CREATE, READ, WRITE, DELETE_ON_CLOSE);
                filledBytes = 0;
            }
            var spill = new RuleSpill(filling, filledBytes);
            for (byte[] rule : rules) {
                ByteBuffer stored = ByteBuffer.allocate(rule.length + CHECKSUM_BYTES);
                Disk.write(
                        spill.file,
                        filledBytes,
                        stored.put(rule).putInt(checksumOf(rule)).array());
                filledBytes += stored.capacity();
            }
            return spill;
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw new UncheckedIOException(e);
            LOG.warn("Rules stay in memory, since they cannot be written to {}: {}", folder, e.toString());
            filling = null;
            return null;
        }
    }

    byte[] read(int offset, int length) {
        byte[] stored = new byte[length + CHECKSUM_BYTES];
        try {
            Disk.read(file, start + offset, stored, 0);
            byte[] rule = Arrays.copyOf(stored, length);
            if (ByteBuffer.wrap(stored).getInt(length) == checksumOf(rule)) return rule;
            throw new IOException(
                    "a rule in a temporary file fails its checksum. Check the disk, and restart this node");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int checksumOf(byte[] rule) {
        var checksum = new CRC32C();
        checksum.update(rule);
        return (int) checksum.getValue();
    }
}
