package io.kestrel.log.io;

import io.kestrel.model.StartupException;
import org.jspecify.annotations.Nullable;

/** A sound entry that this process has no room for. It is not damage, and a larger heap reads it. */
public final class HeapTooSmallException extends StartupException {
    private static final long serialVersionUID = 1;

    HeapTooSmallException(long entryBytes, long heapBytes, long neededMebibytes) {
        super(("The log has an entry of %d MiB, which a heap of %d MiB cannot hold. Nothing is damaged. "
                        + "Start this process again with KESTREL_JAVA_OPTS=-Xmx%dm or more.")
                .formatted(entryBytes >> 20, heapBytes >> 20, neededMebibytes));
    }

    /** The one among the causes of this failure, or null. */
    public static @Nullable HeapTooSmallException behind(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof HeapTooSmallException found) return found;
        }
        return null;
    }
}
