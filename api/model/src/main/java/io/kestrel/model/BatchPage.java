package io.kestrel.model;

import java.util.List;

/**
 * Committed batches as the log holds them, for a backup.
 *
 * @param headHash the hash chain at the node's head. Unless the page ends there, more follows.
 */
public record BatchPage(List<byte[]> batches, String headHash) {}
