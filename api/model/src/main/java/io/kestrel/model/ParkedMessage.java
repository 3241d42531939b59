package io.kestrel.model;

/**
 * A message that has used up its attempts, and waits to be replayed or discarded.
 *
 * @param position of its first event
 * @param last of its last event
 * @param error why the last attempt failed
 */
public record ParkedMessage(Position position, Position last, int attempts, String error) {}
