package io.kestrel.node.salvage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.Disk;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The batches of one suffix that was cut. Its layout is {@code mark (length:4 batch)* 0:4}. Each batch carries its own hash, and
 * the last length shows that none is missing.
 */
public final class CutFile {
    private static final byte[] MARK = "kestrel cut 1\n".getBytes(US_ASCII);

    private CutFile() {}

    static final class Writer implements AutoCloseable {
        private final FileChannel file;
        private long offset;

        Writer(Path path) throws IOException {
            Files.deleteIfExists(path);
            file = Disk.openForWriting(path);
        }

        void add(byte[] batch) throws IOException {
            if (offset == 0) write(MARK);
            writeLength(batch.length);
            write(batch);
        }

        void finish() throws IOException {
            writeLength(0);
            Disk.syncOnce(() -> file.force(true));
        }

        private void writeLength(int length) throws IOException {
            write(ByteBuffer.allocate(Integer.BYTES).putInt(length).array());
        }

        private void write(byte[] bytes) throws IOException {
            Disk.write(file, offset, bytes);
            offset += bytes.length;
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    /** Gives {@code reader} each intact batch, in order. Returns what is wrong with the rest. */
    public static List<String> read(Path path, Consumer<Batch> reader) throws IOException {
        List<String> problems = new ArrayList<>();
        long size = Files.size(path);
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            if (!Arrays.equals(in.readNBytes(MARK.length), MARK))
                return List.of(path + " does not begin like a file from a node's folder cut/");
            for (long offset = MARK.length; ; ) {
                long left = size - offset - Integer.BYTES;
                int length = left < 0 ? -1 : in.readInt();
                if (length == 0 && left == 0) return problems;
                if (length <= 0 || length > left) {
                    problems.add("%s is damaged or cut short from byte %d on".formatted(path, offset));
                    return problems;
                }
                try {
                    reader.accept(Batch.parse(in.readNBytes(length)));
                } catch (MalformedBatchException damage) {
                    problems.add(
                            "%s: the batch at byte %d is damaged: %s".formatted(path, offset, damage.getMessage()));
                }
                offset += Integer.BYTES + length;
            }
        }
    }
}
