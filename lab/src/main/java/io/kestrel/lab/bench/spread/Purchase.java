package io.kestrel.lab.bench.spread;

import io.kestrel.model.Data;

/** One seat for one fan. The seat may be sold once, and the fan may have six. The show is only a tag. */
public record Purchase(long seat, long fan, int show, Data data) {
    public static final int TICKETS_PER_FAN = 6;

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
