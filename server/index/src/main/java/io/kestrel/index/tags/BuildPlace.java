package io.kestrel.index.tags;

import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far the draft of a build has been synced. Without this file the build begins again.
 *
 * @param bytes of the draft, which are whole partitions
 * @param nextName greater than every name in them, and no greater than any other
 * @param footer as it would be if the run ended there
 */
@SuppressWarnings("ArrayRecordComponent")
record BuildPlace(long bytes, byte[] nextName, RunFooter footer) {
    private static final String NAME = "tags-place";

    /** Null unless there is a sound one, for this span. */
    static @Nullable BuildPlace of(Span span, Path folder) {
        try {
            return fileIn(folder)
                    .read()
                    .map(BuildPlace::decode)
                    .filter(place -> place.footer.span().equals(span))
                    .orElse(null);
        } catch (DamagedFileException | StartupException _) {
            return null;
        }
    }

    private static @Nullable BuildPlace decode(byte[] stored) {
        var in = ByteBuffer.wrap(stored);
        // A checksum does not tell this file from another that has landed in its place.
        if (stored.length < RunFooter.LEAST_BYTES || in.getInt() != NAME.hashCode()) return null;
        long bytes = in.getLong();
        byte[] nextName = new byte[in.getInt()];
        in.get(nextName);
        RunFooter footer = RunFooter.decode(Arrays.copyOfRange(stored, in.position(), stored.length));
        return footer == null ? null : new BuildPlace(bytes, nextName, footer);
    }

    /** Returns its size. */
    int saveIn(Path folder) {
        byte[] end = footer.encode();
        var out = ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES + nextName.length + end.length);
        out.putInt(NAME.hashCode()).putLong(bytes).putInt(nextName.length);
        fileIn(folder).write(out.put(nextName).put(end).array());
        return out.capacity();
    }

    static void dropFrom(Path folder) throws IOException {
        Disk.deleteTree(folder.resolve(NAME));
    }

    private static CheckedFile fileIn(Path folder) {
        return new CheckedFile(folder.resolve(NAME), 1);
    }
}
