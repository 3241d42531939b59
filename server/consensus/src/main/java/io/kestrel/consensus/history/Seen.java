package io.kestrel.consensus.history;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.batch.ChainHead;

/**
 * How much of its log a voter may have seen commit.
 *
 * @param lastCommit the last entry of its log that it knows to be committed
 * @param committed the last batch up to that entry
 * @param head the same, if a seal proves that it knew of no later commit. Otherwise its very last.
 */
public record Seen(LogPoint lastCommit, ChainHead committed, ChainHead head) {}
