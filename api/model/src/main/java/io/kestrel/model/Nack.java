package io.kestrel.model;

import java.time.Duration;

/**
 * How a worker gives messages back.
 *
 * @param failed false if it has not begun on them, and then the delivery does not count as an attempt
 * @param error kept with a message that is parked for this
 * @param delay before the next delivery
 */
public record Nack(boolean failed, String error, Duration delay) {
    public static final Nack UNHANDLED = new Nack(false, "", Duration.ZERO);

    public Nack {
        if (error.codePointCount(0, error.length()) > ConsumerLimits.ERROR_CHARACTERS)
            error = error.substring(0, error.offsetByCodePoints(0, ConsumerLimits.ERROR_CHARACTERS));
    }

    public static Nack failed(String error, Duration delay) {
        return new Nack(true, error, delay);
    }
}
