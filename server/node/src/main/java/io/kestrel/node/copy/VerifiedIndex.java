package io.kestrel.node.copy;

import io.kestrel.log.batch.ChainHead;

/**
 * An index that has been copied, and has the digest that a second voter gave. It still needs the log that belongs to it.
 *
 * @param source the id of where it came from
 */
public record VerifiedIndex(String source, ChainHead end) {}
