package io.kestrel.index.tags;

import java.io.IOException;
import java.nio.file.Path;

/** A run's file fails its checksums. No answer has come from those bytes, and the postings are not in doubt. */
final class DamagedRunException extends IOException {
    private static final long serialVersionUID = 1;

    final transient Path file;

    DamagedRunException(Path file, String what) {
        super(file + ": " + what);
        this.file = file;
    }
}
