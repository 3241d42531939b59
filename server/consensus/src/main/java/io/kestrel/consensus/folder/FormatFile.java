package io.kestrel.consensus.folder;

import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.NewerFormatException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * The newest entry format that a data folder may hold. It lets a release that is too old refuse the folder before it
 * touches anything. The log says the same, so a file that is missing or damaged is simply learnt again.
 */
public final class FormatFile {
    private static final int FILE_VERSION = 1;

    /** Below every format, so that the file is written again. */
    private static final int UNKNOWN = 0;

    private final CheckedFile file;
    private volatile int format;

    private FormatFile(Path directory) {
        file = new CheckedFile(directory.resolve("format"), FILE_VERSION);
        try {
            format = file.readIfShaped(content -> content.length == Integer.BYTES)
                    .map(content -> ByteBuffer.wrap(content).getInt())
                    .orElse(EntryFormat.OLDEST);
        } catch (DamagedFileException _) {
            format = UNKNOWN;
        }
    }

    /**
     * Only reads.
     *
     * @throws NewerFormatException if the folder needs a newer release
     */
    public static FormatFile inspect(Path directory, int newestReadable) {
        FormatFile found = new FormatFile(directory);
        if (found.format > newestReadable)
            throw new NewerFormatException(directory.toString(), found.format, newestReadable);
        return found;
    }

    /** A damaged file may have said so. */
    static boolean isPastTheOldest(Path directory) {
        return new FormatFile(directory).format != EntryFormat.OLDEST;
    }

    public int format() {
        return format;
    }

    /** Blocks, if it is news. */
    public void raiseTo(int next) {
        if (next > format) write(next);
    }

    public List<String> mend() {
        return file.mend().stream().toList();
    }

    private synchronized void write(int next) {
        if (next <= format) return;
        byte[] content = ByteBuffer.allocate(Integer.BYTES).putInt(next).array();
        if (format == UNKNOWN) file.replaceDamaged(content);
        else file.write(content);
        format = next;
    }
}
