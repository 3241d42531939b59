package io.kestrel.lab.check;

import java.util.List;

/** Events as a client received them: their positions, and one digest over all their contents and timestamps. */
public record Seen(long[] positions, long digest) {
    public static final Seen NOTHING = new Seen(new long[0], 0);

    public static Seen of(List<Fact.Logged> events) {
        var positions = new long[events.size()];
        long digest = 0;
        for (int i = 0; i < positions.length; i++) {
            Fact.Logged event = events.get(i);
            positions[i] = event.position();
            digest = fold(digest, event.digest(), event.timestamp());
        }
        return new Seen(positions, digest);
    }

    public static long fold(long digest, long eventDigest, long timestamp) {
        return Digests.mix(Digests.mix(digest, eventDigest), timestamp);
    }
}
