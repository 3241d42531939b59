package io.kestrel.node;

import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.log.batch.RuleSpill;
import io.kestrel.log.io.PrivateFolder;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a second node out of a data folder. The file holds the owner's process id, for operators and scripts. */
public final class FolderLock implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderLock.class);

    /** Earlier releases lock one byte more, by which they can be told. */
    private static final long LOCKED_BYTES = Long.MAX_VALUE - 1;

    private final FileChannel file;

    private FolderLock(FileChannel file) {
        this.file = file;
    }

    public static FolderLock acquire(Path folder) {
        IndexFolder.requireUsablePath(folder);
        try {
            PrivateFolder.prepare(folder, "lock");
            FileChannel file = FileChannel.open(
                    folder.resolve("lock"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            if (!tryLock(file, false)) {
                try (file) {
                    throw inUse(folder, file);
                }
            }
            recordOwner(file);
            RuleSpill.into(folder);
            return new FolderLock(file);
        } catch (IOException | UncheckedIOException failure) {
            throw new StartupException(
                    "Cannot use %s as a data folder: %s. Give a folder that this user may write to."
                            .formatted(folder, failure),
                    failure);
        }
    }

    /** Only reads. A folder that cannot be read is left for {@link #acquire} to explain. */
    static void requireFree(Path folder) {
        try (FileChannel file = FileChannel.open(folder.resolve("lock"), StandardOpenOption.READ)) {
            if (!tryLock(file, true)) throw inUse(folder, file);
        } catch (IOException missingOrUnreadable) {
            LOG.debug("No lock could be looked at in {}", folder, missingOrUnreadable);
        }
    }

    /** For a process other than the node's, since closing the file would end that one's lock. */
    public static boolean isHeldByAnEarlierRelease(Path folder) throws IOException {
        try (FileChannel file = FileChannel.open(folder.resolve("lock"), StandardOpenOption.READ)) {
            return file.tryLock(LOCKED_BYTES, 1, true) == null;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    private static StartupException inUse(Path folder, FileChannel file) throws IOException {
        return new StartupException(
                "The data folder %s is in use by another node (process %s). Stop that one, or give this node a folder of its own."
                        .formatted(folder, owner(file)));
    }

    private static boolean tryLock(FileChannel file, boolean shared) throws IOException {
        try {
            return file.tryLock(0, LOCKED_BYTES, shared) != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private static String owner(FileChannel file) throws IOException {
        ByteBuffer text = ByteBuffer.allocate(32);
        file.read(text, 0);
        return StandardCharsets.US_ASCII.decode(text.flip()).toString().strip();
    }

    private static void recordOwner(FileChannel file) {
        try {
            file.truncate(file.write(
                    StandardCharsets.US_ASCII.encode(ProcessHandle.current().pid() + "\n"), 0));
        } catch (IOException failure) {
            // The lock is held all the same, and a full disk must not keep a node from starting.
            LOG.warn("Could not write this process's id to the lock file: {}", failure.toString());
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
