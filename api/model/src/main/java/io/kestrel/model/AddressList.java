package io.kestrel.model;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster is found, and perhaps which one is meant: {@code ID@host:port,host:port}.
 *
 * @param cluster if set, a node of any other is never used
 */
public record AddressList(@Nullable ClusterId cluster, List<String> addresses) {
    private static final Pattern ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern ADDRESS = Pattern.compile("(\\[[0-9a-fA-F:.]+]|[\\w.-]+):\\d{1,5}");

    public AddressList {
        if (addresses.isEmpty()) throw new IllegalArgumentException("give the host:port of at least one node");
        addresses.forEach(AddressList::requireAddress);
        addresses = List.copyOf(new LinkedHashSet<>(addresses));
    }

    /** Takes the list whole, or as a framework has split it at its commas. */
    public static AddressList parse(List<String> parts) {
        ClusterId cluster = null;
        Set<String> addresses = new LinkedHashSet<>();
        for (String part : parts) {
            for (String entry : part.split(",", -1)) {
                int at = entry.indexOf('@');
                addresses.add(entry.substring(at + 1).strip());
                if (at < 0) continue;
                ClusterId named = parseId(entry.substring(0, at).strip());
                if (cluster != null && !cluster.equals(named))
                    throw new IllegalArgumentException("the addresses name two clusters, " + cluster + " and " + named);
                cluster = named;
            }
        }
        return new AddressList(cluster, List.copyOf(addresses));
    }

    private static ClusterId parseId(String text) {
        if (ID.matcher(text).matches()) return new ClusterId(UUID.fromString(text));
        throw new IllegalArgumentException(
                "what stands before the @ is not a cluster's id; 'kestrel status' prints the list with its id");
    }

    public static String requireAddress(String address) {
        if (ADDRESS.matcher(address).matches()) return address;
        throw new IllegalArgumentException("'" + address + "' is not a node's address; write host:port");
    }

    @Override
    public String toString() {
        return (cluster == null ? "" : cluster + "@") + String.join(",", addresses);
    }
}
