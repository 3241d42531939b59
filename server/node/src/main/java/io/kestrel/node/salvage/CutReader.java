package io.kestrel.node.salvage;

import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.MalformedBatchException;
import io.kestrel.log.io.BadSectors;
import io.kestrel.log.io.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intact batches of a {@link CutFile}. Its mark and its lengths have no checksum, so only a batch's hash is believed. A
 * frame is a length and what follows it.
 */
final class CutReader {
    private static final int LENGTH_BYTES = Integer.BYTES;
    private static final int WINDOW_BYTES = 64 << 10;

    /** More than any batch takes. A damaged length must not fill the heap. */
    private static final int MOST_BATCH_BYTES = 130 << 20;

    private final Path path;
    private final FileChannel file;
    private final long size;
    private final Consumer<Batch> reader;
    private final List<String> problems = new ArrayList<>();
    private boolean foundABatch;

    CutReader(Path path, FileChannel file, Consumer<Batch> reader) throws IOException {
        this.path = path;
        this.file = file;
        this.size = file.size();
        this.reader = reader;
    }

    List<String> readAll() throws IOException {
        long frame = CutFile.MARK.length;
        long end = size - LENGTH_BYTES;
        while (frame < end) frame = readFrame(frame);
        if (frame != end || claimedEnd(end) != size) problems.add(path + " is cut short, or its end is damaged");
        if (Arrays.equals(bytes(0, CutFile.MARK.length), CutFile.MARK)) return problems;
        if (!foundABatch) problems.clear();
        problems.add(path + " does not begin like a file from a node's folder cut/");
        return problems;
    }

    /** Returns where the next begins. */
    private long readFrame(long frame) throws IOException {
        long claimedEnd = claimedEnd(frame);
        if (give(batchIn(frame, claimedEnd))) return claimedEnd;
        if (standsForAGap(frame)) {
            problems.add("%s: at byte %d, entries were not copied, since the log was damaged".formatted(path, frame));
            return claimedEnd;
        }
        long next = search(frame);
        if (give(batchIn(frame, next))) {
            problems.add("%s: the length at byte %d is damaged, but its batch is whole".formatted(path, frame));
            return next;
        }
        // What the search found before that may be an event's data.
        if (claimedEnd > next && (claimedEnd == size - LENGTH_BYTES || isIntact(claimedEnd))) next = claimedEnd;
        problems.add("%s is damaged from byte %d to %d".formatted(path, frame, next));
        return next;
    }

    /** The first later frame that is intact or names this one's hash as the previous, or else the file's last length. */
    private long search(long frame) throws IOException {
        byte[] own = bytes(frame + LENGTH_BYTES, ChainHash.BYTES);
        var hash = new ChainHash(Bytes.getLong(own, 0), Bytes.getLong(own, Long.BYTES));
        long last = size - LENGTH_BYTES - Batch.HEADER_BYTES;
        byte[] header = new byte[Batch.HEADER_BYTES];
        for (long from = frame + 1; from <= last; from += WINDOW_BYTES) {
            byte[] window = bytes(from + LENGTH_BYTES, WINDOW_BYTES + Batch.HEADER_BYTES);
            for (int at = 0; at < WINDOW_BYTES && from + at <= last; at++) {
                System.arraycopy(window, at, header, 0, header.length);
                int format = EntryFormat.ofBatch(header);
                if (format >= EntryFormat.OLDEST
                        && format <= EntryFormat.NEWEST
                        && (Batch.previousHashIn(header).equals(hash) || isIntact(from + at))) return from + at;
            }
        }
        return size - LENGTH_BYTES;
    }

    private boolean standsForAGap(long frame) throws IOException {
        return claimedEnd(frame) == frame + LENGTH_BYTES + CutFile.GAP.length
                && Arrays.equals(bytes(frame + LENGTH_BYTES, CutFile.GAP.length), CutFile.GAP);
    }

    private boolean isIntact(long frame) throws IOException {
        return batchIn(frame, claimedEnd(frame)) != null;
    }

    private long claimedEnd(long frame) throws IOException {
        return frame
                + LENGTH_BYTES
                + ByteBuffer.wrap(bytes(frame, LENGTH_BYTES)).getInt();
    }

    private @Nullable Batch batchIn(long frame, long end) throws IOException {
        long length = end - frame - LENGTH_BYTES;
        if (end > size || length < Batch.HEADER_BYTES || length > MOST_BATCH_BYTES) return null;
        try {
            return Batch.parse(bytes(frame + LENGTH_BYTES, (int) length));
        } catch (MalformedBatchException _) {
            return null;
        }
    }

    private boolean give(@Nullable Batch batch) {
        if (batch == null) return false;
        foundABatch = true;
        reader.accept(batch);
        return true;
    }

    /** With zeros for what lies beyond the end, or in a bad sector. */
    private byte[] bytes(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        BadSectors.readAround(path, file, offset, bytes);
        return bytes;
    }
}
