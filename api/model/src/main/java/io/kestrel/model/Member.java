package io.kestrel.model;

import java.util.regex.Pattern;

/**
 * A node as the rest of the cluster knows it. Addresses are {@code host:port}; those for clients are empty until the
 * node has been heard from.
 *
 * @param zone the machines that may fail together with it; empty if it names none, or has not been heard from
 */
public record Member(
        String id, String peerAddress, String grpcAddress, String httpAddress, boolean voter, String zone) {
    /** What {@link #isName} asks, in words for an operator. */
    public static final String NAME_RULE = "up to 63 letters, digits, dots, dashes and underscores";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    /** In no zone. */
    public Member(String id, String peerAddress, String grpcAddress, String httpAddress, boolean voter) {
        this(id, peerAddress, grpcAddress, httpAddress, voter, "");
    }

    public Member withZone(String name) {
        return new Member(id, peerAddress, grpcAddress, httpAddress, voter, name);
    }

    /** Nobody is in the zone with an empty name. */
    public boolean isIn(String name) {
        return !zone.isEmpty() && zone.equals(name);
    }

    /** Whether this may be a node's id, or the name of a cluster or a zone. */
    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }
}
