package io.kestrel.archive.store;

import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.compress.DamagedBlockException;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PrivateFolder;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Objects as files. Several machines may share the folder, since no file is written under its final name. */
final class FolderStore implements ObjectStore {
    private static final int PAGE_NAMES = 1000;
    private static final int PIECE_BYTES = 256 << 10;
    /** Written back in steps, in case the folder shares a disk with a log. */
    private static final int BYTES_PER_SYNC = 8 << 20;

    private static final String DRAFT = ".draft-";
    private static final Duration ABANDONED_AFTER = Duration.ofDays(1);

    private final Path root;
    /** The folders just below the root that were there. If one is gone, its share may be, and this is a bare mount point. */
    private final Set<Path> seen = ConcurrentHashMap.newKeySet();

    FolderStore(Path root) {
        this.root = root;
    }

    @Override
    public void put(String key, ByteSource content, long bytes) throws IOException {
        Path file = root.resolve(key);
        Path folder = Objects.requireNonNull(file.getParent());
        if (!Files.isDirectory(folder)) {
            Path top = topOf(key);
            if (!seen.contains(top)) {
                PrivateFolder.prepare(root, Path.of(key).getName(0).toString());
                Disk.createDirectory(folder.equals(root) ? root : top);
            }
            if (!folder.equals(root)) createWithin(top, folder);
        }
        Path draft = folder.resolve(DRAFT + UUID.randomUUID());
        try {
            try (var channel = Disk.openForWriting(draft)) {
                for (long offset = 0; offset < bytes; offset += PIECE_BYTES) {
                    if (offset > 0 && offset % BYTES_PER_SYNC == 0) channel.force(false);
                    Disk.write(channel, offset, content.read(offset, (int) Math.min(PIECE_BYTES, bytes - offset)));
                }
                if (channel.size() != bytes) throw new EOFException(draft + " is shorter than what was written to it");
                channel.force(true);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            Disk.syncDirectory(folder);
            if (!folder.equals(root)) seen.add(topOf(key));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        try (var file = FileChannel.open(root.resolve(key))) {
            try {
                return ByteSource.of(file).read(offset, length);
            } catch (IOException e) {
                // The file did open, so the store is there. Waiting for it would only hide the blocks that are intact.
                throw Disk.isUnreadable(e) ? new DamagedBlockException(e) : e;
            }
        }
    }

    @Override
    public Page list(String folder, String after) throws IOException {
        var names = new TreeSet<String>();
        boolean hasMore = false;
        try (var entries = Files.newDirectoryStream(root.resolve(folder))) {
            if (!folder.isEmpty()) seen.add(topOf(folder));
            for (Path entry : entries) {
                String name = String.valueOf(entry.getFileName());
                if (name.startsWith(DRAFT)) deleteIfAbandoned(entry);
                if (name.startsWith(".") || name.equals("lost+found") || name.compareTo(after) <= 0) continue;
                names.add(name);
                if (names.size() <= PAGE_NAMES) continue;
                names.pollLast();
                hasMore = true;
            }
        } catch (NoSuchFileException _) {
            return new Page(List.of(), false);
        } catch (DirectoryIteratorException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return new Page(
                names.stream()
                        .map(name -> Files.isDirectory(root.resolve(folder).resolve(name)) ? name + "/" : name)
                        .toList(),
                hasMore);
    }

    @Override
    public void delete(String key) throws IOException {
        Files.deleteIfExists(root.resolve(key));
    }

    @Override
    public void allowANewBeginning() {
        seen.clear();
    }

    @Override
    public void close() {}

    /** One level at a time, so that {@code top} is never made again, whenever its share goes away. */
    private static void createWithin(Path top, Path folder) throws IOException {
        if (Files.isDirectory(folder)) return;
        if (folder.equals(top)) throw new IOException(top + " was there, and is gone");
        Path parent = Objects.requireNonNull(folder.getParent());
        createWithin(top, parent);
        try {
            Disk.writeOnce(() -> Files.createDirectory(folder));
        } catch (FileAlreadyExistsException taken) {
            if (!Files.isDirectory(folder)) throw taken;
        }
        Disk.syncDirectory(parent);
    }

    private Path topOf(String key) {
        return root.resolve(Path.of(key).getName(0));
    }

    private static void deleteIfAbandoned(Path draft) {
        try {
            if (Files.getLastModifiedTime(draft)
                    .toInstant()
                    .isBefore(Instant.now().minus(ABANDONED_AFTER))) Files.delete(draft);
        } catch (IOException _) {
            // Its writer has just finished, or this is a reader who may not delete.
        }
    }
}
