package io.kestrel.node.archive;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells an archive's folder before its first upload from the mount point of a share that is away. The claim is an empty folder inside it,
 * which no listing of objects shows. A bucket needs none: one that is away does not answer.
 */
record FolderClaim(ArchiveLocation location) {
    static final String NAME = ".kestrel";

    /** Blocks. */
    boolean isMissing() {
        return location instanceof ArchiveLocation.Folder(Path folder) && !Files.isDirectory(folder.resolve(NAME));
    }

    /** Only for a cluster that may begin an archive there. It has a thread of its own, since a share may hang. */
    CompletableFuture<Void> makeIfEmpty() {
        return CompletableFuture.runAsync(
                this::make, Thread.ofPlatform().daemon().name("kestrel-archive-claim")::start);
    }

    private void make() {
        if (!(location instanceof ArchiveLocation.Folder(Path folder))) return;
        try (Stream<Path> contents = Files.list(folder)) {
            if (contents.anyMatch(entry -> !entry.endsWith("lost+found"))) return;
            Files.createDirectory(folder.resolve(NAME));
            Disk.syncDirectory(folder);
        } catch (IOException | UncheckedIOException _) {
            // Another voter came first, or the first upload fails too, and says why.
        }
    }
}
