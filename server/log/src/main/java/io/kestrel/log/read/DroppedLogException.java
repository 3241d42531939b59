package io.kestrel.log.read;

/**
 * An entry from before the log's start cannot be had just now. Nothing on this disk is wrong, but whoever copes with
 * damage, by waiting or by sending the reader elsewhere, copes with this.
 */
public final class DroppedLogException extends DamagedLogException {
    private static final long serialVersionUID = 1;

    public DroppedLogException(String why) {
        super("this node keeps only the recent log, and cannot fetch older events: " + why);
    }
}
