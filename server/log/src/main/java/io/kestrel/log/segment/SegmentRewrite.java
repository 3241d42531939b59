package io.kestrel.log.segment;

import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Replaces a segment's file with a new one, mostly of the other form. The draft is synced and read back before one rename puts it in place,
 * so after a power loss at any moment the name leads to the whole old file or the whole new one. Closing this deletes a draft
 * that was not put in place.
 */
public final class SegmentRewrite implements Closeable {
    private static final String COMPRESSING = ".compressed.new";
    private static final String DECOMPRESSING = ".plain.new";
    private static final String REPLACING = ".repaired.new";

    private final Path file;
    private final Path draft;

    private SegmentRewrite(Path file, String suffix) {
        this.file = file;
        this.draft = file.resolveSibling(file.getFileName() + suffix);
    }

    public static SegmentRewrite toCompress(Path file) {
        return new SegmentRewrite(file, COMPRESSING);
    }

    public static SegmentRewrite toReplace(Path file) {
        return new SegmentRewrite(file, REPLACING);
    }

    /** Whether the file is the draft of a compressed segment. */
    public static boolean isCompressedDraft(Path file) {
        return file.toString().endsWith(COMPRESSING);
    }

    /** Deletes what a crash left. */
    public static void deleteDrafts(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(SegmentRewrite::isDraft).toList()) Files.delete(file);
        }
    }

    /**
     * Must come before any write to a segment that has been finished. It does nothing unless the file is compressed. Damaged
     * blocks become zeros, which leaves the same holes at the same offsets, and then the old file is kept aside.
     */
    public static void decompress(Path directory, Segment segment) throws IOException {
        Path file = segment.file(directory);
        if (!Files.exists(file) || !isCompressed(file)) return;
        try (var in = SegmentReader.of(file, _ -> {});
                var rewrite = new SegmentRewrite(file, DECOMPRESSING)) {
            if (!(in instanceof DecompressingReader blocks)) throw new IOException(file + " changed while it was read");
            if (!rewrite.writePlain(blocks)) new Quarantine(directory).copy(file, 0, Long.MAX_VALUE);
            rewrite.commit(directory);
        }
    }

    public Path draft() {
        return draft;
    }

    /** The draft must have been synced and checked. */
    public void commit(Path directory) throws IOException {
        Disk.rename(draft, file);
        Disk.syncDirectory(directory);
    }

    @Override
    public void close() throws IOException {
        Disk.writeOnce(() -> Files.deleteIfExists(draft));
    }

    /** Returns whether all of the file was intact. */
    private boolean writePlain(DecompressingReader in) throws IOException {
        boolean intact = !in.headerIsDamaged();
        var written = new CRC32C();
        try (FileChannel out = Disk.openForWriting(draft)) {
            Disk.truncate(out, 0);
            for (long at = 0; at < in.size(); at += in.blockBytes()) {
                int length = (int) Math.min(in.blockBytes(), in.size() - at);
                byte[] block = in.bytesAt(at, length);
                intact &= block != null;
                if (block == null) block = new byte[length];
                written.update(block);
                Disk.write(out, at, block);
            }
            Disk.syncOnce(() -> out.force(true));
        }
        var read = new CRC32C();
        try (var back = ReadAhead.pastTheCache(draft, _ -> {})) {
            for (long at = 0; at < in.size(); at += in.blockBytes()) {
                if (back.bytesAt(at, (int) Math.min(in.blockBytes(), in.size() - at)) instanceof byte[] block)
                    read.update(block);
            }
        }
        if (read.getValue() != written.getValue()) throw new IOException(draft + " does not hold what was written");
        return intact;
    }

    private static boolean isCompressed(Path file) throws IOException {
        try (var open = SegmentFile.open(file)) {
            return open.isCompressed();
        }
    }

    private static boolean isDraft(Path file) {
        return isCompressedDraft(file)
                || file.toString().endsWith(DECOMPRESSING)
                || file.toString().endsWith(REPLACING);
    }
}
