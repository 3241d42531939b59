package io.kestrel.log.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Path;

/**
 * Sectors that the disk cannot read. To the log they are damage like any other, as long as they are few. A read through the page
 * cache fails for a whole folio, of up to 2 MiB, so only a direct read can condemn a sector.
 */
public final class BadSectors {
    /** What the page cache reads and writes at once, whatever the device's own sectors are. */
    public static final int BYTES = 4096;

    /** More than this in one segment, or rewritten since the node started, and the disk is dying. */
    public static final int MOST = 64;

    private BadSectors() {}

    /** Like {@link Disk#read}, but fails only if a bad sector lies in the very range. */
    public static int readExactly(Path path, FileChannel file, long offset, byte[] target, int from)
            throws IOException {
        return readExactly(path, file, offset, target, from, PendingReads.UNWATCHED);
    }

    public static int readExactly(
            Path path, FileChannel file, long offset, byte[] target, int from, PendingReads pending)
            throws IOException {
        try {
            return Disk.read(file, offset, target, from, pending);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e) || !path.getFileSystem().equals(FileSystems.getDefault())) throw e;
            byte[] rest = new byte[target.length - from];
            int read = DirectIo.read(path, offset, rest);
            System.arraycopy(rest, 0, target, from, read);
            return from + read;
        }
    }

    /** Like {@link Disk#read}, but leaves out what cannot be read. */
    public static void readAround(Path path, FileChannel file, long offset, byte[] target) throws IOException {
        try {
            Disk.read(file, offset, target, 0);
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
            for (int done = 0, length; done < target.length; done += length) {
                length = (int) Math.min(target.length - done, BYTES - (offset + done) % BYTES);
                tryRead(path, file, ByteBuffer.wrap(target, done, length), offset + done);
            }
        }
    }

    /**
     * Fills the bad sectors that this range touches with zeros. A disk replaces a sector that is written whole, but to
     * write a part of one the kernel would first have to read it.
     */
    public static void clear(Path path, FileChannel file, long from, long to) throws IOException {
        long size = file.size();
        for (long at = from - from % BYTES; at < Math.min(to, size); at += BYTES) {
            if (!tryRead(path, file, ByteBuffer.allocate(1), at)) Disk.writeZeros(file, at, Math.min(at + BYTES, size));
        }
    }

    /** Reads within one sector, and returns false if that is bad. */
    public static boolean tryRead(Path path, FileChannel file, ByteBuffer target, long offset) throws IOException {
        try {
            file.read(target, offset);
            return true;
        } catch (IOException e) {
            if (!Disk.isUnreadable(e)) throw e;
        }
        if (!path.getFileSystem().equals(FileSystems.getDefault())) return false;
        byte[] bytes = new byte[target.remaining()];
        try {
            target.put(bytes, 0, DirectIo.read(path, offset, bytes));
            return true;
        } catch (IOException e) {
            if (Disk.isUnreadable(e)) return false;
            throw e;
        }
    }
}
