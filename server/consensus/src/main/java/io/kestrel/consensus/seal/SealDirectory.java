package io.kestrel.consensus.seal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a machine keeps its seals, one for each node of each history. */
public record SealDirectory(Path path) {
    static final String SUFFIX = ".seal";
    static final String SPENT_SUFFIX = ".spent";
    static final String ORIGINAL_SUFFIX = ".original";
    private static final List<String> SEAL_SUFFIXES = List.of(SUFFIX, SPENT_SUFFIX, ORIGINAL_SUFFIX);
    private static final String CONSENT_SUFFIX = ".consent";
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
    /** A folder is missing while an old copy takes its place, which is just when its seal is needed. */
    private static final Duration OUTLASTS_ITS_FOLDER = Duration.ofDays(30);

    /** The one that systemd gives a service, or else one for this user in shared memory. */
    public static SealDirectory usual() {
        String given = System.getenv("RUNTIME_DIRECTORY");
        return new SealDirectory(
                given != null && !given.isEmpty()
                        ? Path.of(given.split(":")[0])
                        : Path.of("/dev/shm", "kestrel-" + System.getProperty("user.name")));
    }

    /** The seals of this data folder. Removing one is what a reboot does. */
    public List<Path> sealsOf(Path dataFolder) {
        return find(SUFFIX, seal -> seal.folder().equals(nameOf(dataFolder)));
    }

    /** False too if the seals cannot be listed, since none can then be used. */
    public boolean hasSealOf(Path dataFolder) {
        try {
            return !sealsOf(dataFolder).isEmpty();
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    public void removeSealsOf(Path dataFolder) {
        for (String suffix : SEAL_SUFFIXES)
            find(suffix, seal -> seal.folder().equals(nameOf(dataFolder))).forEach(SealDirectory::remove);
        consentsOf(dataFolder).forEach(SealDirectory::remove);
    }

    /** @param history the one that the node is willing to leave */
    Path consentOf(UUID history, String node) {
        return path.resolve(node + "-" + history + CONSENT_SUFFIX);
    }

    List<Path> consentsOf(Path dataFolder) {
        return findConsents(nameOf(dataFolder)::equals);
    }

    /** Not by the folder, so that a process which runs this node from any other removes this one's seal. */
    Path fileOf(UUID history, String node) {
        return path.resolve(node + "-" + history + SUFFIX);
    }

    /** That node's files of one kind, by history, whichever folder they name. */
    Map<UUID, Seal> byHistory(String node, String suffix) {
        var name = Pattern.compile(Pattern.quote(node) + "-(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})"
                + Pattern.quote(suffix));
        Map<UUID, Seal> found = new TreeMap<>();
        for (Path file : list(suffix, _ -> true)) {
            Matcher parts = name.matcher(file.getFileName().toString());
            if (parts.matches() && read(file) instanceof Seal seal) found.put(UUID.fromString(parts.group(1)), seal);
        }
        return found;
    }

    /** Makes it if need be. Returns why it cannot be relied on, or null if it can. */
    @Nullable
    String prepare() {
        try {
            Files.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            // On a disk, it could be rolled back together with the data.
            if (!IN_MEMORY.contains(Files.getFileStore(path).type())) return "it is not in memory (tmpfs)";
            PosixFileAttributes found = Files.readAttributes(path, PosixFileAttributes.class, NOFOLLOW_LINKS);
            boolean ours = found.isDirectory()
                    && found.owner().equals(Files.getOwner(Path.of("/proc/self")))
                    && !found.permissions().contains(PosixFilePermission.GROUP_WRITE)
                    && !found.permissions().contains(PosixFilePermission.OTHERS_WRITE);
            if (!ours) return "another user can write to it";
            Stream.concat(
                            SEAL_SUFFIXES.stream()
                                    .flatMap(suffix ->
                                            find(suffix, seal -> Files.notExists(Path.of(seal.folder()))).stream()),
                            findConsents(folder -> Files.notExists(Path.of(folder))).stream())
                    .filter(SealDirectory::isAbandoned)
                    .forEach(SealDirectory::remove);
            return null;
        } catch (IOException | UncheckedIOException | UnsupportedOperationException e) {
            return e.toString();
        }
    }

    private static boolean isAbandoned(Path file) {
        try {
            return Files.getLastModifiedTime(file)
                    .toInstant()
                    .isBefore(Instant.now().minus(OUTLASTS_ITS_FOLDER));
        } catch (IOException _) {
            return false;
        }
    }

    /** Whether its files can be found and removed, even if they cannot be relied on. */
    boolean isWithinReach() {
        return Files.isDirectory(path) && Files.isReadable(path) && Files.isWritable(path);
    }

    static String nameOf(Path dataFolder) {
        return Path.of(dataFolder.toString()).toAbsolutePath().normalize().toString();
    }

    /** Mount ids are left out, since systemd and containers mount the folder afresh for each process. */
    static String whereabouts(Path dataFolder) throws IOException {
        String boot =
                Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
        BasicFileAttributes folder = changedSinceItWasMade(dataFolder);
        BasicFileAttributes log = Files.readAttributes(dataFolder.resolve("log"), BasicFileAttributes.class);
        // Inode numbers are used again. A file system that keeps no time of creation gives the last change instead.
        Object created = folder.creationTime().equals(folder.lastModifiedTime()) ? "" : folder.creationTime();
        return "%s %s %s %s".formatted(boot, folder.fileKey(), log.fileKey(), created);
    }

    /**
     * Whether this folder had its log before the one with those {@link #whereabouts} was made, and so is no snapshot of that one.
     * False where the file system does not tell.
     */
    static boolean isOlderThan(Path dataFolder, String whereabouts) {
        try {
            Instant theirs = Instant.parse(whereabouts.substring(whereabouts.lastIndexOf(' ') + 1));
            return Files.readAttributes(dataFolder.resolve("log"), BasicFileAttributes.class)
                    .creationTime()
                    .toInstant()
                    .isBefore(theirs);
        } catch (IOException | DateTimeParseException _) {
            return false;
        }
    }

    /** A folder that was filled as it was made would pass for one with no time of creation, but only until its next change. */
    private static BasicFileAttributes changedSinceItWasMade(Path folder) throws IOException {
        BasicFileAttributes found = Files.readAttributes(folder, BasicFileAttributes.class);
        if (!found.creationTime().equals(found.lastModifiedTime())) return found;
        try {
            Files.setLastModifiedTime(
                    folder, FileTime.from(found.lastModifiedTime().toInstant().plusMillis(1)));
        } catch (IOException _) {
            return found; // It belongs to another user.
        }
        return Files.readAttributes(folder, BasicFileAttributes.class);
    }

    /** Null if it is missing or damaged. */
    static @Nullable Seal read(Path file) {
        try {
            return Seal.parse(Files.readAllBytes(file));
        } catch (IOException _) {
            return null;
        }
    }

    static void remove(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot remove the seal " + file, e);
        }
    }

    /** A new file beside that one, which is to take its place. */
    static Path draft(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        return Files.write(draft, content);
    }

    private List<Path> find(String suffix, Predicate<Seal> test) {
        return list(suffix, file -> read(file) instanceof Seal seal && test.test(seal));
    }

    /** Each begins with a line that names its data folder. */
    private List<Path> findConsents(Predicate<String> byFolder) {
        return list(CONSENT_SUFFIX, file -> {
            try {
                return Files.readAllLines(file).stream().limit(1).anyMatch(byFolder);
            } catch (IOException _) {
                return false;
            }
        });
    }

    private List<Path> list(String suffix, Predicate<Path> test) {
        try (Stream<Path> files = Files.list(path)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .filter(test)
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + path, e);
        }
    }
}
