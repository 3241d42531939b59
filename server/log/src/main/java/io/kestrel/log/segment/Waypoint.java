package io.kestrel.log.segment;

import io.kestrel.log.batch.Fingerprint;

/**
 * An entry that a log remembers once it has dropped it.
 *
 * @param bytesThrough the length of all records up to and with its own, which is the same in every copy of the log
 */
public record Waypoint(Fingerprint entry, long bytesThrough) {
    /** About what one read of a dropped event fetches and hashes. See journal/small-replicas.md. */
    public static final int SPACING_BYTES = 256 << 10;

    public long index() {
        return entry.index();
    }

    public long position() {
        return entry.chain().position();
    }
}
