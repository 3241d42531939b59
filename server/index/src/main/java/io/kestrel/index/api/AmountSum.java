package io.kestrel.index.api;

import io.kestrel.model.Int128;

/** The amounts that some events give a tag: how many give it one, and their total. */
public record AmountSum(long events, Int128 total) {
    public static final AmountSum ZERO = new AmountSum(0, Int128.ZERO);

    public static AmountSum of(long amount) {
        return new AmountSum(1, Int128.of(amount));
    }

    public AmountSum plus(AmountSum other) {
        return new AmountSum(events + other.events, total.plus(other.total));
    }

    public AmountSum minus(AmountSum other) {
        return new AmountSum(events - other.events, total.minus(other.total));
    }
}
