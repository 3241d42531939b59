package io.kestrel.log.batch;

import io.kestrel.model.StartupException;

/** Sound bytes that a later release wrote. They are not damage, and must never be repaired or set aside. */
public final class NewerFormatException extends StartupException {
    private static final long serialVersionUID = 1;

    public NewerFormatException(String where, int format, int newestReadable) {
        super(("This Kestrel is too old: %s has entry format %d, and it reads formats up to %d. "
                        + "Nothing was changed. Run a newer release, without --max-entry-format.")
                .formatted(where, format, newestReadable));
    }
}
