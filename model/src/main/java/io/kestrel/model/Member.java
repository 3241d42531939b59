package io.kestrel.model;

/**
 * A node as the rest of the cluster knows it. Addresses are {@code host:port}; those for clients are empty until the
 * node has been heard from.
 */
public record Member(String id, String peerAddress, String grpcAddress, String httpAddress, boolean voter) {}
