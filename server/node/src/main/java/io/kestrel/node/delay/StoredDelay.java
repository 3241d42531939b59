package io.kestrel.node.delay;

/**
 * What was left of a consumer's delay when a row was written.
 *
 * @param writtenMillis the log's time by then
 * @param dueMillis its end by the {@link DelayClock}. Zero before entry format 6, and in an export.
 */
public record StoredDelay(long writtenMillis, long leftMillis, long dueMillis) {
    /** What it says in another log, which has another clock. */
    public StoredDelay portable() {
        return new StoredDelay(writtenMillis, leftMillis, 0);
    }
}
