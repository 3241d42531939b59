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

    /** Under a steady load, an entry waits for up to two syncs. */
    private static final int TIMES_ITS_LEAST = 3;

    /** It holds only for the leader of that term, and only towards a voter that is clearly quicker. */
    public record GiveWay(String leader, long term, Slowness why) {}

    /**
     * Whether a voter should fail its health checks. Unlike our clients, a load balancer does not come back to it for want of a better
     * one, and a rolling update waits for it. So a majority must be left, and the voter must have been much quicker before: one that has
     * been distant or had a slow disk ever since it started would never pass.
     */
    public boolean turnsBalancersAway(String self, VitalsMeter own, VoterComparison comparison) {
        long sound = comparison.vitals().keySet().stream()
                .filter(voter -> !slow.containsKey(voter))
                .count();
        return slow.get(self) instanceof Slowness found
                && sound >= comparison.majority()
                && found.waitMicros() / TIMES_ITS_LEAST >= own.leastMicros(found.part(), comparison.majority());
    }
}
