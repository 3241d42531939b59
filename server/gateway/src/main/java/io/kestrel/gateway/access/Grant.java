package io.kestrel.gateway.access;

import java.util.Locale;

/** What a token allows. Each includes those before it: a conflict shows events, so whoever appends can read. */
public enum Grant {
    /** Figures and health, and nothing about any event. */
    METRICS,
    READ,
    APPEND,
    ADMIN;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
