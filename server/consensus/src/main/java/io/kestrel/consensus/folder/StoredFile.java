package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One file as it was found at start.
 *
 * @param owner null if the file is missing or damaged
 * @param content likewise
 */
record StoredFile<T>(
        CheckedFile file,
        @Nullable Identity owner,
        @Nullable T content,
        boolean damaged) {
    /** 2 added a floor to the vote and unsealed starts to the checkpoint. A release that overlooked them would not be safe. */
    private static final int FORMAT_VERSION = 2;

    /**
     * What is written while a folder holds only the oldest entries, so that it can go back to {@code 4f49d9d}. That takes a
     * full stop, after which every vote is discounted, and neither floors nor seals are relied on.
     */
    private static final int FIRST_VERSION = 1;

    /** The version to write into this data folder, at the time of asking. */
    static IntSupplier versionFor(Path directory) {
        var movedOn = new AtomicBoolean();
        return () -> {
            if (!movedOn.get() && FormatFile.isPastTheOldest(directory)) movedOn.set(true);
            return movedOn.get() ? FORMAT_VERSION : FIRST_VERSION;
        };
    }

    /** A file that is to be written, and whose bytes count for nothing until then. */
    static <T> StoredFile<T> unread(Path path, IntSupplier writtenVersion) {
        return new StoredFile<>(new CheckedFile(path, FORMAT_VERSION, writtenVersion), null, null, false);
    }

    /** For a caller that will not write it. */
    static <T> StoredFile<T> read(Path path, Function<Decoder, @Nullable T> reader) {
        return read(path, () -> FORMAT_VERSION, reader);
    }

    static <T> StoredFile<T> read(Path path, IntSupplier writtenVersion, Function<Decoder, @Nullable T> reader) {
        CheckedFile file = new CheckedFile(path, FORMAT_VERSION, writtenVersion);
        try {
            Decoder in = file.readIfShaped(_ -> true).map(Decoder::new).orElse(null);
            if (in == null) return new StoredFile<>(file, null, null, false);
            return new StoredFile<>(file, Identity.readFrom(in), reader.apply(in), false);
        } catch (DamagedFileException | MalformedException e) {
            return new StoredFile<>(file, null, null, true);
        }
    }
}
