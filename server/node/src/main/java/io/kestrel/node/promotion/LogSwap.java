package io.kestrel.node.promotion;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces a log by one that was written in a folder within it, since the log's own folder may be a mount point. The inner folder's
 * name says how far that has come, so it can be finished after a crash.
 */
public record LogSwap(Path log) {
    /** If so, the log's own folder may hold any part of the old log or of the new one. */
    public boolean isHalfDone() {
        return Files.exists(whole()) || Files.exists(moving());
    }

    Path draft() {
        return log.resolve("promotion-draft");
    }

    /** The draft is whole, and both logs are closed. */
    void commit() throws IOException {
        rename(draft(), whole());
        finishAnyCommitted();
    }

    void finishAnyCommitted() throws IOException {
        Path moving = moving();
        if (Files.exists(whole())) {
            for (Path old : filesIn(log)) Files.delete(old);
            Disk.syncDirectory(log);
            rename(whole(), moving);
        }
        if (!Files.exists(moving)) return;
        for (Path file : filesIn(moving)) Disk.rename(file, log.resolve(file.getFileName()));
        Disk.syncDirectory(log);
        Disk.deleteTree(moving);
        Disk.syncDirectory(log);
    }

    private Path whole() {
        return log.resolve("promotion-whole");
    }

    private Path moving() {
        return log.resolve("promotion-moving");
    }

    private void rename(Path from, Path to) throws IOException {
        Disk.rename(from, to);
        Disk.syncDirectory(log);
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(Files::isRegularFile).toList();
        }
    }
}
