package io.kestrel.consensus.folder;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.NewerFormatException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The newest entry format that a data folder may hold. It lets a release that is too old refuse the folder before it
 * touches anything. It is kept twice, since the entries that agreed on it may lie before the checkpoint.
 */
public final class FormatFile {
    private static final int FILE_VERSION = 1;

    /** Below every format, so that the file is written again. */
    private static final int UNKNOWN = 0;

    private static final class Copy {
        final CheckedFile file;
        volatile int format;

        Copy(Path path) {
            file = new CheckedFile(path, FILE_VERSION);
            try {
                format = file.readIfShaped(content -> content.length == Integer.BYTES)
                        .map(content -> ByteBuffer.wrap(content).getInt())
                        .orElse(EntryFormat.OLDEST);
            } catch (DamagedFileException _) {
                format = UNKNOWN;
            }
        }

        synchronized void raiseTo(int next) {
            if (next <= format) return;
            byte[] content = ByteBuffer.allocate(Integer.BYTES).putInt(next).array();
            if (format == UNKNOWN) file.replaceDamaged(content);
            else file.write(content);
            format = next;
        }
    }

    /** The one that every release reads, so it is written first. */
    private final Copy first;

    private final Copy second;

    private FormatFile(Path directory) {
        first = new Copy(directory.resolve("format"));
        second = new Copy(directory.resolve("format-copy"));
    }

    /**
     * Only reads.
     *
     * @throws NewerFormatException if the folder needs a newer release
     */
    public static FormatFile inspect(Path directory, int newestReadable) {
        FormatFile found = new FormatFile(directory);
        if (found.format() > newestReadable)
            throw new NewerFormatException(directory.toString(), found.format(), newestReadable);
        return found;
    }

    /** A damaged file may have said so. */
    static boolean isPastTheOldest(Path directory) {
        FormatFile found = new FormatFile(directory);
        return found.first.format != EntryFormat.OLDEST || found.second.format != EntryFormat.OLDEST;
    }

    public int format() {
        return Math.max(first.format, second.format);
    }

    /** Whether both files say at least that. */
    public boolean holds(int least) {
        return Math.min(first.format, second.format) >= least;
    }

    /** Blocks, if it is news to either file. */
    public void raiseTo(int next) {
        int highest = Math.max(next, format());
        if (holds(highest)) return;
        first.raiseTo(highest);
        second.raiseTo(highest);
    }

    public List<String> mend() {
        return Stream.of(first, second)
                .flatMap(copy -> copy.file.mend().stream())
                .toList();
    }
}
