package io.kestrel.cli.importing;

import io.kestrel.cli.common.CommandFailure;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** A file or a pipe of JSON lines, which may be compressed with gzip. */
record SourceFile(Path path) {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int GZIP_TRAILER_BYTES = 8;

    String name() {
        return isStandardInput() ? "standard input" : path.toString();
    }

    void requireReadable() {
        if (!isStandardInput() && (Files.isDirectory(path) || !Files.isReadable(path)))
            throw CommandFailure.invalid(path + " is no file that can be read.");
    }

    /** No pipe is known to bring the same twice. */
    static String identityOf(List<SourceFile> files) {
        if (files.stream().anyMatch(SourceFile::isPipe))
            return UUID.randomUUID().toString();
        return files.stream()
                .map(source -> source.path.toFile())
                .map(file -> file.length() + "@" + file.lastModified())
                .collect(Collectors.joining(","));
    }

    boolean isPipe() {
        return isStandardInput() || !Files.isRegularFile(path);
    }

    /** @param onRead hears of the bytes as they are in the file, before they are decompressed */
    InputStream open(LongConsumer onRead) throws IOException {
        InputStream file = isStandardInput() ? System.in : new FileInputStream(path.toFile());
        var in = new PushbackInputStream(counting(file, onRead), 2);
        byte[] magic = in.readNBytes(2);
        in.unread(magic);
        return magic.length == 2 && magic[0] == 0x1f && magic[1] == (byte) 0x8b ? new StrictGzip(in) : in;
    }

    private boolean isStandardInput() {
        return path.toString().equals("-");
    }

    private static InputStream counting(InputStream file, LongConsumer onRead) {
        return new FilterInputStream(file) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                int read = super.read(target, offset, length);
                onRead.accept(Math.max(0, read));
                return read;
            }

            // Some releases of Java look for a further gzip member only if this is positive. In a pipe that is luck.
            @Override
            public int available() {
                return 1;
            }
        };
    }

    /** Java takes a member whose header is damaged for the end of the file, which would drop all the rest in silence. */
    private static final class StrictGzip extends GZIPInputStream {
        StrictGzip(InputStream in) throws IOException {
            super(in, BUFFER_BYTES);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int read = super.read(target, offset, length);
            if (read < 0 && (inf.getRemaining() > GZIP_TRAILER_BYTES || in.read() >= 0))
                throw new ZipException("bytes that are not gzip follow its end");
            return read;
        }
    }
}
