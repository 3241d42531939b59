package io.kestrel.model;

import java.util.List;

/**
 * Committed batches as the log holds them, for a backup.
 *
 * @param headHash the hash chain at the node's head. Unless the page ends there, more follows.
 * @param lineage where the history came from, as a backup stores it
 */
@SuppressWarnings("ArrayRecordComponent")
public record BatchPage(List<byte[]> batches, String headHash, byte[] lineage) {
    /** Of a history that has no parent. */
    public BatchPage(List<byte[]> batches, String headHash) {
        this(batches, headHash, new byte[0]);
    }
}
