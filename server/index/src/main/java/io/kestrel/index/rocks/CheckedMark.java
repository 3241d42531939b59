package io.kestrel.index.rocks;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An empty file which says that the files in the {@link FileRecord} began as an empty index or have passed an audit. Its loss costs
 * one audit. Another takes its place while the index is disputed.
 */
public final class CheckedMark {
    private static final String NAME = "checked";
    private static final String DISPUTED = "disputed";
    /** In the settings that RocksDB saves whenever it is opened for writing. No earlier release has it. */
    private static final String CHECKS_ITS_FILES = "detect_filter_construct_corruption=true";

    private static final int MOST_SETTINGS_BYTES = 64 << 10;

    private CheckedMark() {}

    public static boolean isIn(Path folder) {
        return Files.exists(folder.resolve(NAME));
    }

    public static boolean isDisputedIn(Path folder) {
        return Files.exists(folder.resolve(DISPUTED));
    }

    /** It renames the mark, which needs no room. */
    public static void disputeIn(Path folder) {
        try {
            if (isIn(folder))
                Files.move(folder.resolve(NAME), folder.resolve(DISPUTED), StandardCopyOption.ATOMIC_MOVE);
            else if (Files.isDirectory(folder))
                Disk.openForWriting(folder.resolve(DISPUTED)).close();
            else return;
            AuditPlace.dropFrom(folder);
            Disk.syncDirectory(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Unless there is a shortage. */
    public static void putIn(Path folder) {
        try {
            Disk.openForWriting(folder.resolve(NAME)).close();
            Disk.syncFile(folder.resolve(NAME));
            Disk.deleteTree(folder.resolve(DISPUTED));
            AuditPlace.dropFrom(folder);
            Disk.syncDirectory(folder);
        } catch (IOException e) {
            if (Disk.hasFailed(e)) throw new UncheckedIOException(e);
        }
    }

    /** An earlier release leaves the mark and the {@link AuditPlace} where they are. So this must come before RocksDB replaces that release's settings. */
    static void dropIfOutdated(Path folder) {
        if (!(isIn(folder) || AuditPlace.isIn(folder)) || lastWriterCheckedItsFiles(folder)) return;
        dropFrom(folder);
    }

    /** With the {@link AuditPlace}. */
    public static void dropFrom(Path folder) {
        try {
            Disk.deleteTree(folder.resolve(NAME));
            AuditPlace.dropFrom(folder);
            Disk.syncDirectory(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean lastWriterCheckedItsFiles(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            Optional<String> newest = files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.matches("OPTIONS-[0-9]+"))
                    .max(Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));
            if (newest.isEmpty()) return false;
            try (InputStream in = Files.newInputStream(folder.resolve(newest.get()))) {
                return new String(in.readNBytes(MOST_SETTINGS_BYTES), StandardCharsets.ISO_8859_1)
                        .contains(CHECKS_ITS_FILES);
            }
        } catch (IOException | UncheckedIOException _) {
            return false;
        }
    }
}
