package io.kestrel.log.io;

import io.kestrel.model.StartupException;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Where native libraries are unpacked: the temporary folder, or else the user's cache. Hardened hosts mount the first {@code
 * noexec}, and containers often have it read-only.
 */
public final class NativeFolder {
    private static final long NEEDED_MIB = 32;
    /** How zstd, Netty and JNA are told. */
    private static final List<String> PROPERTIES = List.of("ZstdTempFolder", "io.netty.native.workdir", "jna.tmpdir");

    private static @Nullable Path chosen;

    private NativeFolder() {}

    /**
     * Call it before any native library is loaded.
     *
     * @throws StartupException if no folder will do
     */
    public static synchronized Path choose() {
        if (chosen == null) {
            chosen = firstUsable(List.of(Path.of(System.getProperty("java.io.tmpdir")), userCache()));
            for (String property : PROPERTIES) System.getProperties().putIfAbsent(property, chosen.toString());
        }
        return chosen;
    }

    /** It need not exist. */
    public static Path userCache() {
        if (System.getenv("CACHE_DIRECTORY") instanceof String ofSystemd && ofSystemd.startsWith("/"))
            return Path.of(ofSystemd.split(":", 2)[0]);
        if (System.getenv("XDG_CACHE_HOME") instanceof String given && given.startsWith("/"))
            return Path.of(given, "kestrel");
        return Path.of(System.getProperty("user.home"), ".cache", "kestrel");
    }

    private static Path firstUsable(List<Path> folders) {
        List<String> problems = new ArrayList<>();
        for (Path folder : folders) {
            if (problemWith(folder) instanceof String problem) {
                problems.add(folder + " " + problem);
                continue;
            }
            if (!problems.isEmpty())
                LoggerFactory.getLogger(NativeFolder.class)
                        .info("Native libraries are unpacked in {}, since {}.", folder, problems.getFirst());
            return folder.toAbsolutePath();
        }
        throw new StartupException(
                "Kestrel's native libraries cannot be unpacked: %s. The data is not at fault. Name a writable folder that is not mounted noexec, with KESTREL_JAVA_OPTS=-Djava.io.tmpdir=DIR."
                        .formatted(String.join(", and ", problems)));
    }

    /** Some file systems in memory report no size, and in a chroot the mount may not be found. */
    private static boolean isFull(Path folder) {
        try {
            FileStore store = Files.getFileStore(folder);
            return store.getTotalSpace() > 0 && store.getUnallocatedSpace() < NEEDED_MIB << 20;
        } catch (IOException _) {
            return false;
        }
    }

    private static @Nullable String problemWith(Path folder) {
        try {
            Path probe = Files.createTempFile(Files.createDirectories(folder), "kestrel-probe-", null);
            try {
                if (Files.getFileAttributeView(probe, PosixFileAttributeView.class)
                        instanceof PosixFileAttributeView posix)
                    posix.setPermissions(PosixFilePermissions.fromString("rwx------"));
                // The kernel answers for the mount too.
                if (!Files.isExecutable(probe)) return "is mounted noexec";
                return isFull(folder) ? "has less than " + NEEDED_MIB + " MiB free" : null;
            } finally {
                Files.deleteIfExists(probe);
            }
        } catch (IOException e) {
            return "cannot be written to (" + e + ")";
        }
    }
}
