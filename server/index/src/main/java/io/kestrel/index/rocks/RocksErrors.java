package io.kestrel.index.rocks;

import io.kestrel.log.io.Errno;
import io.kestrel.log.io.WriteFailedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** What a failure of RocksDB means. Its status says little more than "I/O error", so its message has to do. */
public final class RocksErrors {
    private static final Pattern WHILE_CHANGING = Pattern.compile(
            "while (fsync|fdatasync|sync_file_range|appending|pwrite|ftruncate|fallocate|renaming|link file|mkdir"
                    + "|closing file after writing|open a file for appending)",
            Pattern.CASE_INSENSITIVE);

    private RocksErrors() {}

    /** For a failure that is not damage. {@code Disk.hasFailed} then tells one that must stop the node from one that passes. */
    public static UncheckedIOException asIoFailure(RocksDBException e) {
        return new UncheckedIOException(
                isFailedWrite(e) ? new WriteFailedException(e) : new IOException(e.getMessage(), e));
    }

    /** A sync counts as a write. */
    static boolean isFailedWrite(RocksDBException e) {
        return WHILE_CHANGING.matcher(String.valueOf(e.getMessage())).find()
                && !isShortage(e)
                && !Errno.ENOENT.isIn(e)
                && !Errno.EEXIST.isIn(e)
                && !Errno.EACCES.isIn(e);
    }

    static boolean isShortage(RocksDBException e) {
        return isDiskFull(e)
                || Errno.EMFILE.isIn(e)
                || Errno.ENOMEM.isIn(e)
                || says(e, "lock hold by current process")
                || says(e, "While lock file");
    }

    static boolean isDiskFull(RocksDBException e) {
        Status status = e.getStatus();
        return (status != null && status.getSubCode() == Status.SubCode.NoSpace)
                || Errno.ENOSPC.isIn(e)
                || Errno.EDQUOT.isIn(e);
    }

    private static boolean says(RocksDBException e, String text) {
        return String.valueOf(e.getMessage()).contains(text);
    }
}
