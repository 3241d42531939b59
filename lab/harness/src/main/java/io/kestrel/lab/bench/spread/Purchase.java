package io.kestrel.lab.bench.spread;

import io.kestrel.model.Data;
import io.kestrel.tickets.Order;
import java.util.List;

/** One seat for one fan. The seat may be sold once, and the fan may have six. The show is only a tag. */
public record Purchase(long seat, long fan, int show, Data data) {
    public static final int TICKETS_PER_FAN = 6;

    /** @param prefix goes before the ids of the fan and the show, to keep runs on one cluster apart */
    Order toOrder(String prefix) {
        return new Order(prefix + fan, prefix + show, List.of(Long.toString(seat)), null, data, null);
    }

    public String seatTag() {
        return "seat:" + seat;
    }

    public String fanTag() {
        return "fan:" + fan;
    }

    public String showTag() {
        return "show:" + show;
    }
}
