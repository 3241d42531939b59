package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.Folders;
import java.io.File;
import java.nio.file.Path;
import java.util.stream.Stream;

/** How fast a stopped node's files are copied on this machine: with nothing else running, from the disk, and synced. */
record PlainCopy(double bytesPerSecond) {
    /** @param scratch a folder on the same disk, which is left as it was */
    static PlainCopy of(Path dataFolder, Path scratch) {
        Path copy = scratch.resolve("plain-copy");
        PageCache.evict(dataFolder);
        long startNanos = System.nanoTime();
        try {
            Folders.copy(dataFolder, copy);
            PageCache.writeBack(copy);
            return new PlainCopy(bytesIn(copy) * 1e9 / (System.nanoTime() - startNanos));
        } finally {
            Folders.delete(copy);
        }
    }

    /** Of the log and the index. The node may be running, and a file that it deletes meanwhile counts as empty. */
    static long bytesIn(Path dataFolder) {
        return Stream.of("log", "index")
                .flatMap(part ->
                        Stream.ofNullable(dataFolder.resolve(part).toFile().listFiles()))
                .flatMap(Stream::of)
                .mapToLong(File::length)
                .sum();
    }
}
