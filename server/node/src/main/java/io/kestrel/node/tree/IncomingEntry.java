package io.kestrel.node.tree;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.LargeCopies;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A large batch whose pieces are arriving. They gather in a temporary file, since a slow link may take long and a small heap is
 * needed meanwhile. Every parent has the same bytes, so it outlives a move.
 */
final class IncomingEntry implements AutoCloseable {
    private static final int STEP_BYTES = 128 << 10;

    private final FileChannel file;
    /** Those that came with it. Only the fingerprint at its end vouches for them. */
    private final List<LogEntry> entriesBefore;

    private final Fingerprint fingerprint;
    private final int payloadBytes;
    private int receivedBytes;

    IncomingEntry(Path folder, FeedResponse first, int payloadBytes) throws IOException {
        this.file = FileChannel.open(folder.resolve("incoming-entry"), CREATE, READ, WRITE, DELETE_ON_CLOSE);
        this.entriesBefore = first.entries();
        this.fingerprint = first.through();
        this.payloadBytes = payloadBytes;
    }

    Fingerprint fingerprint() {
        return fingerprint;
    }

    int payloadBytes() {
        return payloadBytes;
    }

    int receivedBytes() {
        return receivedBytes;
    }

    boolean isComplete() {
        return receivedBytes == payloadBytes;
    }

    /** Returns false, and adds nothing, unless it is the next piece of this entry. */
    boolean add(EntryPiece piece) throws IOException {
        ByteBuffer bytes = piece.bytes();
        if (piece.index() != fingerprint.index()
                || piece.term() != fingerprint.term()
                || piece.payloadBytes() != payloadBytes
                || piece.offset() != receivedBytes
                || bytes.remaining() > payloadBytes - receivedBytes) return false;
        for (int done = 0; done < bytes.remaining(); ) {
            ByteBuffer step = bytes.slice(done, Math.min(STEP_BYTES, bytes.remaining() - done));
            done += file.write(step, (long) receivedBytes + done);
        }
        receivedBytes += bytes.remaining();
        return true;
    }

    /** Once it is complete. They have not been verified. */
    List<LogEntry> entries() throws IOException {
        byte[] payload = LargeCopies.allocate(payloadBytes);
        if (Disk.read(file, 0, payload, 0) < payloadBytes) throw new EOFException("a temporary file was cut short");
        List<LogEntry> entries = new ArrayList<>(entriesBefore);
        entries.add(new LogEntry(fingerprint.index(), fingerprint.term(), LogEntry.Kind.BATCH, payload));
        return entries;
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            // Nothing in it is needed any more.
        }
    }
}
