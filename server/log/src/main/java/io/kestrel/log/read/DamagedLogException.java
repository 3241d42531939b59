package io.kestrel.log.read;

import java.nio.file.Path;

/** Stored bytes are missing or are not what was written. They were not returned. */
public sealed class DamagedLogException extends RuntimeException permits DroppedLogException {
    private static final long serialVersionUID = 1;

    public DamagedLogException(Path file, String what) {
        super(file + " is damaged: " + what);
    }

    DamagedLogException(String message) {
        super(message);
    }
}
