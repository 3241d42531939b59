package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** How large a folder with a log and an index is, before any node has run on it. */
public record FolderSize(long events, double indexBytesPerEvent, double dataMiB, long indexFiles, long segments) {
    public static FolderSize of(Path folder, long events) {
        return new FolderSize(
                events,
                (double) Folders.bytes(folder.resolve("index")) / events,
                Folders.bytes(folder) / (double) (1 << 20),
                count(folder.resolve("index"), ".sst"),
                count(folder.resolve("log"), ".log"));
    }

    private static long count(Path folder, String suffix) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix)).count();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
