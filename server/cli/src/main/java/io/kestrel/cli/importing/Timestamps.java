package io.kestrel.cli.importing;

import io.kestrel.model.InvalidRequestException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;

/** Reads the timestamps of ISO 8601. The log keeps milliseconds, so finer digits are dropped. */
final class Timestamps {
    static final String HINT = "give a time with its zone, such as 2024-05-17T09:30:00.250Z";

    /** Zeros stand for digits. */
    private static final String USUAL = "0000-00-00T00:00:00.000000000";

    private static final int SECONDS_END = USUAL.indexOf('.');

    private Timestamps() {}

    static long millisOf(String text) {
        try {
            int end = text.length() - (text.endsWith("Z") ? 1 : text.endsWith("+00:00") ? 6 : 0);
            return end < text.length() && isUsual(text, end)
                    ? usualMillis(text, end)
                    : Instant.parse(text).toEpochMilli();
        } catch (DateTimeException | ArithmeticException e) {
            throw InvalidRequestException.malformed("timestamp", "cannot be read; " + HINT);
        }
    }

    private static boolean isUsual(String text, int end) {
        if (end < SECONDS_END || end > USUAL.length()) return false;
        for (int i = 0; i < end; i++) {
            char c = text.charAt(i);
            if (USUAL.charAt(i) == '0' ? c < '0' || c > '9' : c != USUAL.charAt(i)) return false;
        }
        // The JDK knows what to do with the hour 24 and with leap seconds.
        return number(text, 11, 13) < 24 && number(text, 17, 19) < 60;
    }

    /** The JDK's general parser takes about as long as all the rest of a line. */
    private static long usualMillis(String text, int end) {
        var time = LocalDateTime.of(
                number(text, 0, 4),
                number(text, 5, 7),
                number(text, 8, 10),
                number(text, 11, 13),
                number(text, 14, 16),
                number(text, 17, 19));
        long millis = time.toEpochSecond(ZoneOffset.UTC);
        for (int i = SECONDS_END + 1; i <= SECONDS_END + 3; i++)
            millis = 10 * millis + (i < end ? text.charAt(i) - '0' : 0);
        return millis;
    }

    private static int number(String text, int from, int to) {
        int number = 0;
        for (int i = from; i < to; i++) number = 10 * number + text.charAt(i) - '0';
        return number;
    }
}
