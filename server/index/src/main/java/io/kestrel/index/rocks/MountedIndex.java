package io.kestrel.index.rocks;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An index whose folder is a mount point, and so cannot be renamed. Its files are moved one by one. {@code CURRENT} leaves first
 * and arrives last, so what a crash leaves is never taken for an index.
 */
record MountedIndex(Path folder) {
    private static final String CURRENT = "CURRENT";
    private static final String DAMAGED = "damaged";
    private static final Set<String> NO_PART_OF_IT = Set.of(DAMAGED, "lost+found");

    /** Into {@code damaged} within it, in place of any earlier one. */
    void setAside() {
        Path damaged = folder.resolve(DAMAGED);
        change(() -> {
            Disk.deleteTree(damaged);
            Disk.createDirectory(damaged);
            if (Files.exists(folder.resolve(CURRENT))) Disk.rename(folder.resolve(CURRENT), damaged.resolve(CURRENT));
            Disk.syncDirectory(folder);
            for (Path file : partsIn(folder)) Disk.rename(file, damaged.resolve(file.getFileName()));
        });
    }

    void destroy() {
        change(() -> {
            Disk.deleteTree(folder.resolve(CURRENT));
            Disk.syncDirectory(folder);
            for (Path file : partsIn(folder)) Disk.deleteTree(file);
        });
    }

    /** Once it has been destroyed. The other folder goes. */
    void fillFrom(Path other) {
        change(() -> {
            for (Path file : partsIn(other)) {
                if (!file.endsWith(CURRENT)) copy(file, folder);
            }
            Disk.syncDirectory(folder);
            copy(other.resolve(CURRENT), folder);
            Disk.deleteTree(other);
        });
    }

    private static void copy(Path file, Path into) throws IOException {
        Path copy = into.resolve(file.getFileName());
        if (Files.isDirectory(file)) {
            Disk.createDirectory(copy);
            for (Path part : partsIn(file)) copy(part, copy);
            Disk.syncDirectory(copy);
            return;
        }
        Disk.writeOnce(() -> Files.copy(file, copy));
        Disk.syncFile(copy);
    }

    private void change(Disk.Action steps) {
        try {
            steps.run();
            Disk.syncDirectory(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> partsIn(Path index) throws IOException {
        try (Stream<Path> files = Files.list(index)) {
            return files.filter(file -> !NO_PART_OF_IT.contains(String.valueOf(file.getFileName())))
                    .toList();
        }
    }
}
