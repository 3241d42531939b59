package io.kestrel.tickets;

import io.kestrel.model.Data;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Seats that a fan wants at one show, all or none.
 *
 * @param seats named within the show
 * @param data goes into each of the order's events
 * @param key makes the call take effect once, even if it is repeated from another server; null for a key of the client's own
 */
public record Order(
        String fan,
        String show,
        List<String> seats,
        @Nullable String promo,
        Data data,
        @Nullable String key) {
    public Order {
        seats = List.copyOf(seats);
        if (seats.isEmpty()) throw new IllegalArgumentException("an order needs a seat");
        for (int i = 1; i < seats.size(); i++) {
            if (seats.indexOf(seats.get(i)) < i) throw new IllegalArgumentException("a seat is repeated in " + seats);
        }
        if (show.indexOf('/') >= 0) throw new IllegalArgumentException("a show's name cannot hold '/': " + show);
    }

    public static Order of(String fan, String show, String... seats) {
        return new Order(fan, show, List.of(seats), null, Data.EMPTY, null);
    }

    public Order withPromo(String code) {
        return new Order(fan, show, seats, code, data, key);
    }

    public Order withData(Data newData) {
        return new Order(fan, show, seats, promo, newData, key);
    }

    public Order withKey(@Nullable String newKey) {
        return new Order(fan, show, seats, promo, data, newKey);
    }
}
