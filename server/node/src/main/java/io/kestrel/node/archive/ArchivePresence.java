package io.kestrel.node.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.io.WriteFailedException;
import java.io.IOException;
import java.io.SyncFailedException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an archive that has vanished from one that has yet to begin. A share that is not mounted looks like an empty folder, and
 * beginning again there would put the archive on this machine's own disk while the status said that all was well. So a voter
 * notes in its data folder where it has seen the archive of its history. For the archiver's thread.
 */
public final class ArchivePresence {
    private static final Logger LOG = LoggerFactory.getLogger(ArchivePresence.class);
    private static final String NAME = "archive-seen";
    private static final int FORMAT_VERSION = 2;

    /** {@code history place}. In version 1 the note was nothing else. */
    private static final Pattern SIGHTING = Pattern.compile("[0-9a-f-]{36} .*\n", Pattern.DOTALL);

    private static final int PREFIX_CHARS = noteOf("").length();

    private final Path note;
    private final ArchiveLocation location;
    private final Consumer<Throwable> onFatal;

    ArchivePresence(Path dataFolder, ArchiveLocation location, Consumer<Throwable> onFatal) {
        this.onFatal = onFatal;
        this.note = dataFolder.resolve(NAME);
        this.location = location;
    }

    public static boolean isDamagedIn(Path dataFolder) throws IOException {
        return read(dataFolder.resolve(NAME)) instanceof String noted && !isIntact(noted);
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
        String noted = read(note);
        boolean upToDate = noteOf(sighting).equals(noted);
        boolean seenBefore = upToDate || sighting.equals(noted);
        boolean damaged = noted != null && !isIntact(noted);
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
            change(() -> save(noteOf(sighting)));
        }
        return null;
    }

    /** The checksum tells a note that has changed from one that was written for another history or place. */
    private static String noteOf(String sighting) {
        byte[] bytes = sighting.getBytes(UTF_8);
        return "v" + FORMAT_VERSION + " " + HexFormat.of().toHexDigits(Bytes.checksum(bytes, 0, bytes.length)) + " "
                + sighting;
    }

    private static boolean isIntact(String noted) {
        return SIGHTING.matcher(noted).matches()
                || (noted.length() > PREFIX_CHARS && noted.equals(noteOf(noted.substring(PREFIX_CHARS))));
    }

    /** Null if there is none, and empty if it cannot be read. */
    private static @Nullable String read(Path note) throws IOException {
        if (!Files.exists(note)) return null;
        try {
            return new String(Files.readAllBytes(note), UTF_8);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            return "";
        }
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
