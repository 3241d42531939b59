package io.kestrel.node.tree;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** An empty file, by which a promotion knows that this read replica's voters have given its history up. */
public record SupersededMark(Path folder) {
    public boolean exists() {
        return Files.exists(file());
    }

    void set() {
        try {
            // An empty file needs no room on most disks. A replica whose disk has none must still say why it stopped.
            Disk.unlessFull(() -> {
                Disk.openForWriting(file()).close();
                Disk.syncDirectory(folder);
            });
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file(), e);
        }
    }

    public void remove() {
        try {
            if (exists()) Files.delete(file());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + file(), e);
        }
    }

    private Path file() {
        return folder.resolve("superseded");
    }
}
