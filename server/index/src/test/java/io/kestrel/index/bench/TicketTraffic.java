package io.kestrel.index.bench;

import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.model.Data;
import io.kestrel.model.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;

/** Appends shaped like an on-sale: 4M fans, 3,000 shows with skewed demand, 1,000 promo codes, UUIDv7 keys. */
final class TicketTraffic {
    static final List<String> TYPES = List.of("SeatHeld", "SeatReleased", "SeatPaid", "SeatRefunded");

    /** About a second of them. */
    private static final int OPEN_ORDERS = 55_000;

    private final SplittableRandom random = new SplittableRandom();
    private final Queue<List<Event>> later = new ArrayDeque<>();
    private final long seats;
    private final boolean randomKeys;

    TicketTraffic(long seats) {
        this(seats, false);
    }

    TicketTraffic(long seats, boolean randomKeys) {
        this.seats = seats;
        this.randomKeys = randomKeys;
    }

    /** A hold, and what became of an earlier one. */
    void addOrder(List<EncodedAppend> appends) {
        int size = random.nextInt(100) < 60 ? 1 : random.nextInt(40) < 25 ? 2 : random.nextInt(3, 7);
        List<String> shared = random.nextBoolean() ? List.of(fan(), show()) : List.of(fan(), show(), promo());
        long firstSeat = random.nextLong(seats);
        for (String type : List.of(TYPES.getFirst(), TYPES.get(random.nextInt(5) > 0 ? 1 : random.nextInt(2, 4)))) {
            List<Event> events = new ArrayList<>(size);
            for (int n = 0; n < size; n++) {
                List<String> tags = new ArrayList<>(shared);
                tags.add(seat(firstSeat + n));
                events.add(Event.of(type, tags, Data.EMPTY));
            }
            if (type.equals(TYPES.getFirst())) appends.add(EncodedAppend.of(key(), events));
            else later.add(events);
        }
        if (later.size() > OPEN_ORDERS) appends.add(EncodedAppend.of(key(), later.remove()));
    }

    /** The worst case for the index's size: a key and a new seat for every event. */
    void addSale(List<EncodedAppend> appends) {
        List<String> tags =
                random.nextBoolean() ? List.of(seat(), fan(), show()) : List.of(seat(), fan(), show(), promo());
        appends.add(EncodedAppend.of(key(), List.of(Event.of(TYPES.getFirst(), tags, Data.EMPTY))));
    }

    /** As 400 application servers would make them, each counting up from a random start. */
    String key() {
        if (randomKeys) return new UUID((random.nextLong() & ~0xF000L) | 0x4000, random.nextLong()).toString();
        long server = random.nextInt(400) * 0x9E3779B97F4A7C15L;
        long high = (System.currentTimeMillis() << 16) | 0x7000 | (server >>> 52);
        return new UUID(high, (server + random.nextInt(1 << 24)) | Long.MIN_VALUE).toString();
    }

    String seat() {
        return seat(random.nextLong(seats));
    }

    private static String seat(long number) {
        return "seat:" + number % 3000 + "-" + number / 3000;
    }

    String fan() {
        return "fan:" + random.nextInt(4_000_000);
    }

    String show() {
        return "show:" + skewed(3000);
    }

    String promo() {
        return "promo:" + skewed(1000);
    }

    private int skewed(int count) {
        return (int) Math.pow(count, random.nextDouble());
    }
}
