package io.kestrel.index.rocks;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Path;

/** What the tag summaries and the filter of keys need of the {@link FileRecord}. */
public interface CheckedFiles {
    /** For an index that answers nothing. */
    CheckedFiles UNRECORDED = new CheckedFiles() {
        @Override
        public boolean has(Path file) {
            return true;
        }

        @Override
        public void publish(Path draft, Path file, Saved when) throws IOException {
            Disk.rename(draft, file);
        }
    };

    /** When the disk's record learns of a file. */
    enum Saved {
        NOW,
        /** For a file that no start uses unless its flush was ingested. */
        WITH_ITS_FLUSH
    }

    /** Whether it has been published, or the start found it as it once was. */
    boolean has(Path file);

    /** Whether the start found other bytes under a name that the record has. */
    default boolean wasAltered(Path file) {
        return false;
    }

    /** Records a whole and synced file that has passed its check, and renames it. */
    void publish(Path draft, Path file, Saved when) throws IOException;
}
