package io.kestrel.node.consumer;

import java.util.BitSet;

/**
 * The leader's answer to a worker's list of receipts.
 *
 * @param stale the numbers, in the list, of those that have ended
 * @param serial the worker echoes it with its next list, which shows that it made that list after this answer
 */
record Confirmation(BitSet stale, long serial) {
    static final long NO_SERIAL = 0;

    /** As with a receipt, one that no leader made proves nothing. */
    static long parseEcho(String echo) {
        try {
            return Long.parseLong(echo);
        } catch (NumberFormatException _) {
            return NO_SERIAL;
        }
    }
}
