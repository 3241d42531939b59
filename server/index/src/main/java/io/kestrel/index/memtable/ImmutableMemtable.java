package io.kestrel.index.memtable;

import io.kestrel.log.batch.ChainHead;

/** A memtable that takes no more events, with the state of the chain and of the type codes at its end. */
public record ImmutableMemtable(Memtable memtable, ChainHead head, int typeCodesAssigned) {}
