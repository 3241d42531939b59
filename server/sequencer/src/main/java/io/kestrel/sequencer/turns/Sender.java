package io.kestrel.sequencer.turns;

import io.kestrel.sequencer.flat.FlatGroup;
import java.util.List;

/**
 * Two ways to recognise a loser's next attempt, which may have a new key and new data. Usually it comes on the same
 * connection, and usually it is about the same things. They only order a queue, so a mistake cannot make an answer wrong.
 *
 * @param subject a hash of the type and tags of its first event
 */
public record Sender(long client, long subject) {
    private static final long FNV_PRIME = 0x100000001b3L;

    public static Sender of(long client, FlatGroup group, int member) {
        int first = group.firstEvent(member);
        long subject = group.hash(group.type(first, 0));
        for (int tag = 0; tag < group.tags(first); tag++)
            subject = subject * FNV_PRIME + group.hash(group.tag(first, tag));
        return new Sender(client, subject);
    }

    /** Not {@link String#hashCode}, which names as ordinary as "Aa" and "BB" share. */
    static long hash(long seed, List<String> names) {
        long hash = seed;
        for (String name : names) {
            for (int i = 0; i < name.length(); i++) hash = (hash ^ name.charAt(i)) * FNV_PRIME;
            hash = Long.rotateLeft(hash + 1, 29) * FNV_PRIME;
        }
        return hash;
    }
}
