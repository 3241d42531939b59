package io.kestrel.consensus.seal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Seals as {@code a69ddc4f} wrote them. */
public final class EarlierSeals {
    private EarlierSeals() {}

    public static void rewrite(Path dataFolder) throws IOException {
        for (Path file : SealDirectory.usual().sealsOf(dataFolder)) {
            // That release writes a new file, and leaves the annex.
            Path draft = Files.copy(file, file.resolveSibling(file.getFileName() + ".new"));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
