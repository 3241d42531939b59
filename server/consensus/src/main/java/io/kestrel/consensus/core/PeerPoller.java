package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Rejoin;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Asks peers for their status, and keeps the latest from each. It runs from the start, before there is a log. */
public final class PeerPoller {
    private record Answered(PeerStatus status, long round, long askedNanos) {}

    private final CoreTransport transport;
    private final Rejoin<?> rejoin;
    private final LongSupplier clock;
    private final Map<String, Answered> answers = new TreeMap<>();
    private final Set<String> unanswered = new HashSet<>();
    private long round;
    private long askedNanos;

    public PeerPoller(CoreTransport transport, Rejoin<?> rejoin, LongSupplier clock) {
        this.transport = transport;
        this.rejoin = rejoin;
        this.clock = clock;
    }

    /** @param onAnswer runs after each answer has been noted */
    public void pollEvery(long intervalNanos, Runnable onAnswer) {
        long now = clock.getAsLong();
        if (round > 0 && now - askedNanos < intervalNanos) return;
        askedNanos = now;
        long thisRound = ++round;
        for (String peer : transport.peers()) {
            if (!unanswered.add(peer)) continue;
            transport.askStatus(peer, status -> {
                unanswered.remove(peer);
                if (status == null || !status.id().equals(peer)) {
                    answers.remove(peer);
                    return;
                }
                rejoin.onPeerHeard(peer, status.incarnation());
                rejoin.onToldOfOwnStart(status.profile().seals().lastStartOf(rejoin.id()));
                answers.put(peer, new Answered(status, thisRound, now));
                onAnswer.run();
            });
        }
    }

    /** By node id, without those that have since failed to answer. */
    public Map<String, PeerStatus> latest() {
        return askedAfter(0, 0);
    }

    /** Counts the times that peers have been asked. */
    long round() {
        return round;
    }

    Map<String, PeerStatus> askedAfter(long lastOldRound, long oldestNanos) {
        Map<String, PeerStatus> statuses = new TreeMap<>();
        answers.forEach((peer, answer) -> {
            if (answer.round > lastOldRound && answer.askedNanos >= oldestNanos) statuses.put(peer, answer.status);
        });
        return statuses;
    }

    @Nullable
    PeerStatus askedSince(String peer, long oldestNanos) {
        return answers.get(peer) instanceof Answered last && last.askedNanos >= oldestNanos ? last.status : null;
    }
}
