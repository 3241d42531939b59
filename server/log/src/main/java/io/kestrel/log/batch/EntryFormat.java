package io.kestrel.log.batch;

import io.kestrel.log.io.Bytes;

/**
 * The one number for the format of log entries. Every release reads all formats from {@link #OLDEST} to its own newest.
 * A cluster writes a format only once all its voters can read it.
 */
public final class EntryFormat {
    public static final int EVENTS_ONLY = 1;
    /** A batch may end in {@link ControlRecord}s. One that has none is still written in the first format. */
    public static final int CONTROL_RECORDS = 2;
    /** Entries are as before, but a node may keep segments compressed, and hand them to others so. */
    public static final int COMPRESSED_SEGMENTS = 3;
    /** Every entry is in a hash chain, not only the batches. */
    public static final int CHAINED_ENTRIES = 4;
    /** A batch holds its events in compressed blocks. They may have amounts, and an append may have extras, such as a deadline. */
    public static final int COMPRESSED_BATCHES = 4;

    /** Control records, consumers' rows and barriers may have kinds and fields that format 4 lacks. A batch keeps that layout. */
    public static final int EXTENDED_RECORDS = 5;

    /**
     * Delays count elapsed time, and control records, rows and barriers may have kinds and fields that format 5 lacks.
     */
    public static final int ELAPSED_TIME = 6;

    /** A batch's {@link PrivateSection} may begin with a salt. One that has none is still written in format 4. */
    public static final int SALTED_BATCHES = 6;

    public static final int OLDEST = EVENTS_ONLY;

    /** A node serves only once its cluster writes this format or a later one. */
    public static final int LEAST_SERVED = EXTENDED_RECORDS;

    public static final int NEWEST = ELAPSED_TIME;

    /** In every format a batch begins with its hash, and then this number. */
    private static final int OFFSET = 16;

    private EntryFormat() {}

    /** The format that these bytes claim. It does not check them. */
    public static int ofBatch(byte[] batch) {
        return batch.length < OFFSET + Integer.BYTES ? OLDEST : Bytes.getInt(batch, OFFSET);
    }
}
