package io.kestrel.consensus.core;

import io.kestrel.consensus.core.HeartbeatResponse.Calls;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one term's heartbeats, and keeps what the leader learns from the responses. */
final class Followers {
    /** A follower this near the commits is as good as level. */
    private static final int LEVEL_ENTRIES = 16;

    private record Heard(HeartbeatResponse response, long atNanos, long entriesBehind) {}

    private final Environment env;
    private final Campaign<?> campaign;
    private final Map<String, Heard> heard = new TreeMap<>();
    private final Set<String> learners = new TreeSet<>();

    Followers(Environment env, Campaign<?> campaign) {
        this.env = env;
        this.campaign = campaign;
    }

    /** A node that is catching up in order to become a voter gets heartbeats too. */
    void addLearner(String id) {
        learners.add(id);
    }

    boolean isLearner(String id) {
        return learners.contains(id);
    }

    void removeLearner(String id) {
        learners.remove(id);
    }

    void sendToAll(long commitIndex, boolean resigning) {
        Voters voters = env.raft().voters();
        for (String voter : voters.all()) {
            if (!voter.equals(env.id())) send(voter, commitIndex, resigning, _ -> {});
        }
        for (String learner : learners) {
            if (!voters.contains(learner)) send(learner, commitIndex, resigning, _ -> {});
        }
    }

    /** Learners serve nobody, and wait for the next heartbeat. */
    void announce(long commitIndex) {
        for (String voter : env.raft().voters().all()) {
            if (!voter.equals(env.id()))
                env.transport().announce(new Heartbeat(env.id(), voter, campaign.term(), commitIndex, false));
        }
    }

    void send(String peer, long commitIndex, Consumer<@Nullable HeartbeatResponse> onResponse) {
        send(peer, commitIndex, false, onResponse);
    }

    private void send(
            String peer, long commitIndex, boolean resigning, Consumer<@Nullable HeartbeatResponse> onResponse) {
        long committed = env.raft().commitIndex();
        env.transport().send(new Heartbeat(env.id(), peer, campaign.term(), commitIndex, resigning), response -> {
            if (response != null) heard.put(peer, new Heard(response, env.now(), committed - response.durableIndex()));
            onResponse.accept(response);
        });
    }

    void forget(String peer) {
        heard.remove(peer);
    }

    /** The peer's response within the last election timeout. */
    @Nullable
    HeartbeatResponse recent(String peer) {
        Heard last = heard.get(peer);
        return last != null && env.now() - last.atNanos <= env.electionTimeoutNanos() ? last.response : null;
    }

    /** The process last heard from at each node, and this one. */
    Map<String, Incarnation> incarnations() {
        Map<String, Incarnation> processes =
                new TreeMap<>(Map.of(env.id(), env.rejoin().incarnation()));
        heard.forEach((peer, last) -> processes.put(peer, last.response.incarnation()));
        return processes;
    }

    /** What a response is worth as proof that this node still leads, or null for nothing. */
    @Nullable
    Standing worth(String peer, @Nullable HeartbeatResponse response) {
        return response == null || response.term() > campaign.term()
                ? null
                : campaign.worth(peer, response.incarnation());
    }

    boolean areInTouch() {
        return env.quorum()
                .reached(
                        env.raft().voters(),
                        voter -> voter.equals(env.id()) ? env.rejoin().standing() : worth(voter, recent(voter)));
    }

    /** Whether this node and the followers that can call it are a majority. */
    boolean canBeCalledByAMajority() {
        return env.isMajority(
                env.raft().voters(),
                voter -> voter.equals(env.id())
                        || (recent(voter) instanceof HeartbeatResponse response
                                && response.calls() == Calls.REACH_LEADER));
    }

    /** Whether some follower has stalled as leader a while ago, and the fit ones are no majority without such. */
    boolean majorityNeedsASuspect() {
        return majorityNeedsOne(response -> response.health() == Health.SUSPECT);
    }

    /** The same, counting only those that stalled in a huge append. */
    boolean majorityNeedsOneThatStalledInHugeAppend() {
        return majorityNeedsOne(HeartbeatResponse::stalledInHugeAppend);
    }

    /** Whether some fit voter has not stalled in one. */
    boolean anyIsUntriedWithAHugeAppend() {
        return bestSuccessor(response -> !response.stalledInHugeAppend()) != null;
    }

    private boolean majorityNeedsOne(Predicate<HeartbeatResponse> such) {
        Voters voters = env.raft().voters();
        return voters.all().stream().anyMatch(voter -> isFit(voter, such))
                && !env.isMajority(voters, voter -> isFit(voter, such.negate()));
    }

    /** Whether some voter's process began after this time. */
    boolean hasAnyStartedSince(long nanos) {
        Voters voters = env.raft().voters();
        return heard.entrySet().stream()
                .filter(peer -> voters.contains(peer.getKey()))
                .map(Map.Entry::getValue)
                .anyMatch(last -> last.atNanos - last.response.uptimeNanos() > nanos);
    }

    /** Whether the peer is confirmed and fit, and its last response passes {@code test}. */
    boolean isFit(String peer, Predicate<HeartbeatResponse> test) {
        return recent(peer) instanceof HeartbeatResponse response
                && response.incarnation().standing() == Standing.CONFIRMED
                && response.health().canLead()
                && test.test(response);
    }

    /** Whether its disk had nearly all commits when it last answered. */
    boolean isLevel(String peer) {
        return heard.get(peer) instanceof Heard last && last.entriesBehind <= LEVEL_ENTRIES;
    }

    /**
     * Of the fit voters, one that answers promptly and keeps up, is in the leader's preferred zone, and has run longest: its
     * code and caches are warm.
     */
    @Nullable
    String bestSuccessor(Predicate<HeartbeatResponse> test) {
        return bestSuccessorAmong(env.raft().voters().current(), test);
    }

    @Nullable
    String bestSuccessorAmong(Collection<String> candidates, Predicate<HeartbeatResponse> test) {
        long lately = env.now() - env.electionTimeoutNanos() / 4;
        List<String> voters = env.raft().voters().current();
        return heard.entrySet().stream()
                .filter(peer -> voters.contains(peer.getKey())
                        && candidates.contains(peer.getKey())
                        && isFit(peer.getKey(), test))
                .max(Comparator.comparing((Map.Entry<String, Heard> peer) -> peer.getValue().atNanos >= lately)
                        .thenComparing(peer -> peer.getValue().response.health() == Health.FIT)
                        .thenComparing(peer -> peer.getValue().response.quick())
                        .thenComparingLong(peer -> -Math.max(LEVEL_ENTRIES, peer.getValue().entriesBehind))
                        .thenComparing(peer -> env.node().isInLeaderZone(peer.getKey()))
                        .thenComparingLong(peer -> peer.getValue().response.uptimeNanos()))
                .map(Map.Entry::getKey)
                .orElse(null);
    }
}
