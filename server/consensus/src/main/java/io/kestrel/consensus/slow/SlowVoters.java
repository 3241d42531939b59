package io.kestrel.consensus.slow;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows the comparisons over time, and says which voters are slow and whether the leader should give way. */
public final class SlowVoters {
    /** A comparison covers three seconds, which are five of the default election timeouts. */
    private static final long COMPARED_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int LEAST_TIMEOUTS = 5;

    /** Long enough for every other voter to ask. */
    private static final long TELL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final String self;
    private final long extraPatienceNanos;
    private final Predicate<String> isInLeaderZone;
    private final Map<String, SlowSpell> spells = new TreeMap<>();
    private final Map<String, Long> foundSinceNanos = new TreeMap<>();
    private final Map<SlowPart, LeadPatience> patience = new EnumMap<>(SlowPart.class);
    private SlowSpell inOffice = new SlowSpell();
    private long term;
    private @Nullable SlowPart gaveWayFor;
    private long gaveWayNanos;

    /** @param isInLeaderZone the operator wants the leader there, however far that is from the others */
    public SlowVoters(String self, long electionTimeoutNanos, Predicate<String> isInLeaderZone) {
        this.self = self;
        extraPatienceNanos = Math.max(0, LEAST_TIMEOUTS * electionTimeoutNanos - COMPARED_NANOS);
        this.isInLeaderZone = isInLeaderZone;
    }

    /** For this voter's vitals. */
    public @Nullable SlowPart gaveWayFor(long nowNanos) {
        return nowNanos - gaveWayNanos < TELL_NANOS ? gaveWayFor : null;
    }

    /** Call it a few times a second. */
    public Diagnosis review(VoterComparison comparison, @Nullable String leader, long leadersTerm, long nowNanos) {
        Map<String, Slowness> slow = new TreeMap<>();
        Map<String, Slowness> asLeaders = new TreeMap<>();
        comparison.vitals().forEach((voter, vitals) -> {
            spells.computeIfAbsent(voter, _ -> new SlowSpell());
            if (vitals.gaveWayFor() instanceof SlowPart part) patienceFor(part).onGaveWay(voter, nowNanos);
        });
        spells.forEach((voter, spell) -> {
            Slowness fault = comparison.slownessOf(voter);
            Slowness found = confirmed(
                    voter,
                    fault != null || isInLeaderZone.test(voter)
                            ? fault
                            : comparison.withDistance().slownessOf(voter),
                    nowNanos);
            if (found != null) asLeaders.put(voter, found);
            if (spell.review(fault == null ? null : found, nowNanos) instanceof Slowness inForce)
                slow.put(voter, inForce);
        });
        Set<String> poorLeaders = new TreeSet<>(slow.keySet());
        poorLeaders.addAll(asLeaders.keySet());
        if (leader == null) return new Diagnosis(slow, poorLeaders, null);

        for (LeadPatience each : patience.values()) {
            if (each.watched(nowNanos) instanceof String former
                    && !former.equals(leader)
                    && comparison.vitals().containsKey(former)
                    && !asLeaders.containsKey(former)) each.onWatchedRecovered();
        }
        return new Diagnosis(slow, poorLeaders, giveWay(leader, leadersTerm, asLeaders.get(leader), nowNanos));
    }

    private @Nullable Slowness confirmed(String voter, @Nullable Slowness found, long nowNanos) {
        if (found == null) {
            foundSinceNanos.remove(voter);
            return null;
        }
        return nowNanos - foundSinceNanos.computeIfAbsent(voter, _ -> nowNanos) >= found.toConfirmNanos()
                ? found
                : null;
    }

    private Diagnosis.@Nullable GiveWay giveWay(
            String leader, long leadersTerm, @Nullable Slowness found, long nowNanos) {
        if (leadersTerm != term) inOffice = new SlowSpell();
        term = leadersTerm;
        inOffice.review(found, nowNanos);
        if (found == null) return null;
        long slowNanos = nowNanos - inOffice.beganNanos() - extraPatienceNanos;
        if (!patienceFor(found.part()).isOver(leader, term, slowNanos, nowNanos)) return null;
        if (leader.equals(self)) {
            gaveWayFor = found.part();
            gaveWayNanos = nowNanos;
        }
        return new Diagnosis.GiveWay(leader, term, found);
    }

    private LeadPatience patienceFor(SlowPart part) {
        return patience.computeIfAbsent(part, _ -> new LeadPatience());
    }
}
