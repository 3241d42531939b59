package io.kestrel.log.io;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Reads what Linux has of a file in its page cache, and never waits for the disk. So an event loop may use it. */
public final class NonBlockingFile implements AutoCloseable {
    private static final int RWF_NOWAIT = 8;
    private static final int WILL_NEED = 3;

    private final int descriptor;
    private final AtomicBoolean closed = new AtomicBoolean();

    private NonBlockingFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /** This may wait. Null if the file is missing, or cannot be read in this way. */
    public static @Nullable NonBlockingFile open(Path file) {
        int descriptor = Libc.openForReading(file);
        return descriptor < 0 ? null : new NonBlockingFile(descriptor);
    }

    /** Null unless all of those bytes are in the page cache. */
    public byte @Nullable [] read(long offset, int length) {
        byte[] bytes = new byte[length];
        boolean whole = !closed.get() && Libc.read(descriptor, offset, bytes, RWF_NOWAIT) == length;
        // Had it been closed meanwhile, the descriptor could have been another file's by the time of the read.
        return whole && !closed.get() ? bytes : null;
    }

    /** Has the disk begin to read them into the page cache. It waits if the disk's queue is full, so it is not for an event loop. */
    public void prefetch(long offset, int length) {
        if (!closed.get()) Libc.advise(descriptor, offset, length, WILL_NEED);
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) Libc.close(descriptor);
    }
}
