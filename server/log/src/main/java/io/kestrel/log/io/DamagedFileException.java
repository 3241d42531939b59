package io.kestrel.log.io;

import java.nio.file.Path;

/** A {@link CheckedFile} exists, but does not hold what was written. */
public final class DamagedFileException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DamagedFileException(Path file) {
        super(file + " is damaged: its checksum does not match");
    }
}
