package io.kestrel.protocol.text;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Reads every time that a user gives: ISO 8601 and RFC 3339, as languages, databases and {@code date} print them. It
 * must have an offset. Neither a zone nor the order of day and month is ever guessed.
 */
public final class Times {
    public static final String HINT = "give a time with its zone, such as 2024-05-17T09:30:00.250Z";

    private static final List<DateTimeFormatter> FORMS = List.of(
            form("uuuu-MM-dd", "HH:mm[:ss"),
            form("uuuuMMdd", "HHmm[ss"),
            // Only this one knows leap seconds and the hour 24.
            DateTimeFormatter.ISO_INSTANT);

    private Times() {}

    /** @throws DateTimeException whose message follows the name of the field, and says what to do */
    public static Instant parse(String text) {
        String withPoint = text.strip().replace(',', '.');
        for (DateTimeFormatter form : FORMS) {
            TemporalAccessor time;
            try {
                time = form.parse(withPoint);
            } catch (DateTimeException ofAnotherForm) {
                continue;
            }
            if (!time.isSupported(ChronoField.INSTANT_SECONDS)) throw new DateTimeException("has no zone; " + HINT);
            return Instant.from(time);
        }
        throw new DateTimeException("is no date and time of ISO 8601 with Z or an offset; " + HINT);
    }

    /** @param time leaves the optional section of its seconds open, since only those may have a fraction */
    private static DateTimeFormatter form(String date, String time) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(date + "['T'][ ]" + time)
                .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
                .optionalEnd()
                .appendPattern("[ ][")
                .parseLenient() // takes +02, +0200 and +02:00
                .appendOffset("+HH", "Z")
                .parseStrict()
                .appendPattern("['['VV']']") // as in +02:00[Europe/Paris], where the offset decides
                .optionalEnd()
                .appendPattern("[[ ]")
                .appendText(ChronoField.OFFSET_SECONDS, Map.of(0L, "UTC"))
                .optionalEnd()
                .toFormatter(Locale.ROOT)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
