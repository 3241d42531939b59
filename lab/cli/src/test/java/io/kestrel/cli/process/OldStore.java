package io.kestrel.cli.process;

import io.kestrel.model.Append;
import io.kestrel.model.Event;
import java.time.Instant;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A history to import, in which each fan has bought two seats in one append. */
final class OldStore {
    private static final Instant OPENED = Instant.parse("2019-03-01T10:00:00Z");

    private OldStore() {}

    static String lines(long first, long last) {
        return LongStream.rangeClosed(first, last).mapToObj(OldStore::line).collect(Collectors.joining());
    }

    static String line(long position) {
        String key = position % 2 == 1 ? ",\"key\":\"order-" + orderAt(position) + "\",\"appendSize\":2" : "";
        return "{\"position\":" + position + ",\"timestamp\":\"" + timeAt(position)
                + "\",\"type\":\"SeatSold\",\"tags\":[\"seat:" + position + "\",\"fan:" + orderAt(position)
                + "\"],\"data\":\"" + dataAt(position) + "\"" + key + "}\n";
    }

    static Instant timeAt(long position) {
        return OPENED.plusMillis(7 * position);
    }

    /** As its client would send it again. Its events lie at twice its number, and just before. */
    static Append order(long number) {
        return Append.of(eventAt(2 * number - 1), eventAt(2 * number)).withKey("order-" + number);
    }

    private static Event eventAt(long position) {
        return Event.of("SeatSold", "seat:" + position, "fan:" + orderAt(position))
                .withData(dataAt(position));
    }

    /** Random, so that the history takes room on the disk. */
    private static String dataAt(long position) {
        byte[] bytes = new byte[225];
        new SplittableRandom(position).nextBytes(bytes);
        return Base64.getUrlEncoder().encodeToString(bytes);
    }

    private static long orderAt(long position) {
        return (position + 1) / 2;
    }
}
