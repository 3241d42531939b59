package io.kestrel.log.repair;

/**
 * What opening the log found at its end.
 *
 * @param lostThroughIndex the last entry that is known to have been synced and is now gone, or 0
 * @param tornBytes bytes of an unfinished write that were set aside
 */
public record RecoveryResult(long lostThroughIndex, long tornBytes) {
    /** A torn write alone is no loss: nobody was told that it had been saved. */
    public boolean mayHaveLostAcknowledgedData() {
        return lostThroughIndex > 0;
    }
}
