package io.kestrel.index.api;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.RuleSet;
import java.util.OptionalLong;

/**
 * Where an index ends, and what its log's control records have added up to there.
 *
 * @param closedKeys how many keys the log has closed. It is to them what a position is to events.
 * @param digest the {@code ContentDigest} of the log this far; empty if an earlier release indexed part of it
 */
public record IndexHead(ChainHead chain, long closedKeys, RuleSet rules, OptionalLong digest) {
    /** Changes with either of its counts. */
    public long checksum() {
        return chain.position() + closedKeys;
    }
}
