package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.model.StartupException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The {@linkplain RestoreMark#id ids} of the restored folders on which a history was founded. Losing it is harmless. */
public final class FoundingRestores {
    private static final int FORMAT_VERSION = 1;

    private final CheckedFile file;

    public FoundingRestores(Path directory) {
        file = new CheckedFile(directory.resolve("founding-restores"), FORMAT_VERSION);
    }

    public void save(UUID history, List<String> ids) {
        file.write(new Encoder().uuid(history).texts(ids).toBytes());
    }

    /** Empty for any other history, even one that followed by an accepted loss: that may have kept less than was restored. */
    public List<String> of(UUID history) {
        try {
            Decoder in = read();
            return in != null && in.uuid().equals(history) ? in.texts() : List.of();
        } catch (DamagedFileException | StartupException _) {
            return List.of();
        }
    }

    public void discardIfDamaged() {
        try {
            read();
        } catch (DamagedFileException | StartupException _) {
            file.discardDamaged();
        }
    }

    private @Nullable Decoder read() {
        return file.readIfShaped(FoundingRestores::hasItsShape)
                .map(Decoder::new)
                .orElse(null);
    }

    private static boolean hasItsShape(byte[] content) {
        try {
            var in = new Decoder(content);
            in.uuid();
            in.texts();
            return !in.hasMore();
        } catch (MalformedException _) {
            return false;
        }
    }
}
