package io.kestrel.log.io;

import java.io.IOException;

/** Brings a page of a file into its reader's cache. It takes two steps, so that one thread can have many reads under way. */
public interface PageLoad {
    /** Whose budget of reads it counts against. */
    default PendingReads disk() {
        return PendingReads.UNWATCHED;
    }

    /** Asks the disk, and does not wait for its answer. */
    void start();

    /** Waits for the disk, and checks the page. */
    void finish() throws IOException;
}
