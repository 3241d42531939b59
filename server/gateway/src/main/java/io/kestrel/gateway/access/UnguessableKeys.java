package io.kestrel.gateway.access;

import java.util.regex.Pattern;

/** The idempotency keys that no two services come to choose both, so that any writer may be the first to use one. */
final class UnguessableKeys {
    private static final String UUID = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";
    private static final String DIGEST = "[0-9a-f]{32}";

    /** A node derives these from a request that has no key, and shows one to a sender who may want to abandon it. */
    private static final String DERIVED = "(?:umadb|dcb|untraced):" + UUID + "(?:~" + DIGEST + ")?:" + DIGEST;

    private static final Pattern ALL = Pattern.compile(UUID + "|" + DERIVED);

    private UnguessableKeys() {}

    static boolean include(String key) {
        return ALL.matcher(key).matches();
    }
}
