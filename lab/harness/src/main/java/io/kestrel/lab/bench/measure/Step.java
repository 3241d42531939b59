package io.kestrel.lab.bench.measure;

import java.util.Locale;

/** The kinds of append. */
public enum Step {
    ACTIVITY,
    HOLD,
    PAYMENT,
    REFUND,
    RELEASE,
    SALE;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
