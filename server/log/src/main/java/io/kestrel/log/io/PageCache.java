package io.kestrel.log.io;

import java.nio.file.Path;

/** Advice to Linux about its page cache, for which Java has no call. It changes no file, and elsewhere does nothing. */
public final class PageCache {
    private static final int DONT_NEED = 4;

    private PageCache() {}

    /** Frees the pages of a file that are on the disk already. */
    public static void forget(Path file) {
        int descriptor = Libc.openForReading(file);
        if (descriptor < 0) return;
        Libc.advise(descriptor, 0, 0, DONT_NEED);
        Libc.close(descriptor);
    }
}
