package io.kestrel.log.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other users out of a folder of events. Closing the folder closes all that is in it, whoever writes that. */
public final class PrivateFolder {
    private static final Logger LOG = LoggerFactory.getLogger(PrivateFolder.class);

    private PrivateFolder() {}

    /**
     * Creates the folder if it is missing. One that is open to all is closed, unless it holds only others' files, as
     * /tmp does. One that is shared with just a group is taken to be meant so.
     *
     * @param ownFile marks a folder that is already in use for this purpose
     */
    public static void prepare(Path folder, String ownFile) throws IOException {
        Disk.createDirectory(folder);
        PosixFileAttributeView view = Files.getFileAttributeView(folder, PosixFileAttributeView.class);
        if (view == null) return;
        Set<PosixFilePermission> now = view.readAttributes().permissions();
        if (!now.contains(PosixFilePermission.OTHERS_EXECUTE)) return;
        if (!Files.exists(folder.resolve(ownFile)) && !isEmpty(folder)) {
            LOG.warn("Every user of this machine can read {}. Close it with 'chmod 700'.", folder);
            return;
        }
        try {
            view.setPermissions(PosixFilePermissions.fromString("rwx------"));
        } catch (IOException e) {
            LOG.warn(
                    "Every user of this machine can read {}, and it cannot be closed to them: {}",
                    folder,
                    e.toString());
        }
    }

    private static boolean isEmpty(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.allMatch(entry -> entry.endsWith("lost+found"));
        }
    }
}
