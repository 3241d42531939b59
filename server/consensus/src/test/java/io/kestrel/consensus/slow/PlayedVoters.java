package io.kestrel.consensus.slow;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Voters with the real meters and judgement, on played machines. Times are milliseconds. The first one leads. */
final class PlayedVoters {
    private static final long MILLI = 1_000_000;
    private static final long TIMEOUT_MILLIS = 600;

    /** The disk takes so many entries in one sync. */
    private static final int ENTRIES_A_SYNC = 256;

    private record Arrival(long at, String peer, @Nullable Vitals vitals) {}

    final class Machine {
        final String id;
        String zone = "";
        boolean busy;
        boolean dead;

        /** When a thread that is due at the given time gets to run. */
        LongUnaryOperator runsAt = due -> due;

        /** How much of a stop of the given length its garbage collector claims. */
        LongUnaryOperator collected = _ -> 0;

        LongSupplier sync = () -> 1;

        /** Added to each round trip from and to it. */
        LongSupplier delay = () -> 0;

        Diagnosis diagnosis = Diagnosis.NONE;
        boolean turnsBalancersAway;

        private final VitalsMeter meter = new VitalsMeter(0);
        private final SlowVoters judge;
        private final Map<String, Vitals> latest = new TreeMap<>();
        private final Deque<Arrival> arrivals = new ArrayDeque<>();
        private @Nullable Vitals own;
        private long due;
        private long wakes;
        private long synced;
        private long syncing;
        private long syncEnds;

        Machine(String id) {
            this.id = id;
            judge = new SlowVoters(id, TIMEOUT_MILLIS * MILLI, voter -> voter.equals(preferred));
            due = wakes = random.nextInt(10);
        }

        void cure() {
            runsAt = at -> at;
            sync = () -> 1;
            delay = () -> 0;
        }

        /** As a CPU quota does it. */
        void stopFor(long millis, long ofEvery) {
            long phase = random.nextLong(ofEvery);
            runsAt = at -> at + Math.max(0, millis - (at + phase) % ofEvery);
        }

        boolean leads() {
            return equals(leader);
        }

        private void step() {
            if (now >= syncEnds) {
                synced = syncing;
                syncing = Math.min(lastIndex, synced + ENTRIES_A_SYNC);
                if (syncing > synced) syncEnds = runsAt.applyAsLong(now + sync.getAsLong());
            }
            if (now < wakes || dead) return;
            arrivals.removeIf(arrival -> {
                if (arrival.at > now) return false;
                meter.onProbeEnded(arrival.peer, arrival.at * MILLI, !machine(arrival.peer).dead);
                latest.compute(arrival.peer, (_, _) -> arrival.vitals);
                return true;
            });
            long late = now - due;
            if (meter.tick(now * MILLI, late * MILLI, collected.applyAsLong(late) * MILLI, lastIndex, synced)) review();
            for (Machine other : all) {
                if (other.equals(this) || !meter.beginsProbe(other.id, now * MILLI)) continue;
                long answered = other.runsAt.applyAsLong(now + delay.getAsLong() + other.delay.getAsLong());
                arrivals.add(new Arrival(runsAt.applyAsLong(answered), other.id, other.dead ? null : other.own));
            }
            due = now + 10;
            wakes = runsAt.applyAsLong(due);
        }

        private void review() {
            own = meter.vitals(busy, judge.gaveWayFor(now * MILLI)) instanceof Vitals vitals
                    ? Vitals.parse(vitals.toBytes())
                    : null;
            latest.compute(id, (_, _) -> own);
            var comparison = new VoterComparison(
                    all.size(), latest, (a, b) -> !machine(a).zone.equals(machine(b).zone));
            diagnosis = judge.review(comparison, leader.id, term, now * MILLI);
            turnsBalancersAway = diagnosis.turnsBalancersAway(id, meter, comparison);
            named |= !diagnosis.slow().isEmpty();
            if (leads() && diagnosis.giveWay() instanceof Diagnosis.GiveWay giveWay) {
                if (handOversWork)
                    leader = machine(giveWay.why().quicker().iterator().next());
                term++;
                handOvers.add(now);
            }
        }
    }

    final SplittableRandom random;
    final List<Machine> all;
    final List<Long> handOvers = new ArrayList<>();
    Machine leader;
    String preferred = "";
    boolean handOversWork = true;
    long millisAnEntry = 1;
    long now;

    /** Whether any voter has ever named any. */
    boolean named;

    private long term = 1;
    private long lastIndex;

    PlayedVoters(int count, long seed) {
        random = new SplittableRandom(seed);
        all = IntStream.rangeClosed(1, count)
                .mapToObj(n -> new Machine("n" + n))
                .toList();
        leader = all.getFirst();
    }

    Machine machine(String id) {
        return all.get(Integer.parseInt(id.substring(1)) - 1);
    }

    void run(long millis) {
        until(millis, () -> false);
    }

    /** How long it took, or the limit. */
    long until(long limitMillis, BooleanSupplier done) {
        long began = now;
        for (; now < began + limitMillis && !done.getAsBoolean(); now++) {
            if (now % millisAnEntry == 0) lastIndex++;
            all.forEach(Machine::step);
        }
        return now - began;
    }

    boolean allName(Machine slow, SlowPart part) {
        return all.stream()
                .allMatch(each -> each.diagnosis.slow().size() == 1
                        && each.diagnosis.slow().containsKey(slow.id)
                        && Objects.requireNonNull(each.diagnosis.slow().get(slow.id))
                                        .part()
                                == part);
    }

    boolean noneIsNamed() {
        return all.stream().allMatch(each -> each.diagnosis.slow().isEmpty());
    }

    /** Mostly short, and now and then fifty times the median. */
    long heavyTailed(double median) {
        return (long) (median * Math.min(50, Math.exp(1.5 * random.nextGaussian())));
    }
}
