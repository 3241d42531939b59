package io.kestrel.log.segment;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The file {@code start}: the last entry that a log has dropped. A whole log has none, and starts at its origin. The last
 * of the {@link Waypoints} stands in if the file is lost. If that fails too, the dropped part shows as a hole to repair.
 */
public final class LogStart {
    private static final String FILE = "start";
    private static final int FORMAT_VERSION = 1;

    private final Path directory;
    private CheckedFile file;
    private volatile Fingerprint entry;
    private boolean isStored;

    /** Only reads. */
    public LogStart(Path directory, ChainHead origin) throws IOException {
        this.directory = directory;
        file = fileIn(directory);
        Fingerprint stored;
        try {
            stored = file.readIfShaped(content -> Fingerprint.parse(content) != null)
                    .map(Fingerprint::parse)
                    .orElse(null);
        } catch (DamagedFileException _) {
            stored = null;
        }
        isStored = stored != null;
        entry = stored != null ? stored : byTheWaypoints(directory, origin);
    }

    /** Whether that log may lack its oldest entries. */
    public static boolean isMarkedIn(Path directory) {
        return Files.exists(directory.resolve(FILE)) || Files.exists(directory.resolve(Waypoints.FILE));
    }

    public Fingerprint entry() {
        return entry;
    }

    /** Returns once it is on the disk. */
    synchronized void moveTo(Fingerprint next) throws IOException {
        if (next.index() > 0) {
            file.write(next.toBytes());
        } else {
            Files.deleteIfExists(directory.resolve(FILE));
            Disk.syncDirectory(directory);
            file = fileIn(directory);
        }
        isStored = true;
        entry = next;
    }

    /** Writes the file again if it is damaged or missing. Says so if that has happened since the log was opened. */
    public synchronized Optional<String> mend() {
        if (isStored) return file.mend();
        if (entry.index() > 0) file.replaceDamaged(entry.toBytes());
        else if (Files.exists(directory.resolve(FILE))) file.discardDamaged();
        isStored = true;
        return Optional.empty();
    }

    private static Fingerprint byTheWaypoints(Path directory, ChainHead origin) throws IOException {
        Fingerprint last = new Waypoints(directory, origin).last().entry();
        return last.index() == 0 || Files.exists(Segment.after(last).file(directory))
                ? last
                : new Fingerprint(0, 0, origin);
    }

    private static CheckedFile fileIn(Path directory) {
        return new CheckedFile(directory.resolve(FILE), FORMAT_VERSION);
    }
}
