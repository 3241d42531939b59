package io.kestrel.gateway.access;

import java.util.Locale;

/** What a token allows. Each includes those before it: a conflict shows events, so whoever appends can read. A {@link Scope} narrows it. */
public enum Grant {
    /** Figures and health, and nothing about any event. */
    METRICS,
    READ,
    APPEND,
    /** What an application defines, which is rules and consumers, and nothing about the cluster. */
    RULES,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
