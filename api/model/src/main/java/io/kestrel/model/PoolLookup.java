package io.kestrel.model;

import org.jspecify.annotations.Nullable;

/** @param pool null if there is none of that name. It may be newer than the head. */
public record PoolLookup(Position head, @Nullable Pool pool) {}
