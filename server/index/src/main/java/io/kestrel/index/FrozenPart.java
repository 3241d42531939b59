package io.kestrel.index;

import io.kestrel.log.ChainHead;

/** A part that takes no more events, with the state of the chain and of the type codes at its end. */
record FrozenPart(MemoryPart part, ChainHead head, int typeCodesAssigned) {}
