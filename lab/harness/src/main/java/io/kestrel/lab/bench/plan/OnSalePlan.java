package io.kestrel.lab.bench.plan;

import io.kestrel.tickets.Rules;
import java.time.Duration;

/**
 * The size of an on-sale.
 *
 * @param rate committed appends a second; refusals come on top
 * @param servers application servers, each with a client and connections of its own
 * @param crowd the buyers whom {@link OnSale#openHotShow} sends to one stadium with one code
 * @param readers subscribers that read everything
 * @param followers subscribers that follow one show each
 * @param dataBytes the mean size of an event's data
 * @param warmUp the rate rises during its first half
 */
public record OnSalePlan(
        long seed,
        double rate,
        int servers,
        int fans,
        int seats,
        int shows,
        int crowd,
        int promoUses,
        int readers,
        int followers,
        int dataBytes,
        Duration warmUp) {
    public static final double FULL_RATE = 120_000;
    public static final int FULL_DATA_BYTES = 300;

    /** The appends that the full-size stock is meant for: 80 s at the full rate, which sells three seats in four. */
    private static final double APPENDS_PER_STOCK = 80 * FULL_RATE;

    /** The big day, with everything but time multiplied by {@code scale}. */
    public static OnSalePlan scaled(double scale, long seed) {
        return new OnSalePlan(
                seed,
                FULL_RATE * scale,
                scaled(400, scale, 2),
                scaled(4_000_000, scale, 4_000),
                scaled(2_000_000, scale, 2_000),
                scaled(3_000, scale, 10),
                scaled(50_000, scale, 50),
                scaled(10_000, scale, 10),
                scale < 0.1 ? 1 : 4,
                scaled(400, scale, 2),
                FULL_DATA_BYTES,
                Duration.ofSeconds(40));
    }

    public Rules rules() {
        return new Rules(Rules.STANDARD.ticketsPerFan(), promoUses);
    }

    public OnSalePlan withRate(double perSecond) {
        return new OnSalePlan(
                seed, perSecond, servers, fans, seats, shows, crowd, promoUses, readers, followers, dataBytes, warmUp);
    }

    public OnSalePlan withServers(int count) {
        return new OnSalePlan(
                seed, rate, count, fans, seats, shows, crowd, promoUses, readers, followers, dataBytes, warmUp);
    }

    public OnSalePlan withDataBytes(int bytes) {
        return new OnSalePlan(
                seed, rate, servers, fans, seats, shows, crowd, promoUses, readers, followers, bytes, warmUp);
    }

    public OnSalePlan withWarmUp(Duration time) {
        return new OnSalePlan(
                seed, rate, servers, fans, seats, shows, crowd, promoUses, readers, followers, dataBytes, time);
    }

    public OnSalePlan withSubscribers(int toEverything, int toOneShow) {
        return new OnSalePlan(
                seed, rate, servers, fans, seats, shows, crowd, promoUses, toEverything, toOneShow, dataBytes, warmUp);
    }

    /** With more seats and fans, if these would run out before the warm-up and {@code time} are over. */
    public OnSalePlan lasting(Duration time) {
        double stretch = Math.max(1, rate * warmUp.plus(time).toSeconds() / APPENDS_PER_STOCK * 2_000_000 / seats);
        int moreFans = scaled(fans, stretch, 1);
        int moreSeats = scaled(seats, stretch, 1);
        return new OnSalePlan(
                seed, rate, servers, moreFans, moreSeats, shows, crowd, promoUses, readers, followers, dataBytes,
                warmUp);
    }

    private static int scaled(int full, double scale, int least) {
        return Math.max(least, Math.toIntExact(Math.round(full * scale)));
    }
}
