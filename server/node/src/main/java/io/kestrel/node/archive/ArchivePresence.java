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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an archive that has vanished from one that has yet to begin. A share that is not mounted looks like an empty folder. Taking
 * that for a new archive would let rolled-back disks serve, and put the archive on this machine's own disk while the status said that
 * all was well.
 *
 * <p>An archive's identity is its history and its place. The leader notes it in the log once it has seen the archive there. Each voter
 * keeps it in its file {@code archive-seen}, since a start does not read the log from its beginning.
 */
final class ArchivePresence {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivePresence.class);

    private final Path note;
    private final ArchiveLocation location;
    private final Consumer<Throwable> onFatal;
    private final @Nullable String atStart;
    private volatile @Nullable String seen;
    private volatile @Nullable String inTheLog;
    private @Nullable String keptFromTheLog;

    ArchivePresence(Path dataFolder, ArchiveLocation location, Consumer<Throwable> onFatal) {
        this.onFatal = onFatal;
        this.note = SightingNote.fileIn(dataFolder);
        this.location = location;
        try {
            atStart = identityIn(SightingNote.read(note));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + note, e);
        }
    }

    ArchiveLocation location() {
        return location;
    }

    /** What this voter has seen for itself, or else what it has heard. It does not block. */
    @Nullable
    String identity() {
        if (seen instanceof String own) return own;
        return inTheLog instanceof String heard ? heard : atStart;
    }

    boolean isNotedInTheLog() {
        return Objects.equals(identity(), inTheLog);
    }

    void onNotedInTheLog(String identity) {
        inTheLog = identity;
    }

    /** Blocks. What the file says of this voter's own place matters more, and so may a damaged one. */
    synchronized void keepTheLogsNote(UUID history) {
        if (!(inTheLog instanceof String heard)
                || heard.equals(keptFromTheLog)
                || !historyOf(heard).equals(history)) return;
        try {
            String noted = SightingNote.read(note);
            String kept = identityIn(noted);
            if (noted == null || (kept != null && !kept.equals(heard) && !kept.equals(identityOf(history))))
                change(() -> save(SightingNote.of(heard + "\n")));
            keptFromTheLog = heard;
        } catch (IOException e) {
            LOG.warn("Cannot note in {} where the archive is: {}", note, e.toString());
        }
    }

    /** Null if there is none. This is all that protects a cluster which has never seen its archive. */
    @Nullable
    String objectionToTheFolder() {
        return location instanceof ArchiveLocation.Folder(Path folder) && !Files.isDirectory(folder)
                ? "There is no such folder. Mount it, or create it if the archive is new."
                : null;
    }

    /** Null unless that history may have an archive, here or elsewhere. Then a place without it is no answer to where it ends. */
    @Nullable
    synchronized String objectionToFindingNone(UUID history) throws IOException {
        String noted = SightingNote.read(note);
        if (noted != null && identityIn(noted) == null)
            return note + " is damaged, and may have said where the archive is.";
        return identities(noted)
                .filter(identity -> historyOf(identity).equals(history))
                .map(identity -> "It is not there, and was last seen in %s.".formatted(placeOf(identity)))
                .findFirst()
                .orElse(null);
    }

    /** The same, or that the archive which this history is to carry on was here. */
    @Nullable
    synchronized String objectionToAnEmptyPlace(ArchiveSuccession succession) throws IOException {
        if (objectionToFindingNone(succession.history()) instanceof String objection) return objection;
        return wasHere(succession, SightingNote.read(note)) ? "It was there, and is gone." : null;
    }

    /**
     * Null unless the archive may have been there, and is gone. An archive that lacks only its first segment has no end either, and
     * is to be mended. It still has the mark of its end, which is why that mark is what counts.
     *
     * @param end what a listing has just found
     */
    @Nullable
    synchronized String objectionTo(ArchiveSuccession succession, Fingerprint end, long markedIndex)
            throws IOException {
        String own = identityOf(succession.history());
        String noted = SightingNote.read(note);
        boolean damaged = noted != null && identityIn(noted) == null;
        boolean empty = end.index() == 0 && markedIndex == 0;
        if (empty && wasHere(succession, noted)) {
            return "This cluster's archive was there, and is gone. Nothing is written until it is back. If it is lost for good, "
                    + "choose another folder or prefix.";
        }
        // Even a damaged note shows that there was an archive, so it stays until a new one can take its place.
        if (empty && damaged) {
            return ("%s is damaged, and may have said that this cluster's archive was there. Nothing is written until the "
                            + "archive is back. If it is new, delete that file to begin it.")
                    .formatted(note);
        }
        if (markedIndex == 0) return null;
        seen = own;
        String text = SightingNote.of(own + "\n");
        if (damaged) change(this::setAside);
        if (!text.equals(noted)) change(() -> save(text));
        return null;
    }

    private boolean wasHere(ArchiveSuccession succession, @Nullable String noted) {
        return identities(noted)
                .filter(identity -> placeOf(identity).equals(location.toString()))
                .map(ArchivePresence::historyOf)
                .anyMatch(history -> history.equals(succession.history()) || succession.carriesOn(history));
    }

    private Stream<String> identities(@Nullable String noted) {
        return Stream.concat(Stream.ofNullable(identityIn(noted)), Stream.ofNullable(inTheLog));
    }

    private String identityOf(UUID history) {
        return history + " " + location;
    }

    private static UUID historyOf(String identity) {
        return UUID.fromString(identity.substring(0, identity.indexOf(' ')));
    }

    private static String placeOf(String identity) {
        return identity.substring(identity.indexOf(' ') + 1);
    }

    /** Null if there is no note, or it is damaged. */
    private static @Nullable String identityIn(@Nullable String noted) {
        if (noted == null || !SightingNote.isIntact(noted)) return null;
        // The first version has no checksum.
        String identity = SightingNote.sightingIn(noted);
        return identity.matches("(?s)\\w{8}(-\\w{4}){3}-\\w{12} .*") ? identity : null;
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
