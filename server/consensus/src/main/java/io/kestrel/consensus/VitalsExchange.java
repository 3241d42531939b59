package io.kestrel.consensus;

import io.kestrel.consensus.peer.PeerNetwork.Lane;
import io.kestrel.consensus.raft.ConsensusServices;
import io.kestrel.consensus.raft.Raft;
import io.kestrel.consensus.slow.Diagnosis;
import io.kestrel.consensus.slow.SlowVoters;
import io.kestrel.consensus.slow.Vitals;
import io.kestrel.consensus.slow.VitalsMeter;
import io.kestrel.consensus.slow.VoterComparison;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the package {@code slow} in a node, on the ticker's thread. Each voter calls each other one for its vitals, and those calls are
 * also the probes of the link. A voter of the previous release refuses them, and so is neither judged nor compared with.
 */
final class VitalsExchange {
    private static final Logger LOG = LoggerFactory.getLogger(VitalsExchange.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final byte[] NOTHING = {};

    /** @param vitals null if the call failed, or that voter has just started */
    private record Answer(
            String peer,
            long atNanos,
            boolean came,
            @Nullable Vitals vitals) {}

    private final VoterContext context;
    private final Function<String, String> zoneOf;
    private final SlowVoters slowVoters;
    private final OwnLoad load = new OwnLoad();
    private final VitalsMeter meter = new VitalsMeter(System.nanoTime());
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private final Map<String, Vitals> latest = new TreeMap<>();
    private Collection<String> voters = List.of();
    private volatile byte[] own = NOTHING;
    private volatile SlowReport report = SlowReport.NONE;

    VitalsExchange(VoterContext context, Function<String, String> zoneOf, Predicate<String> isInLeaderZone) {
        this.context = context;
        this.zoneOf = zoneOf;
        slowVoters =
                new SlowVoters(context.id(), context.options().electionTimeout().toNanos(), isInLeaderZone);
    }

    void serve() {
        context.network().serveWithinHistory(ConsensusServices.VITALS, _ -> CompletableFuture.completedFuture(own));
    }

    /** For any thread. */
    SlowReport report() {
        return report;
    }

    /** @param lateNanos by how much the ticker has overslept */
    void tick(Raft raft, @Nullable String leader, long lateNanos) {
        while (answers.poll() instanceof Answer answer) {
            meter.onProbeEnded(answer.peer, answer.atNanos, answer.came);
            latest.compute(answer.peer, (_, _) -> answer.vitals);
        }
        long nowNanos = System.nanoTime();
        if (meter.tick(nowNanos, lateNanos, load.takeCollectorNanos(), raft.lastIndex(), raft.syncedIndex()))
            review(raft, leader, nowNanos);
        for (String voter : voters) {
            if (!voter.equals(context.id())
                    && context.addressOf(voter) instanceof String address
                    && meter.beginsProbe(voter, System.nanoTime())) probe(voter, address);
        }
    }

    private void probe(String voter, String address) {
        context.network()
                .call(address, Lane.CONTROL, ConsensusServices.VITALS, NOTHING, TIMEOUT)
                .thenApply(bytes -> bytes.length == 0 ? null : Vitals.parse(bytes))
                .whenComplete((vitals, failure) ->
                        answers.add(new Answer(voter, System.nanoTime(), failure == null, vitals)));
    }

    private void review(Raft raft, @Nullable String leader, long nowNanos) {
        List<String> current = raft.voters().current();
        voters = current.contains(context.id()) ? current : List.of();
        Vitals vitals = meter.vitals(load.isBusy(System.nanoTime()), slowVoters.gaveWayFor(nowNanos));
        own = vitals == null ? NOTHING : vitals.toBytes();
        // After a pause, what the others said before it is old.
        if (vitals == null) latest.clear();
        else latest.put(context.id(), vitals);
        latest.keySet().retainAll(voters);
        meter.keepOnly(voters);

        var comparison = new VoterComparison(voters.size(), new TreeMap<>(latest), this::areApart);
        Diagnosis diagnosis = slowVoters.review(comparison, leader, raft.term(), nowNanos);
        logChanges(report.diagnosis(), diagnosis);
        report = new SlowReport(comparison, diagnosis, diagnosis.turnsBalancersAway(context.id(), meter, comparison));
    }

    private boolean areApart(String one, String other) {
        String here = zoneOf.apply(one);
        String there = zoneOf.apply(other);
        return !here.isEmpty() && !there.isEmpty() && !here.equals(there);
    }

    /** A log on a stalled disk must not hold up the ticker. */
    private void logChanges(Diagnosis before, Diagnosis now) {
        now.slow().forEach((voter, slowness) -> {
            if (!before.slow().containsKey(voter))
                context.pool().execute(() -> LOG.warn("{} makes clients wait: {}.", voter, slowness.describe()));
        });
        for (String voter : before.slow().keySet()) {
            if (!now.slow().containsKey(voter))
                context.pool().execute(() -> LOG.info("{} no longer counts as slow", voter));
        }
    }
}
