package io.kestrel.node.importing;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The ends of batches that a record follows in the source. A crash can leave the log at the end of any batch, and a position does
 * not show whether all of the records after it are there. So each such end is noted before its batch is written.
 *
 * <p>A run may also be killed before it has read what follows the end that it began at. So that end is noted with the run's source.
 */
final class RecordsDue {
    private static final int FORMAT_VERSION = 1;

    private final CheckedFile file;
    private List<String> ends;

    /** @param head where the log ends now */
    RecordsDue(Path directory, ChainHead head) {
        file = new CheckedFile(directory.resolve("records-due"), FORMAT_VERSION);
        try {
            ends = file.readIfShaped(_ -> true)
                    .map(bytes ->
                            new String(bytes, StandardCharsets.UTF_8).lines().toList())
                    .orElse(List.of());
        } catch (DamagedFileException _) {
            ends = List.of(nameOf(head));
        }
    }

    /** Whether a record follows that end, or may have in another source than this one. */
    synchronized boolean mayFollow(ChainHead end, String source) {
        return notesOf(end).stream().anyMatch(note -> !note.equals(nameOf(end) + " " + source));
    }

    /** Returns false, and notes nothing, if an earlier run has left a note of that end. */
    synchronized boolean noteARunFrom(ChainHead head, String source) {
        if (!notesOf(head).isEmpty()) return false;
        save(List.of(nameOf(head) + " " + source));
        return true;
    }

    private List<String> notesOf(ChainHead end) {
        return ends.stream().filter(note -> note.startsWith(nameOf(end))).toList();
    }

    /** @param head where the log ends now. What was noted for other ends is forgotten. */
    synchronized void note(List<ChainHead> more, ChainHead head) {
        if (more.isEmpty()) return;
        List<String> kept = new ArrayList<>(notesOf(head));
        more.forEach(end -> kept.add(nameOf(end)));
        save(kept);
    }

    /** The source has come to a good end, or a run to an orderly one with nothing due. */
    synchronized void clear() {
        if (!ends.isEmpty()) save(List.of());
    }

    private void save(List<String> names) {
        file.write(String.join("\n", names).getBytes(StandardCharsets.UTF_8));
        ends = names;
    }

    private static String nameOf(ChainHead head) {
        return head.hash().toString();
    }
}
