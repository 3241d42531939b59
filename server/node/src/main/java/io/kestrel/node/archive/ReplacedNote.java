package io.kestrel.node.archive;

import io.kestrel.log.io.CheckedFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code replaced}, which says by being there that a restore or a promotion has taken this cluster's place. The archive that
 * showed it may be out of reach at the next start, or the setting changed. It names no history, so no vouch ends it.
 */
final class ReplacedNote {
    static final String NAME = "replaced";

    private static final Logger LOG = LoggerFactory.getLogger(ReplacedNote.class);
    private static final int FORMAT_VERSION = 1;

    private final Path path;
    private final boolean wasSetAtStart;
    private volatile boolean set;
    private boolean hasWarned;

    ReplacedNote(Path dataFolder) {
        path = dataFolder.resolve(NAME);
        wasSetAtStart = Files.exists(path);
        set = wasSetAtStart;
    }

    boolean isSet() {
        return set;
    }

    boolean wasSetAtStart() {
        return wasSetAtStart;
    }

    /** It binds at once, even if it can never be saved. */
    void set() {
        set = true;
    }

    /** Blocks. Returns whether the next start will know. */
    boolean save() {
        try {
            if (Files.notExists(path)) new CheckedFile(path, FORMAT_VERSION).write(new byte[0]);
            return true;
        } catch (UncheckedIOException failure) {
            if (!hasWarned) LOG.error("This cluster was replaced, but that cannot be noted: {}", failure.toString());
            hasWarned = true;
            return false;
        }
    }
}
