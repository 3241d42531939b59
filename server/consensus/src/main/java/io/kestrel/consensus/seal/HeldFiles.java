package io.kestrel.consensus.seal;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;

/**
 * The notes and seals that this process must end if it leaves a history. It keeps them open, because a mount or a rename
 * can hide them from their paths just then, and bring them back later. They belong to the process, since the voter that
 * opened them is closed before the step is taken.
 */
final class HeldFiles {
    private record Held(String folder, UUID history, FileChannel channel) {}

    private static final List<Held> HELD = new ArrayList<>();

    private HeldFiles() {}

    static void hold(Path dataFolder, UUID history, Path file) throws IOException {
        hold(dataFolder, history, FileChannel.open(file, WRITE));
    }

    static synchronized void hold(Path dataFolder, UUID history, FileChannel channel) {
        HELD.add(new Held(SealDirectory.nameOf(dataFolder), history, channel));
    }

    /** Empties that folder's files of any other history. An empty one counts for nothing. */
    static synchronized void endOutside(Path dataFolder, UUID history) {
        String folder = SealDirectory.nameOf(dataFolder);
        for (Iterator<Held> each = HELD.iterator(); each.hasNext(); ) {
            Held held = each.next();
            if (!held.folder.equals(folder) || held.history.equals(history)) continue;
            try {
                held.channel.truncate(0);
                each.remove();
                held.channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot end a seal of history " + held.history, e);
            }
        }
    }
}
