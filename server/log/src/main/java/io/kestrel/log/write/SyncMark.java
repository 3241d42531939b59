package io.kestrel.log.write;

import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.Quarantine;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A lower bound on how far the log has been synced, kept outside the segments. It tells damage to the last write from
 * a torn one, and shows when the last segment was cut short or deleted.
 *
 * <p>It has three slots, a sector apart. The first is raised after every write but not synced, which costs almost
 * nothing and outlives the process. The other two take turns to be synced a few times a second, so that one of them
 * outlives a power loss.
 */
public final class SyncMark implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SyncMark.class);
    private static final String FILE = "synced";
    private static final int SLOT_BYTES = Integer.BYTES + Long.BYTES;
    private static final int SLOT_SPACING = 512;
    private static final int LAZY_SLOT = 0;

    private final FileChannel file;
    private volatile long raised;
    private long settled = -1;
    private int nextSlot;
    private boolean syncFailed;

    public SyncMark(Path directory) throws IOException {
        setAsideIfUnreadable(directory);
        file = Disk.openForWriting(directory.resolve(FILE));
        nextSlot = readSlot(file, 1) <= readSlot(file, 2) ? 1 : 2;
    }

    /** 0 if it is missing or damaged. */
    public static long read(Path directory) throws IOException {
        try (var file = FileChannel.open(directory.resolve(FILE))) {
            // A mark is synced as soon as it is begun. These are the bytes of the file "format", which would pass for a
            // slot.
            if (file.size() <= SLOT_BYTES) return 0;
            return Math.max(readSlot(file, LAZY_SLOT), Math.max(readSlot(file, 1), readSlot(file, 2)));
        } catch (NoSuchFileException e) {
            return 0;
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return 0;
            throw e;
        }
    }

    /** A slot cannot be written into a bad sector, and a new file leaves that behind. */
    private static void setAsideIfUnreadable(Path directory) throws IOException {
        Path path = directory.resolve(FILE);
        if (!Files.exists(path)) return;
        try (var file = FileChannel.open(path)) {
            Disk.read(file, 0, new byte[3 * SLOT_SPACING], 0);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            LOG.warn("{} cannot be read, and is now {}. Check this disk.", path, new Quarantine(directory).move(path));
        }
    }

    public void raiseTo(long index) throws IOException {
        raised = index;
        writeSlot(LAZY_SLOT, index);
    }

    /** Makes the mark as it now is survive a power loss. Returns false if the disk is too full for that. */
    public synchronized boolean settle() throws IOException {
        if (syncFailed) throw new IOException("an earlier sync of the mark failed");
        long index = raised;
        if (index == settled) return true;
        if (!writeSlot(nextSlot, index)) return false;
        syncFailed = true;
        Disk.syncOnce(() -> file.force(false));
        syncFailed = false;
        settled = index;
        nextSlot = nextSlot == 1 ? 2 : 1;
        return true;
    }

    /** Must be durable before entries are dropped, or their absence would look like a loss. */
    public synchronized void lowerTo(long index) throws IOException {
        Disk.truncate(file, 0);
        Disk.syncOnce(() -> file.force(true));
        settled = -1;
        raiseTo(index);
        settle();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private boolean writeSlot(int slot, long index) throws IOException {
        byte[] bytes = new byte[SLOT_BYTES];
        Bytes.putLong(bytes, Integer.BYTES, index);
        Bytes.putInt(bytes, 0, Bytes.checksum(bytes, Integer.BYTES, SLOT_BYTES));
        return Disk.unlessFull(() -> Disk.write(file, (long) slot * SLOT_SPACING, bytes));
    }

    private static long readSlot(FileChannel file, int slot) throws IOException {
        byte[] bytes = new byte[SLOT_BYTES];
        Disk.read(file, (long) slot * SLOT_SPACING, bytes, 0);
        boolean intact = Bytes.getInt(bytes, 0) == Bytes.checksum(bytes, Integer.BYTES, SLOT_BYTES);
        return intact ? Bytes.getLong(bytes, Integer.BYTES) : 0;
    }
}
