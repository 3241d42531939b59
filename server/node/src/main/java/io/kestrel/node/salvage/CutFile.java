package io.kestrel.node.salvage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * The batches of one suffix that was cut. Its layout is {@code mark (length:4 batch)* 0:4}. Each batch carries its own hash, and
 * the last length shows that none is missing.
 */
public final class CutFile {
    static final byte[] MARK = "kestrel cut 1\n".getBytes(US_ASCII);

    /** Takes the place of a batch where entries could not be read. */
    static final byte[] GAP = "gap".getBytes(US_ASCII);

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
        try (var file = FileChannel.open(path)) {
            return new CutReader(path, file, reader).readAll();
        }
    }
}
