package io.kestrel.gateway.access;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How much of its {@link Grant} a token may use.
 *
 * @param rate requests a second on each node, or {@link #ANY_RATE}
 * @param ownKeys the idempotency keys that only the tokens which list them, and admins, may be the first to use. With limited
 *     {@code appends} a token may be the first with no others but {@link UnguessableKeys}.
 */
public record Scope(TypeSet appends, TypeSet reads, int rate, TypeSet ownKeys) {
    public static final int ANY_RATE = Integer.MAX_VALUE;
    public static final Scope UNLIMITED = new Scope(TypeSet.ALL, TypeSet.ALL, ANY_RATE);

    private static final String APPENDS = "append-types";
    private static final String READS = "read-types";
    private static final String RATE = "rate";
    private static final String OWN_KEYS = "own-keys";

    public Scope {
        if (rate < 1) throw new IllegalArgumentException("a rate is 1 or more requests a second");
        if (ownKeys.isAll())
            throw new IllegalArgumentException("no token can own every key; give a prefix, as in order-*");
    }

    public Scope(TypeSet appends, TypeSet reads, int rate) {
        this(appends, reads, rate, TypeSet.NONE);
    }

    /**
     * Reads what {@link #toWords} wrote.
     *
     * @throws IllegalArgumentException for a word that is unknown or repeated, since ignoring it could grant too much
     */
    static Scope parse(String words) {
        Map<String, String> given = new HashMap<>();
        for (String word : words.split("\\s+", -1)) {
            String[] parts = word.split("=", 2);
            if (!word.isEmpty() && (parts.length < 2 || given.put(parts[0], parts[1]) != null))
                throw new IllegalArgumentException("each limit is given once, as NAME=VALUE");
        }
        var scope = new Scope(
                decode(given.remove(APPENDS)),
                decode(given.remove(READS)),
                given.remove(RATE) instanceof String rate ? Integer.parseInt(rate) : ANY_RATE,
                decode(Objects.requireNonNullElse(given.remove(OWN_KEYS), "")));
        if (!given.isEmpty()) throw new IllegalArgumentException("no scope has " + given.keySet());
        return scope;
    }

    /** As the end of a token's line: each limit after a space, with its types encoded as in a URL. */
    public String toWords() {
        return encode(APPENDS, appends)
                + encode(READS, reads)
                + (rate == ANY_RATE ? "" : " " + RATE + "=" + rate)
                + (ownKeys.equals(TypeSet.NONE) ? "" : encode(OWN_KEYS, ownKeys));
    }

    public boolean limitsTypes() {
        return !appends.isAll() || !reads.isAll();
    }

    Scope intersection(Scope other) {
        return new Scope(
                appends.intersection(other.appends),
                reads.intersection(other.reads),
                Math.min(rate, other.rate),
                ownKeys.intersection(other.ownKeys));
    }

    private static String encode(String name, TypeSet types) {
        if (types.isAll()) return "";
        return types.patterns().stream()
                .map(pattern -> URLEncoder.encode(pattern, StandardCharsets.UTF_8))
                .collect(Collectors.joining(",", " " + name + "=", ""));
    }

    private static TypeSet decode(@Nullable String list) {
        if (list == null) return TypeSet.ALL;
        if (list.isEmpty()) return TypeSet.NONE;
        return TypeSet.of(Stream.of(list.split(",", -1))
                .map(pattern -> URLDecoder.decode(pattern, StandardCharsets.UTF_8))
                .toList());
    }
}
