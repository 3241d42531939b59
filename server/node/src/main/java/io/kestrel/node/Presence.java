package io.kestrel.node;

/** What a node answers to a ping. */
public record Presence(String node, boolean ready, boolean leads, long term) {}
