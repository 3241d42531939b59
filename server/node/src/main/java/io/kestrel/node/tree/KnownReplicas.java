package io.kestrel.node.tree;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.model.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The read replicas that this node has seen ready lately. Unlike their {@link FleetPeak count}, it misses a dead one even after another has
 * joined. Of a fleet larger than a sample it meets a few at a time, and knows only how many are missing. Thread-safe.
 */
final class KnownReplicas {
    /** @param isAbsent whether a sample of the whole fleet has lacked it since */
    private record Seen(Member member, long atNanos, boolean isAbsent) {}

    /** By id. The one that has been unseen longest comes first. */
    private final SequencedMap<String, Seen> seen = new LinkedHashMap<>();

    private final int most;
    private long changes;

    KnownReplicas(int most) {
        this.most = most;
    }

    synchronized void note(SubtreeSummary fleet, long nowNanos) {
        for (Member present : fleet.sample()) add(new Seen(present, nowNanos, false));
        if (seen.values().removeIf(each -> nowNanos - each.atNanos > FleetPeak.REMEMBERED_NANOS)) changes++;
        if (fleet.replicas() > SubtreeSummary.SAMPLE_SIZE) return;
        seen.replaceAll((_, each) -> {
            if (each.isAbsent || fleet.sample().contains(each.member)) return each;
            changes++;
            return new Seen(each.member, each.atNanos, true);
        });
    }

    private void add(Seen now) {
        Seen before = seen.remove(now.member.id());
        if (before == null || before.isAbsent || !before.member.equals(now.member)) {
            changes++;
            // It has taken that one's place.
            seen.values().removeIf(each -> each.member.peerAddress().equals(now.member.peerAddress()));
        }
        seen.put(now.member.id(), now);
        if (seen.size() > most) seen.pollFirstEntry();
    }

    synchronized int size() {
        return seen.size();
    }

    /** A few of those that have gone, or are no longer ready. The latest come first. */
    synchronized List<Member> absent() {
        return seen.sequencedValues().reversed().stream()
                .filter(Seen::isAbsent)
                .map(Seen::member)
                .limit(SubtreeSummary.SAMPLE_SIZE)
                .toList();
    }

    /** Rises whenever there is something new to {@linkplain #encode save}. */
    synchronized long changes() {
        return changes;
    }

    synchronized byte[] encode(long nowNanos, long nowMillis) {
        var out = new Encoder();
        for (Seen each : seen.values())
            out.member(each.member)
                    .number(each.isAbsent ? nowMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - each.atNanos) : 0);
        return out.toBytes();
    }

    /** One that was present is missed from now on. */
    synchronized void restore(byte[] encoded, long nowNanos, long nowMillis) {
        for (var in = new Decoder(encoded); in.hasMore(); ) {
            Member member = in.member();
            long seenMillis = in.number();
            long ageNanos = seenMillis == 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMillis - seenMillis));
            add(new Seen(member, nowNanos - ageNanos, seenMillis != 0));
        }
    }
}
