package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import java.nio.file.Path;
import java.util.function.Function;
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

    static <T> StoredFile<T> read(Path path, Function<Decoder, @Nullable T> reader) {
        CheckedFile file = new CheckedFile(path, FORMAT_VERSION);
        try {
            Decoder in = file.read().map(Decoder::new).orElse(null);
            if (in == null) return new StoredFile<>(file, null, null, false);
            return new StoredFile<>(file, Identity.readFrom(in), reader.apply(in), false);
        } catch (DamagedFileException | MalformedException e) {
            return new StoredFile<>(file, null, null, true);
        }
    }
}
