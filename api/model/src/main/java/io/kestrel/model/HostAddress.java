package io.kestrel.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An address, which may be narrowed to one of the hosts that its name lists: {@code voters:50051 at 10.0.0.7}. A certificate is
 * still checked against the name.
 */
public record HostAddress(String address, @Nullable String ip) {
    private static final String AT = " at ";

    public static HostAddress parse(String text) {
        int at = text.indexOf(AT);
        return at < 0
                ? new HostAddress(text, null)
                : new HostAddress(text.substring(0, at), text.substring(at + AT.length()));
    }

    /** A list that a user can give, and after it any hosts. */
    static String describe(List<HostAddress> all) {
        String list = all.stream().map(HostAddress::address).distinct().collect(Collectors.joining(","));
        String ips = all.stream().map(HostAddress::ip).filter(Objects::nonNull).collect(Collectors.joining(", "));
        return ips.isEmpty() ? list : list + " (at " + ips + ")";
    }

    @Override
    public String toString() {
        return ip == null ? address : address + AT + ip;
    }
}
