package io.kestrel.log.io;

import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** File operations that are easy to get subtly wrong. */
public final class Disk {
    /** The JDK copies through a direct buffer as large as the call, and keeps it for the life of the thread. */
    private static final int MAX_CALL_BYTES = 256 << 10;

    private static final ByteBuffer ZEROS =
            ByteBuffer.allocateDirect(MAX_CALL_BYTES).asReadOnlyBuffer();

    public interface Action {
        void run() throws IOException;
    }

    private Disk() {}

    /** Makes the creation, renaming and removal of files in {@code directory} survive a power loss. */
    public static void syncDirectory(Path directory) throws IOException {
        syncFile(directory);
    }

    /** Creates the folder and any missing parents, so that they survive a power loss. */
    public static void createDirectory(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent == null || Files.isDirectory(directory)) return;
        createDirectory(parent);
        writeOnce(() -> Files.createDirectories(directory));
        syncDirectory(parent);
    }

    /** Makes a folder that another tool has written survive a power loss, with all that it holds or links to. */
    public static void syncTree(Path root) throws IOException {
        syncContents(root);
        Path parent = root.toAbsolutePath().getParent();
        if (parent != null && Files.isReadable(parent)) syncDirectory(parent);
    }

    private static void syncContents(Path folder) throws IOException {
        try (var entries = Files.newDirectoryStream(folder)) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                // Closing a file drops every lock that this process has on it.
                if (name.equalsIgnoreCase("lock") || name.equals("lost+found")) continue;
                if (Files.isDirectory(entry)) {
                    syncContents(entry);
                } else if (Files.isRegularFile(entry)) {
                    syncFile(entry);
                }
            }
        }
        syncDirectory(folder);
    }

    public static void syncFile(Path file) throws IOException {
        try (var channel = FileChannel.open(file, StandardOpenOption.READ)) {
            syncOnce(() -> channel.force(true));
        }
    }

    /** Deletes the folder and all that it holds, if it exists. Nothing is synced. */
    public static void deleteTree(Path root) throws IOException {
        if (!Files.exists(root)) return;
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) writeOnce(() -> Files.delete(path));
        }
    }

    public static boolean isFull(IOException failure) {
        return !hasFailed(failure) && (Errno.ENOSPC.isIn(failure) || Errno.EDQUOT.isIn(failure));
    }

    /** Whether a read has met a bad sector. A direct read is told more than EIO, as is one that fails a checksum below us. */
    public static boolean isUnreadable(IOException failure) {
        return !hasFailed(failure)
                && Stream.of(Errno.EIO, Errno.ENODATA, Errno.EILSEQ, Errno.EBADMSG, Errno.EUCLEAN)
                        .anyMatch(error -> error.isIn(failure));
    }

    /** Returns false if the action failed because the disk is full. */
    public static boolean unlessFull(Action action) throws IOException {
        try {
            action.run();
            return true;
        } catch (IOException e) {
            if (isFull(e)) return false;
            throw e;
        }
    }

    public static void writeZeros(FileChannel file, long from, long to) throws IOException {
        writeOnce(() -> {
            for (long at = from; at < to; )
                at += file.write(ZEROS.slice(0, (int) Math.min(MAX_CALL_BYTES, to - at)), at);
        });
    }

    /**
     * Whether this, or what caused it, must stop the node: a failed write or sync, or a dying disk. Work that is otherwise tried
     * again, or done without, asks this first.
     */
    public static boolean hasFailed(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof WriteFailedException
                    || cause instanceof SyncFailedException
                    || cause instanceof DyingDiskException) return true;
        }
        return false;
    }

    /** Marks a failure of the change as the disk's, unless it says nothing against the disk. */
    public static void writeOnce(Action change) throws IOException {
        try {
            change.run();
        } catch (IOException e) {
            throw ofWrite(e);
        }
    }

    private static IOException ofWrite(IOException failure) {
        // The subclasses say that a name is missing, taken or forbidden.
        boolean isAboutAName =
                failure instanceof FileSystemException && failure.getClass() != FileSystemException.class;
        boolean passes = isFull(failure) || Errno.EMFILE.isIn(failure);
        return isAboutAName || passes || failure instanceof ClosedChannelException || hasFailed(failure)
                ? failure
                : new WriteFailedException(failure);
    }

    /** Whatever its cause, a failed sync must not pass for a full disk, after which work is tried again. */
    public static void syncOnce(Action sync) throws IOException {
        try {
            sync.run();
        } catch (SyncFailedException e) {
            throw e;
        } catch (IOException e) {
            var failed = new SyncFailedException("a sync failed: " + e.getMessage());
            failed.initCause(e);
            throw failed;
        }
    }

    public static FileChannel openForWriting(Path file) throws IOException {
        try {
            return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw ofWrite(e);
        }
    }

    /** In one step, and in place of any file of that name. Nothing is synced. */
    public static void rename(Path from, Path to) throws IOException {
        writeOnce(() -> Files.move(from, to, StandardCopyOption.ATOMIC_MOVE, StandardCopyOption.REPLACE_EXISTING));
    }

    public static void truncate(FileChannel file, long size) throws IOException {
        writeOnce(() -> file.truncate(size));
    }

    /** Fills {@code target} from {@code from} on, and returns how much of it is filled: less if the file ends. */
    public static int read(FileChannel file, long offset, byte[] target, int from) throws IOException {
        return read(file, offset, target, from, PendingReads.UNWATCHED);
    }

    public static int read(FileChannel file, long offset, byte[] target, int from, PendingReads pending)
            throws IOException {
        int filled = from;
        while (filled < target.length) {
            var part = ByteBuffer.wrap(target, filled, Math.min(MAX_CALL_BYTES, target.length - filled));
            int noted = pending.begin();
            try {
                int read = file.read(part, offset + filled - from);
                if (read < 0) break;
                filled += read;
            } finally {
                pending.end(noted);
            }
        }
        return filled;
    }

    public static void write(FileChannel file, long offset, byte[] bytes) throws IOException {
        write(file, offset, bytes, bytes.length);
    }

    public static void write(FileChannel file, long offset, byte[] bytes, int length) throws IOException {
        writeOnce(() -> {
            for (int done = 0; done < length; ) {
                done += file.write(
                        ByteBuffer.wrap(bytes, done, Math.min(MAX_CALL_BYTES, length - done)), offset + done);
            }
        });
    }
}
