package io.kestrel.consensus.seal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Seals as {@code a69ddc4f} wrote them. */
public final class EarlierSeals {
    private EarlierSeals() {}

    public static void rewrite(Path dataFolder) throws IOException {
        for (Path file : SealDirectory.usual().sealsOf(dataFolder))
            Files.write(file, Objects.requireNonNull(SealDirectory.read(file)).toBytes(1));
    }
}
