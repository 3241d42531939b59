package io.kestrel.node.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter has seen the archive, and then its note of that is damaged. */
class ArchivePresenceTest {
    private static final UUID HISTORY = new UUID(0, 1);

    private final Path folder;
    private final Path note;
    private final ArchivePresence presence;

    ArchivePresenceTest(@TempDir Path folder) throws IOException {
        this.folder = folder;
        note = folder.resolve("archive-seen");
        presence = new ArchivePresence(folder, new ArchiveLocation.Folder(folder.resolve("archive")), Assertions::fail);
        assertThat(objectionToAnArchiveOf(5)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "damaged"})
    void anArchiveThatVanishesAtTheSameTimeIsMissedUntilItIsBack(String damage) throws IOException {
        byte[] whole = Files.readAllBytes(note);
        Files.writeString(note, damage);

        for (int look = 0; look < 2; look++)
            assertThat(objectionToAnArchiveOf(0)).contains(note.toString());

        assertThat(objectionToAnArchiveOf(5)).isNull();
        assertThat(note).hasBinaryContent(whole);
        assertThat(note.resolveSibling("damaged/archive-seen.1")).hasContent(damage);
    }

    @Test
    void orUntilTheNoteIsDeleted() throws IOException {
        Files.writeString(note, "damaged");
        assertThat(objectionToAnArchiveOf(0)).isNotNull();

        Files.delete(note);

        assertThat(objectionToAnArchiveOf(0)).isNull();
    }

    @Test
    void alsoIfTheNoteIsStillWellFormed() throws IOException {
        byte[] whole = Files.readAllBytes(note);
        for (int at = 0; at < whole.length; at++) {
            byte[] text = whole.clone();
            text[at] ^= 1;
            Files.write(note, text);

            assertThat(objectionToAnArchiveOf(0)).as("byte %d", at).isNotNull();
        }
    }

    @Test
    void anIntactNoteOfAnotherHistoryOrPlaceLetsAnArchiveBegin() throws IOException {
        var empty = new Fingerprint(0, 0, ChainHead.EMPTY);
        var elsewhere =
                new ArchivePresence(folder, new ArchiveLocation.Folder(folder.resolve("new")), Assertions::fail);

        assertThat(presence.objectionTo(new ArchiveSuccession(new UUID(0, 2), null), empty, 0))
                .isNull();
        assertThat(elsewhere.objectionTo(new ArchiveSuccession(HISTORY, null), empty, 0))
                .isNull();
    }

    @Test
    void anEarlierReleasesNoteCountsAndGetsAChecksum() throws IOException {
        byte[] whole = Files.readAllBytes(note);
        Files.writeString(note, HISTORY + " " + new ArchiveLocation.Folder(folder.resolve("archive")) + "\n");

        assertThat(objectionToAnArchiveOf(0)).contains("was there, and is gone");
        assertThat(presence.objectionTo(
                        new ArchiveSuccession(new UUID(0, 2), null), new Fingerprint(0, 0, ChainHead.EMPTY), 0))
                .isNull();

        assertThat(objectionToAnArchiveOf(5)).isNull();
        assertThat(note).hasBinaryContent(whole);
        assertThat(note.resolveSibling("damaged")).doesNotExist();
    }

    private @Nullable String objectionToAnArchiveOf(long entries) throws IOException {
        return presence.objectionTo(
                new ArchiveSuccession(HISTORY, null), new Fingerprint(entries, entries, ChainHead.EMPTY), entries);
    }
}
