package io.kestrel.consensus.rejoin;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * What barriers have noted about swaps and replaced disks. Every checkpoint holds it, so each leader knows what the last one had
 * decided. It has no part in counting votes.
 */
public record MembershipNotes(Map<String, String> byName) {
    public static final MembershipNotes NONE = new MembershipNotes(Map.of());

    private static final String SWAP = "swap ";
    private static final String EMPTIED = "emptied ";
    private static final String UNASKED = " unasked";

    /** @param unasked the leader decided it, and no operator */
    public record Swap(String replaced, boolean unasked) {}

    public MembershipNotes {
        byName = Collections.unmodifiableMap(new TreeMap<>(byName));
    }

    /** Begins the addition of a spare. */
    public static Barrier beginning(String spare, String address, Swap swap) {
        return barrier(Map.of(spare, address), SWAP + spare, swap.replaced + (swap.unasked ? UNASKED : ""));
    }

    public static Barrier callingOff(String spare) {
        return barrier(Map.of(), SWAP + spare, "");
    }

    /** An operator's word that this former voter's disk has been emptied or destroyed. */
    public static Barrier declaringEmptied(String formerVoter) {
        return barrier(Map.of(), EMPTIED + formerVoter, "");
    }

    private static Barrier barrier(Map<String, String> addresses, String name, String value) {
        return new Barrier(Set.of(), List.of(), addresses, 0, Map.of(name, value));
    }

    public MembershipNotes after(Barrier barrier) {
        if (barrier.notes().isEmpty()) return this;
        Map<String, String> next = new TreeMap<>(byName);
        barrier.notes().forEach((name, value) -> {
            if (name.startsWith(SWAP) || name.startsWith(EMPTIED)) next.put(name, value);
        });
        return new MembershipNotes(next);
    }

    /** By spare, the swaps that have begun, and whose old voter is still among these while the spare is not. */
    public Map<String, Swap> unfinishedAmong(Voters voters) {
        Map<String, Swap> swaps = new TreeMap<>();
        byName.forEach((name, value) -> {
            var swap = new Swap(value.replace(UNASKED, ""), value.endsWith(UNASKED));
            if (name.startsWith(SWAP) && voters.contains(swap.replaced)) swaps.put(name.substring(SWAP.length()), swap);
        });
        swaps.keySet().removeIf(voters::contains);
        return swaps;
    }

    public boolean isDeclaredEmptied(String formerVoter) {
        return byName.containsKey(EMPTIED + formerVoter);
    }
}
