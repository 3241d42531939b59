package io.kestrel.log.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The folder where bytes go that can no longer be trusted. Only a salvage reads it, and nothing empties it. */
public final class Quarantine {
    private static final int COPY_BYTES = 256 << 10;

    private final Path parent;
    private final Path folder;

    public Quarantine(Path parent) {
        this.parent = parent;
        this.folder = parent.resolve("damaged");
    }

    /** Moves a file or folder of the parent here, and returns where it now is. */
    public Path move(Path file) throws IOException {
        Path target = unusedName(String.valueOf(file.getFileName()));
        Disk.rename(file, target);
        Disk.syncDirectory(folder);
        Disk.syncDirectory(parent);
        return target;
    }

    /** Finishes a move that a crash came between. */
    public void sync() throws IOException {
        if (Files.isDirectory(folder)) Disk.syncDirectory(folder);
    }

    /** Keeps a copy of the bytes from {@code from} up to {@code to}, as far as the file has them. */
    public void copy(Path file, long from, long to) throws IOException {
        if (!Files.exists(file)) return;
        try (var source = FileChannel.open(file)) {
            long end = Math.min(to, source.size());
            if (from >= end) return;
            try (var target = Disk.openForWriting(unusedName(file.getFileName() + ".at-" + from))) {
                for (long at = from; at < end; at += COPY_BYTES) {
                    byte[] part = new byte[(int) Math.min(COPY_BYTES, end - at)];
                    BadSectors.readAround(file, source, at, part);
                    Disk.write(target, at - from, part);
                }
                Disk.syncOnce(() -> target.force(true));
            }
        }
        Disk.syncDirectory(folder);
    }

    public List<Path> files() throws IOException {
        if (!Files.isDirectory(folder)) return List.of();
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(Files::isRegularFile).sorted().toList();
        }
    }

    private Path unusedName(String name) throws IOException {
        Disk.createDirectory(folder);
        for (int number = 1; ; number++) {
            Path candidate = folder.resolve(name + "." + number);
            if (!Files.exists(candidate)) return candidate;
        }
    }
}
