package io.kestrel.cli.backup;

import io.kestrel.archive.store.ArchiveLocation;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Recognises a backup from before there were archives. Those are still checked and restored, but not added to. */
final class EarlierFormat {
    private EarlierFormat() {}

    static @Nullable Path folderAt(ArchiveLocation location) {
        return location instanceof ArchiveLocation.Folder(Path folder)
                        && (Files.exists(folder.resolve("manifest"))
                                || Files.exists(folder.resolve("00000000000000000001.batches")))
                ? folder
                : null;
    }
}
