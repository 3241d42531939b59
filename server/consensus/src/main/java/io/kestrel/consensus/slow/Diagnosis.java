package io.kestrel.consensus.slow;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * @param slow the voters that clients should leave, and that the status names
 * @param poorLeaders those that would soon have to hand the lead on: the slow ones, and those far from a majority
 * @param giveWay null unless the leader should hand over now
 */
public record Diagnosis(
        Map<String, Slowness> slow,
        Set<String> poorLeaders,
        @Nullable GiveWay giveWay) {
    public static final Diagnosis NONE = new Diagnosis(Map.of(), Set.of(), null);

    /** It holds only for the leader of that term, and only towards a voter that is clearly quicker. */
    public record GiveWay(String leader, long term, Slowness why) {}
}
