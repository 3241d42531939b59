package io.kestrel.log.compress;

import java.io.IOException;

/** Part of a {@link CompressedFile} is missing, or is not what was written. */
public final class DamagedBlockException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedBlockException(String part) {
        super(part + " of a compressed file is damaged");
    }

    /** For a sector that the disk cannot read. */
    public DamagedBlockException(IOException cause) {
        super(
                "a part of it cannot be read (" + cause.getMessage()
                        + "; if that may pass, as on a network share, try again first)",
                cause);
    }
}
