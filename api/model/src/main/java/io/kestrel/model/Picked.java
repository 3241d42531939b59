package io.kestrel.model;

import java.util.List;

/** What the log keeps of a {@link Pick} that has committed, so that a resend gets the same tags whatever becomes of the pools. */
public record Picked(List<String> pools, List<String> tags) {
    public Picked {
        pools = List.copyOf(pools);
        tags = List.copyOf(tags);
    }

    public Pick pick() {
        return new Pick(pools, tags.size());
    }
}
