package io.kestrel.log.read;

import java.nio.file.Path;

/** Stored bytes are missing or are not what was written. They were not returned. */
public final class DamagedLogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedLogException(Path file, String what) {
        super(file + " is damaged: " + what);
    }
}
