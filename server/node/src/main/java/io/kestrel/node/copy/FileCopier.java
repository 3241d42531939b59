package io.kestrel.node.copy;

import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Fills a folder with a source's files. It goes on where an earlier copy stopped, even one from another source, for as far
 * as the files are the same. The caller verifies them.
 */
final class FileCopier {
    private static final int CHUNK_BYTES = 512 << 10;
    /** Enough to fill a link, and little enough that a commit which shares the link does not queue for long. */
    private static final int CHUNKS_IN_FLIGHT = 4;
    /** Whatever else uses the disk queues behind one such step of each file. Larger steps do not copy faster. */
    private static final int BYTES_PER_SYNC = 1 << 20;

    private final FileSource source;
    private final Path folder;
    private final CopyAttempt attempt;

    FileCopier(FileSource source, CopyAttempt attempt) {
        this.source = source;
        this.folder = attempt.staging();
        this.attempt = attempt;
    }

    /** Makes the folder, and deletes all in it but these files and their beginnings. Returns how many bytes are missing. */
    long prepareFor(List<ListedFile> files) throws IOException {
        Disk.createDirectory(folder);
        Set<Path> kept = new HashSet<>();
        long missing = 0;
        for (ListedFile file : files) {
            Path found = folder.resolve(isWhole(file) ? file.name() : file.partName());
            long held = Files.isRegularFile(found) ? Files.size(found) : 0;
            if (held <= file.bytes()) kept.add(found);
            missing += held <= file.bytes() ? file.bytes() - held : file.bytes();
        }
        try (Stream<Path> present = Files.list(folder)) {
            for (Path path : present.filter(path -> !kept.contains(path)).toList()) Disk.deleteTree(path);
        }
        return missing;
    }

    /** Copies so many files at once. The first failure ends the attempt. */
    void copyAll(List<ListedFile> files, int threads) {
        // Closing the pool waits for its threads, so none outlives this attempt.
        try (ExecutorService pool = Executors.newFixedThreadPool(
                threads,
                Thread.ofPlatform().name("kestrel-file-copy-", 1).daemon().factory())) {
            for (ListedFile file : files) pool.execute(() -> copyOrCancel(file));
        }
        attempt.requireWanted();
    }

    private void copyOrCancel(ListedFile file) {
        try {
            attempt.requireWanted();
            copy(file);
        } catch (IOException | RuntimeException failure) {
            attempt.cancel(failure);
        }
    }

    /** Returns once the file's bytes are on the disk. Its name is, after the folder's next sync. */
    void copy(ListedFile file) throws IOException {
        if (isWhole(file)) return;
        Path part = folder.resolve(file.partName());
        try (var channel = Disk.openForWriting(part)) {
            Deque<CompletableFuture<byte[]>> coming = new ArrayDeque<>();
            long written = channel.size();
            for (long asked = written, synced = written; written < file.bytes(); ) {
                for (; coming.size() < CHUNKS_IN_FLIGHT && asked < file.bytes(); asked += CHUNK_BYTES)
                    coming.add(source.read(file.name(), asked, chunkAt(asked, file)));
                byte[] chunk = attempt.await(coming.remove());
                if (chunk.length != chunkAt(written, file))
                    throw new CopyFailedException(file.name() + " is not as long as it was listed");
                Disk.write(channel, written, chunk);
                written += chunk.length;
                attempt.onCopied(chunk.length);
                attempt.rest();
                if (written - synced < BYTES_PER_SYNC) continue;
                Disk.syncOnce(() -> channel.force(false));
                synced = written;
            }
            Disk.syncOnce(() -> channel.force(false));
        }
        Disk.rename(part, folder.resolve(file.name()));
    }

    private boolean isWhole(ListedFile file) throws IOException {
        Path path = folder.resolve(file.name());
        return Files.isRegularFile(path) && file.isLike(ListedFile.of(path));
    }

    private static int chunkAt(long offset, ListedFile file) {
        return (int) Math.min(CHUNK_BYTES, file.bytes() - offset);
    }
}
