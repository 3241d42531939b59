package io.kestrel.log.io;

import java.io.IOException;

/** So much cannot be read that repairing it would only put off the end. The node should stop. */
public final class DyingDiskException extends IOException {
    private static final long serialVersionUID = 1;

    public DyingDiskException(String what) {
        super(what
                + ". Keep this disk until the node has caught up, and start the node on a new one: it then fetches everything from the"
                + " other voters. If there are none, copy what can be read to a sound disk, or restore a backup.");
    }
}
