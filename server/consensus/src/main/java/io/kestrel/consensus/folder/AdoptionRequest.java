package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.Candidacy;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.log.io.MachineBoot;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;

/**
 * An operator's word that a folder of an earlier release is the one that its node last ran on. It is a file beside the log, named
 * for that node and history. The node acts on it, so it may be running or not, and its own checks of the log come first.
 *
 * <p>The file describes the moment of the word, since a snapshot of the folder would otherwise carry the word to a later one.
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
        var request = new AdoptionRequest(directory, owner);
        // A running node looks ten times a second, and must not find half of it.
        Path draft = Files.write(directory.resolve("log").resolve("adopt.tmp"), request.momentOf(folder));
        Files.move(draft, request.path(), StandardCopyOption.ATOMIC_MOVE);
        return true;
    }

    public boolean isFiled() {
        return Files.exists(path());
    }

    /** Whether the word was given in this boot of the machine, for these very files, as they were at the node's start or are now. */
    public boolean isCurrent(DataFolder atStart) {
        try {
            byte[] given = Files.readAllBytes(path());
            return Arrays.equals(given, momentOf(atStart))
                    || Arrays.equals(given, momentOf(DataFolder.inspect(directory)));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + path(), e);
        }
    }

    private byte[] momentOf(DataFolder folder) throws IOException {
        Object files = Files.readAttributes(directory.resolve("log"), BasicFileAttributes.class)
                .fileKey();
        return new Encoder()
                .text(MachineBoot.now().id())
                .text(String.valueOf(files))
                .number(folder.bootVote().term())
                .number(folder.lastCheckpoint().index())
                .toBytes();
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
