package io.kestrel.log.read;

import java.nio.file.Path;

/** Stored bytes are missing or are not what was written. They were not returned. */
public final class DamagedLogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long segment;

    DamagedLogException(Path file, long segment, String what) {
        super(file + " is damaged: " + what);
        this.segment = segment;
    }

    /** The first index of the segment that needs repair. */
    public long segment() {
        return segment;
    }
}
