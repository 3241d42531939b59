package io.kestrel.node.heal;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where the scrubber goes on after a restart, since a pass over terabytes takes days. A pass goes all the way round from wherever
 * it begins, so any place is a valid one: the file needs no sync and no checksum. For the scrubber's thread.
 */
final class ScrubBookmark {
    private static final Logger LOG = LoggerFactory.getLogger(ScrubBookmark.class);
    private static final long SAVE_EVERY_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int BYTES = 2 * Long.BYTES;

    /** The next entry of the log, and the number of the next file of the index. */
    record Place(long entry, long indexFile) {}

    private final Path file;
    private final LongSupplier nanos;
    private long savedNanos;

    ScrubBookmark(Path folder, LongSupplier nanos) {
        this.file = folder.resolve("scrub-place");
        this.nanos = nanos;
    }

    /** At the start of a pass. It removes the file, or a node that keeps restarting would check the same place each time. */
    Optional<Place> take() {
        savedNanos = nanos.getAsLong();
        try {
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
            Disk.writeOnce(() -> Files.delete(file));
            if (bytes.remaining() == BYTES) return Optional.of(new Place(bytes.getLong(), bytes.getLong()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            doWithoutIt(e);
        }
        return Optional.empty();
    }

    /** Saves it once a minute, so a short pass writes nothing. */
    void reached(Place place) {
        if (nanos.getAsLong() - savedNanos < SAVE_EVERY_NANOS) return;
        savedNanos = nanos.getAsLong();
        byte[] bytes = ByteBuffer.allocate(BYTES)
                .putLong(place.entry)
                .putLong(place.indexFile)
                .array();
        try {
            Disk.writeOnce(() -> Files.write(file, bytes));
        } catch (IOException e) {
            doWithoutIt(e);
        }
    }

    private void doWithoutIt(IOException failure) {
        if (Disk.hasFailed(failure)) throw new UncheckedIOException("cannot write " + file, failure);
        LOG.debug("Cannot use {}", file, failure);
    }
}
