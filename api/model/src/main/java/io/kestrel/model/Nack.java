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
        error = first(ConsumerLimits.ERROR_CHARACTERS, error);
    }

    /** With no more than so much of the error. */
    public Nack cutTo(int characters) {
        return new Nack(failed, first(characters, error), delay);
    }

    private static String first(int characters, String text) {
        return text.codePointCount(0, text.length()) <= characters
                ? text
                : text.substring(0, text.offsetByCodePoints(0, characters));
    }

    public static Nack failed(String error, Duration delay) {
        return new Nack(true, error, delay);
    }
}
