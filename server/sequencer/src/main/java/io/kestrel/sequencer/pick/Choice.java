package io.kestrel.sequencer.pick;

import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** A run of tags that has been chosen for one pick. Other picks pass over it until it is released. */
public final class Choice implements Chooser.Outcome {
    /** A tag's place in one pool. */
    record Spot(PoolState pool, int place) {}

    private final List<PoolState> named;
    private final PoolState pool;
    private final int first;
    private final int count;

    /** Its tags in every pool that has them. */
    private final List<Spot> spots;

    private volatile boolean isReleased;

    Choice(List<PoolState> named, PoolState pool, int first, int count, List<Spot> spots) {
        this.named = named;
        this.pool = pool;
        this.first = first;
        this.count = count;
        this.spots = spots;
        for (Spot spot : spots) spot.pool.addChosen(spot.place, 1);
    }

    /** For any thread. */
    public List<String> tags() {
        String[] tags = new String[count];
        Arrays.setAll(tags, i -> pool.layout.tag(first + i));
        return List.of(tags);
    }

    /** For any thread. */
    public boolean isReleased() {
        return isReleased;
    }

    public void release() {
        if (isReleased) return;
        isReleased = true;
        for (Spot spot : spots) spot.pool.addChosen(spot.place, -1);
    }

    /** False once a pool or a rule has changed, or an append has taken one of its tags. */
    boolean stillFits(Map<String, Integer> types, List<Spot> barred) {
        for (PoolState each : named) {
            if (each.isDropped()) return false;
        }
        for (int place = first; place < first + count; place++) {
            if (!pool.fits(place, types)) return false;
        }
        for (Spot spot : barred) {
            if (spot.pool.equals(pool) && spot.place >= first && spot.place < first + count) return false;
        }
        return true;
    }

    List<PoolState> named() {
        return named;
    }
}
