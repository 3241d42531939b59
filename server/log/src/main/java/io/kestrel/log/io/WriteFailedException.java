package io.kestrel.log.io;

import java.io.IOException;

/** The disk refused a change, and not for want of room. See {@link Disk#hasFailed}. */
public final class WriteFailedException extends IOException {
    private static final long serialVersionUID = 1;

    public WriteFailedException(Exception cause) {
        super(cause.getMessage(), cause);
    }
}
