package io.kestrel.consensus;

import io.kestrel.consensus.Pulse.Echo;
import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.Campaign;
import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's duties in one term: it sends heartbeats, confirms the processes that it meets, and knows when to give up. */
final class Leadership {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final int HEARTBEATS_PER_TIMEOUT = 12;

    /** A follower this near the commits is as good as level. */
    private static final int LEVEL_ENTRIES = 16;

    /** A voter that starts is confirmed only after it has answered a heartbeat, however patient elections are. */
    private static final long LONGEST_HEARTBEAT_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Heard(Echo response, long atNanos, long entriesBehind) {}

    private final VoterContext context;
    private final Raft raft;
    private final Campaign<?> campaign;
    private final ReadRounds reads;
    private final Promptness slowLeaderDetector;
    private final long timeoutNanos;
    private final Map<String, Heard> heard = new ConcurrentHashMap<>();
    private final Set<Long> bootsWithBarrier = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean handingOver = new AtomicBoolean();
    private volatile @Nullable String guest;
    private volatile boolean resigned;
    private long nextHeartbeatNanos;
    private long lastQuorumNanos;

    Leadership(VoterContext context, Raft raft, Campaign<?> campaign) {
        this.context = context;
        this.raft = raft;
        this.campaign = campaign;
        timeoutNanos = context.options().electionTimeout().toNanos();
        lastQuorumNanos = context.clock().nanos();
        slowLeaderDetector = new Promptness(context);
        reads = new ReadRounds(() -> proveLeadership(raft::voters));
    }

    long term() {
        return campaign.term();
    }

    boolean isCurrent() {
        return !resigned && campaign.equals(raft.leadership());
    }

    CompletableFuture<Long> confirm() {
        return reads.join().thenCompose(raft::whenApplied);
    }

    /** For the ticker's thread. */
    void tick() {
        long now = context.clock().nanos();
        if (now >= nextHeartbeatNanos) {
            nextHeartbeatNanos = now + Math.min(timeoutNanos / HEARTBEATS_PER_TIMEOUT, LONGEST_HEARTBEAT_GAP_NANOS);
            heartbeatAll();
        }
        confirmProcesses();
        if (isInTouchWith(raft.voters())) lastQuorumNanos = now;
        // Perhaps only the roster is out of date, and then the next election mends it.
        else if (now - lastQuorumNanos > timeoutNanos) resign("too few confirmed voters answer");
        if (context.self().health() != Health.FIT) leaveToAFitterVoter();
        else if (slowLeaderDetector.isSlow(raft.voters())) leaveToANearerVoter();
    }

    /** Tells followers of a commit at once, unless a later entry is on its way and will. */
    void onApplied(long index) {
        if (raft.lastIndex() == index) heartbeatAll();
    }

    /** A node that is catching up in order to become a voter. */
    void setGuest(@Nullable String id) {
        if (id != null) heard.remove(id);
        guest = id;
    }

    /** The peer's answer to a heartbeat within the last election timeout. */
    @Nullable
    Echo recentResponse(String peer) {
        Heard last = heard.get(peer);
        return last != null && context.clock().nanos() - last.atNanos <= timeoutNanos ? last.response : null;
    }

    private boolean isInTouchWith(Voters voters) {
        return context.quorum()
                .reached(
                        voters,
                        voter -> voter.equals(context.id())
                                ? context.self().standing()
                                : worth(voter, recentResponse(voter)));
    }

    boolean couldLead(String peer) {
        Echo response = recentResponse(peer);
        return response != null
                && response.incarnation().standing() == Standing.CONFIRMED
                && response.health() == Health.FIT;
    }

    /** Of those that could lead, one that answers promptly and keeps up, and has run longest: its code and caches are warm. */
    @Nullable
    String bestSuccessor() {
        return bestSuccessor(_ -> true);
    }

    private @Nullable String bestSuccessor(Predicate<Echo> suits) {
        long lately = context.clock().nanos() - timeoutNanos / 4;
        List<String> voters = raft.voters().current();
        return heard.entrySet().stream()
                .filter(peer -> voters.contains(peer.getKey()) && couldLead(peer.getKey()))
                .filter(peer -> suits.test(peer.getValue().response))
                .max(Comparator.comparing((Map.Entry<String, Heard> peer) -> peer.getValue().atNanos >= lately)
                        .thenComparingLong(peer -> -Math.max(LEVEL_ENTRIES, peer.getValue().entriesBehind))
                        .thenComparingLong(peer -> peer.getValue().response.awakeNanos()))
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    /**
     * Blocks until this node has applied an entry of another leader, and says whether it has. By then it knows the fate of
     * each of its own proposals, so a node that is stopping can still answer for them.
     */
    boolean handOverTo(String successor) {
        // Nothing commits during a handover, so it must not begin towards a node that has just died.
        if (heartbeat(successor, 0).handle((response, _) -> response == null).join()) return false;
        raft.handOverTo(successor);
        context.self().setHeir(successor);
        context.await(context.options().electionTimeout().multipliedBy(4), () -> isSucceeded() || raft.isInOffice());
        context.self().setHeir(null);
        return isSucceeded();
    }

    private boolean isSucceeded() {
        String leader = context.watch().leader();
        return leader != null && !leader.equals(context.id()) && raft.appliedTerm() > term();
    }

    private void leaveToAFitterVoter() {
        // With nobody fitter, this node stays: it can still answer reads.
        String successor = bestSuccessor();
        // Null if the write that seemed stalled has returned meanwhile, as when a frozen process wakes.
        String trouble = context.self().diskTrouble();
        if (successor == null || trouble == null || !handingOver.compareAndSet(false, true)) return;
        LOG.warn("{} hands leadership to {}: {}", context.id(), successor, trouble);
        CompletableFuture.supplyAsync(() -> handOverTo(successor), context.pool())
                .completeOnTimeout(false, 2 * timeoutNanos, TimeUnit.NANOSECONDS)
                .whenComplete((handedOver, _) -> {
                    if (!Boolean.TRUE.equals(handedOver) && context.self().health() != Health.FIT)
                        resign("its disk is not fit");
                    handingOver.set(false);
                });
    }

    private void leaveToANearerVoter() {
        String successor = bestSuccessor(Echo::wellPlaced);
        if (successor == null || !handingOver.compareAndSet(false, true)) return;
        LOG.warn(
                "{} hands leadership to {}: the other voters answer it slowly. Check its network.",
                context.id(),
                successor);
        CompletableFuture.supplyAsync(() -> handOverTo(successor), context.pool())
                .completeOnTimeout(false, 4 * timeoutNanos, TimeUnit.NANOSECONDS)
                .whenComplete((handedOver, _) -> {
                    if (!Boolean.TRUE.equals(handedOver)) resign("its links are slow");
                    handingOver.set(false);
                });
    }

    /** The heartbeats stop here and now, so the others elect a leader even if Raft's lock never comes free. */
    private void resign(String reason) {
        if (!isCurrent()) return;
        resigned = true;
        LOG.warn("{} gives up leading term {}: {}", context.id(), term(), reason);
        context.pool().execute(() -> raft.resign(term(), reason));
    }

    /** Rule 5, from the leader's side. A boot id is heard only after that boot, so the barrier is written after it. */
    private void confirmProcesses() {
        Set<Long> boots = Stream.concat(
                        Stream.of(context.self().incarnation()),
                        heard.values().stream().map(last -> last.response.incarnation()))
                .filter(process -> process.standing() != Standing.CONFIRMED)
                .map(Incarnation::boot)
                .filter(boot -> !bootsWithBarrier.contains(boot))
                .collect(Collectors.toSet());
        if (boots.isEmpty()) return;
        bootsWithBarrier.addAll(boots);
        raft.propose(term(), new Barrier(boots, Map.of())).whenComplete((_, failure) -> {
            if (failure != null) bootsWithBarrier.removeAll(boots);
        });
    }

    /**
     * One round of a fresh read. Any later leader was elected by voters that would now answer with a higher term, and every
     * quorum holds one of them that has not forgotten.
     */
    CompletableFuture<Long> proveLeadership(Supplier<Voters> among) {
        boolean started = raft.hasStarted(term());
        long commitIndex = raft.commitIndex();
        Voters voters = among.get();
        Map<String, Standing> agreeing =
                new ConcurrentHashMap<>(Map.of(context.id(), context.self().standing()));
        if (!started || !isCurrent())
            return CompletableFuture.failedFuture(Raft.unavailable("this node does not lead"));
        CompletableFuture<Long> proved = new CompletableFuture<>();
        AtomicInteger unanswered = new AtomicInteger(voters.all().size());
        Runnable count = () -> {
            boolean last = unanswered.decrementAndGet() == 0;
            if (context.quorum().reached(voters, agreeing::get)) proved.complete(commitIndex);
            else if (last) proved.completeExceptionally(Raft.unavailable("the leader cannot reach a majority"));
        };
        for (String voter : voters.all()) {
            if (voter.equals(context.id())) continue;
            heartbeat(voter, commitIndex).whenComplete((response, _) -> {
                Standing standing = worth(voter, response);
                if (standing != null) agreeing.put(voter, standing);
                count.run();
            });
        }
        if (voters.contains(context.id())) count.run();
        return proved;
    }

    private @Nullable Standing worth(String peer, @Nullable Echo response) {
        return response == null || response.term() > term() ? null : campaign.worth(peer, response.incarnation());
    }

    private void heartbeatAll() {
        long commitIndex = raft.hasStarted(term()) ? raft.commitIndex() : 0;
        if (!isCurrent()) return;
        Voters voters = raft.voters();
        for (String voter : voters.all()) {
            if (!voter.equals(context.id())) heartbeat(voter, commitIndex);
        }
        String newcomer = guest;
        if (newcomer != null && !voters.contains(newcomer)) heartbeat(newcomer, commitIndex);
    }

    private CompletableFuture<Echo> heartbeat(String peer, long commitIndex) {
        String address = context.addresses().of(peer);
        if (address == null) return CompletableFuture.failedFuture(Raft.unavailable("no address is known for " + peer));
        byte[] request = new Pulse(context.id(), peer, term(), commitIndex).toBytes();
        long sentNanos = context.clock().nanos();
        long committed = raft.commitIndex();
        return context.network()
                .call(address, Lane.CONTROL, ConsensusServices.HEARTBEAT, request, Duration.ofNanos(2 * timeoutNanos))
                .thenApply(bytes -> {
                    Echo response = Echo.parse(bytes);
                    heard.put(peer, new Heard(response, context.clock().nanos(), committed - response.durableIndex()));
                    slowLeaderDetector.onHeartbeatResponse(peer, sentNanos);
                    return response;
                });
    }
}
