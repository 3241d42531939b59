package io.kestrel.index;

import io.kestrel.index.rocks.IndexFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** While this is open no new index file can be written, as on a full disk. */
final class BlockedStaging implements AutoCloseable {
    private final Path staging;

    BlockedStaging(Path folder) throws IOException {
        staging = IndexFolder.emptyStaging(folder);
        Files.delete(staging);
        Files.createFile(staging);
    }

    @Override
    public void close() throws IOException {
        Files.delete(staging);
    }
}
