package io.kestrel.log.write;

import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the disk has room for appends. A reserve file is given up when it has not, so that the node can still vote,
 * follow and serve reads, and is taken back before appends are allowed again.
 */
public final class DiskReserve {
    private static final Logger LOG = LoggerFactory.getLogger(DiskReserve.class);

    private final Path directory;
    private final Path reserve;
    private final LogOptions options;
    private volatile boolean hasRoom = true;
    private boolean reserved;

    public DiskReserve(Path directory, LogOptions options) {
        this.directory = directory;
        this.reserve = directory.resolve("reserve");
        this.options = options;
    }

    public boolean hasRoom() {
        return hasRoom;
    }

    public synchronized void check() throws IOException {
        long needed = options.minFreeBytes() + (hasRoom ? 0 : options.reserveBytes());
        if (usableBytes() < needed || !holdReserve()) {
            ranOut();
        } else if (!hasRoom) {
            hasRoom = true;
            LOG.info("The disk of {} has room again", directory);
        }
    }

    synchronized void ranOut() throws IOException {
        if (hasRoom) LOG.error("The disk of {} is full. Appends are refused until space is freed.", directory);
        hasRoom = false;
        releaseReserve();
    }

    public synchronized void releaseReserve() throws IOException {
        reserved = false;
        Files.deleteIfExists(reserve);
    }

    /** Where the system cannot tell, a full disk still shows when a write meets it. */
    private long usableBytes() {
        try {
            return Files.getFileStore(directory).getUsableSpace();
        } catch (IOException e) {
            LOG.debug("Cannot tell how much room {} has", directory, e);
            return Long.MAX_VALUE;
        }
    }

    private boolean holdReserve() throws IOException {
        if (reserved) return true;
        reserved = Disk.unlessFull(() -> {
            try (var file = Disk.openForWriting(reserve)) {
                // At least one byte is written even with no reserve: it proves that the disk takes writes.
                Disk.writeZeros(file, file.size(), Math.max(1, options.reserveBytes()));
            }
        });
        return reserved;
    }
}
