package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An operator's word that a folder of an earlier release is the one that its node last ran on. It is an empty file beside the
 * log, named for that node and history. The node acts on it, so it may be running or not, and its own checks of the log come first.
 */
public record AdoptionRequest(Path directory, Identity owner) {
    /**
     * Returns false if that folder needs none.
     *
     * @throws StartupException if it is no voter's folder, or its log is another's
     */
    public static boolean file(Path directory) throws IOException {
        DataFolder folder = DataFolder.inspect(directory);
        if (folder.history() == null
                || !(folder.identity() instanceof Identity owner)
                || !Files.isDirectory(directory.resolve("log")))
            throw new StartupException(directory + " is not the data folder of a voter that has joined a cluster.");
        if (folder.logStatus() == Candidacy.Log.ADOPTED) return false;
        Files.write(new AdoptionRequest(directory, owner).path(), new byte[0]);
        Disk.syncDirectory(directory.resolve("log"));
        return true;
    }

    public boolean isFiled() {
        return Files.exists(path());
    }

    public void withdraw() {
        try {
            Files.deleteIfExists(path());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + path(), e);
        }
    }

    private Path path() {
        return directory.resolve("log").resolve("adopt-" + owner.node() + "-" + owner.history());
    }
}
