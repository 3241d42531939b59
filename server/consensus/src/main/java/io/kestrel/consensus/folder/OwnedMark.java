package io.kestrel.consensus.folder;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty file which says that a log has had an owner. It tells one that has lost that file from a read replica's. */
record OwnedMark(Path logFolder) {
    Path file() {
        return logFolder.resolve("owned");
    }

    boolean exists() {
        return Files.exists(file());
    }

    /** A full disk leaves it to the next start. */
    void leave() {
        if (exists()) return;
        try {
            Disk.openForWriting(file()).close();
            Disk.syncOnce(() -> Disk.syncDirectory(logFolder));
        } catch (IOException e) {
            if (!Disk.isFull(e)) throw new UncheckedIOException("cannot write " + file(), e);
        }
    }
}
