package io.kestrel.node.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.io.WriteFailedException;
import io.kestrel.node.heal.SightingNote;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an archive that has vanished from one that has yet to begin. A share that is not mounted looks like an empty folder, and
 * beginning again there would put the archive on this machine's own disk while the status said that all was well. So a voter
 * notes in its data folder where it has seen the archive of its history. For the archiver's thread.
 */
final class ArchivePresence {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivePresence.class);

    private final Path note;
    private final ArchiveLocation location;
    private final Consumer<Throwable> onFatal;

    ArchivePresence(Path dataFolder, ArchiveLocation location, Consumer<Throwable> onFatal) {
        this.onFatal = onFatal;
        this.note = SightingNote.fileIn(dataFolder);
        this.location = location;
    }

    /** Null if there is none. This is all that protects a voter which has never seen the archive. */
    @Nullable
    String objectionToTheFolder() {
        return location instanceof ArchiveLocation.Folder(Path folder) && !Files.isDirectory(folder)
                ? "There is no such folder. Mount it, or create it if the archive is new."
                : null;
    }

    /**
     * Null unless this voter may have seen the archive there, and it is gone. An archive that lacks only its first segment has
     * no end either, and is to be mended. It still has the mark of its end, which is why that mark is what counts.
     *
     * @param end what a listing has just found
     */
    @Nullable
    String objectionTo(UUID history, Fingerprint end, long markedIndex) throws IOException {
        String sighting = history + " " + location + "\n";
        String noted = SightingNote.read(note);
        boolean upToDate = SightingNote.of(sighting).equals(noted);
        boolean seenBefore = upToDate || sighting.equals(noted);
        boolean damaged = noted != null && !SightingNote.isIntact(noted);
        boolean empty = end.index() == 0 && markedIndex == 0;
        if (empty && seenBefore) {
            return ("This cluster's archive was there, and is gone. Nothing is written until it is back. If it is lost for good, "
                            + "choose another folder or prefix, or delete %s to begin it again.")
                    .formatted(note);
        }
        // Even a damaged note shows that there was an archive, so it stays until a new one can take its place.
        if (empty && damaged) {
            return ("%s is damaged, and may have said that this cluster's archive was there. Nothing is written until the "
                            + "archive is back. If it is new or lost for good, delete that file to begin it.")
                    .formatted(note);
        }
        if (!upToDate && markedIndex > 0) {
            if (damaged) change(this::setAside);
            change(() -> save(SightingNote.of(sighting)));
        }
        return null;
    }

    private void setAside() throws IOException {
        var quarantine =
                new Quarantine(Objects.requireNonNull(note.toAbsolutePath().getParent()));
        LOG.warn("{} was damaged, and is now {}.", note, quarantine.move(note));
    }

    /** A note that a crash has torn counts as damaged, and is written again. */
    private void save(String text) throws IOException {
        try (var file = Disk.openForWriting(note)) {
            Disk.truncate(file, 0);
            Disk.write(file, 0, text.getBytes(UTF_8));
            Disk.syncOnce(() -> file.force(true));
            Disk.syncDirectory(note.resolveSibling("."));
        }
    }

    private void change(Disk.Action write) throws IOException {
        try {
            Disk.unlessFull(write);
        } catch (SyncFailedException | WriteFailedException failure) {
            // This is the node's own disk, and must not pass for a failure of the archive, which is only tried again.
            onFatal.accept(new UncheckedIOException("cannot write " + note, failure));
            throw failure;
        }
    }
}
