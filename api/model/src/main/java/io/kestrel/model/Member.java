package io.kestrel.model;

import java.util.regex.Pattern;

/**
 * A node as the rest of the cluster knows it. Addresses are {@code host:port}; those for clients are empty until the
 * node has been heard from.
 */
public record Member(String id, String peerAddress, String grpcAddress, String httpAddress, boolean voter) {
    /** What {@link #isName} asks, in words for an operator. */
    public static final String NAME_RULE = "up to 63 letters, digits, dots, dashes and underscores";

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    /** Whether this may be a node's id or a cluster's name. */
    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }
}
