package io.kestrel.node.api;

/** What a node answers to a ping. */
public record PingResponse(String node, boolean ready, boolean leads, long term) {}
