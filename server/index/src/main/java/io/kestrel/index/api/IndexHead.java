package io.kestrel.index.api;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.model.RuleSet;

/**
 * Where an index ends, and what its log's control records have added up to there.
 *
 * @param closedKeys how many keys the log has closed. It is to them what a position is to events.
 */
public record IndexHead(ChainHead chain, long closedKeys, RuleSet rules) {}
