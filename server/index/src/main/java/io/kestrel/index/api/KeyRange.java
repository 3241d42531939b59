package io.kestrel.index.api;

/** The positions of an append's first and last events. */
public record KeyRange(long first, long last) implements KeyState {}
