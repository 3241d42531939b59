package io.kestrel.lab.bench.storm;

import io.kestrel.tickets.Checks;

/** How a crowd goes about buying. */
public enum BuyingStrategy {
    /** With a bare append, which the store's rules judge. */
    RULES(Checks.RULES),
    /** The same, with a {@link Stock} in place of the code. */
    STOCK(Checks.RULES),
    /** Through {@code decide}, with the code as a limit. */
    LIMIT(Checks.CONDITIONS),
    /** Through {@code decide}, with plain conditions only. */
    PLAIN(Checks.PLAIN_CONDITIONS),
    /** Each buyer alone, with plain conditions, retrying at once. */
    NAIVE(Checks.PLAIN_CONDITIONS);

    final Checks checks;

    BuyingStrategy(Checks checks) {
        this.checks = checks;
    }

    boolean isPlain() {
        return checks == Checks.PLAIN_CONDITIONS;
    }
}
