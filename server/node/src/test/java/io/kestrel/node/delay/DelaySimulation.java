package io.kestrel.node.delay;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.node.delay.previous.OutageWatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Three voters' {@link DelayClock}s over one log, in simulated time. Each delay that ends is held to two things: it is not early, and it is
 * no later than the guide allows for the faults that it has lived through.
 */
final class DelaySimulation {
    /** How often a process looks at the log, and how long a batch takes to commit. */
    static final long TICK_MILLIS = 50;

    /** From a leader's reading until every process that runs has seen it. */
    private static final long REACH_MILLIS = 3 * TICK_MILLIS;

    private static final long DAY_MILLIS = 86_400_000;

    /** @param excusedBefore what the faults had excused when it began */
    private record Delay(long sentMillis, long millis, long excusedBefore, long timestampMillis, StoredDelay stored) {}

    private record Entry(
            ChainHead head, ElapsedTime reading, UnmeasuredTime forExports, List<Delay> begun, List<Delay> ended) {}

    private final class Voter {
        final long bootNanos = random.nextLong();
        final ElapsedWatch watch = new ElapsedWatch(() -> bootNanos + nowNanos);
        long wallErrorMillis;

        long logMillis() {
            return Math.max(100 * DAY_MILLIS + nowMillis() + wallErrorMillis, head().timestampMillis());
        }
    }

    private final class Leader {
        final DelayClock clock;
        final Voter voter;
        ChainHead tip = head();
        UnmeasuredTime forExports = last == null ? UnmeasuredTime.NONE : last.forExports;

        @Nullable
        Entry inFlight;

        Leader(Voter voter) {
            this.voter = voter;
            clock = clockOf(voter, tip);
            clock.load(last == null ? null : last.reading, UnmeasuredTime.NONE, forExports);
            clock.measureIfPossible(tip, false);
        }

        void round(long newDelayMillis) {
            clock.logIfDue(!pending.isEmpty());
            boolean isAnyDue = pending.stream().anyMatch(delay -> delay.stored.dueMillis() <= clock.reachedByNow());
            if (newDelayMillis == 0 && !isAnyDue && !clock.wantsToLog()) return;

            long timestampMillis = Math.max(voter.logMillis(), tip.timestampMillis() + 1);
            long dueMillis = clock.readForRound(timestampMillis) + newDelayMillis;
            var stored = new StoredDelay(timestampMillis, newDelayMillis, dueMillis);
            List<Delay> begun = newDelayMillis == 0
                    ? List.of()
                    : List.of(new Delay(nowMillis(), newDelayMillis, excusedMillis, timestampMillis, stored));
            List<Delay> ended = pending.stream()
                    .filter(delay -> delay.stored.dueMillis() <= clock.reachedAt(tip))
                    .toList();
            List<long[]> readings = new ArrayList<>();
            long position = tip.position() + begun.size() + ended.size();
            clock.endRound(position, timestampMillis, pending.size() + begun.size() > ended.size(), record -> {
                if (DelayRow.ELAPSED.in(record) instanceof long[] row) readings.add(row);
                if (DelayRow.FOR_EXPORTS.in(record) instanceof long[] row)
                    forExports = new UnmeasuredTime(row[0], row[1], row[2]);
            });
            long[] row = readings.getFirst();
            tip = new ChainHead(position, ChainHash.ZERO, timestampMillis);
            clock.onSealed(tip);
            inFlight =
                    new Entry(tip, new ElapsedTime(row[0], row[1], row[2], row[3], row[4]), forExports, begun, ended);
        }
    }

    final SplittableRandom random;
    int endedDelays;

    private final List<Voter> voters = new ArrayList<>();
    private final List<Delay> pending = new ArrayList<>();
    private long nowNanos;
    private long excusedMillis;
    private @Nullable Entry last;
    private Leader leader;

    /** It has not heard that it no longer leads. Nothing that it seals commits. */
    private @Nullable Leader deposed;

    DelaySimulation(long seed) {
        random = new SplittableRandom(seed);
        for (int i = 0; i < 3; i++) voters.add(new Voter());
        leader = new Leader(voters.getFirst());
    }

    /** @param newDelayMillis zero for none */
    void tick(long newDelayMillis) {
        if (last != null) voters.forEach(voter -> voter.watch.see(Objects.requireNonNull(last).reading));
        commit();
        leader.round(newDelayMillis);
        if (deposed != null) deposed.round(0);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS) - random.nextLong(1_000_000);
    }

    void stepClocks() {
        long most = random.nextBoolean() ? 30_000 : DAY_MILLIS;
        long stepMillis = random.nextLong(-most, most);
        boolean isOfAll = random.nextBoolean();
        for (Voter voter : voters) {
            if (isOfAll || random.nextBoolean()) voter.wallErrorMillis += stepMillis;
        }
    }

    /** The old leader's last batch may commit or be lost. */
    void changeLeader() {
        if (random.nextBoolean()) commit();
        deposed = leader;
        leader = new Leader(voters.get(random.nextInt(voters.size())));
        excusedMillis += REACH_MILLIS;
        pending.forEach(this::judgeAsANack);
    }

    /** Every process is frozen, with a batch perhaps sealed and not yet sent. */
    void pause() {
        long millis = random.nextLong(20_000);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        excusedMillis += millis;
    }

    void restart(boolean isOfAll) {
        pause();
        for (int i = 0; i < voters.size(); i++) {
            if (isOfAll || random.nextInt(3) == 0) voters.set(i, new Voter());
        }
        excusedMillis += DelayClock.MOST_UNLOGGED_MILLIS;
        changeLeader();
    }

    boolean hasPending() {
        return !pending.isEmpty() || leader.inFlight != null;
    }

    private void commit() {
        if (!(leader.inFlight instanceof Entry entry)) return;
        leader.inFlight = null;
        last = entry;
        pending.addAll(entry.begun);
        pending.removeAll(entry.ended);
        for (Delay delay : entry.ended)
            assertThat(nowMillis()).as("the end of %s", delay).isGreaterThanOrEqualTo(delay.sentMillis + delay.millis);
        for (Delay delay : pending) {
            assertThat(nowMillis()).as("%s is still pending", delay).isLessThanOrEqualTo(latestEndOf(delay));
            if (!entry.begun.isEmpty() || !entry.ended.isEmpty()) judgeAsImported(delay, entry);
        }
        endedDelays += entry.ended.size();
    }

    /** A new leader turns what is left into a timer. */
    private void judgeAsANack(Delay delay) {
        assertThat(nowMillis() + Math.max(0, leader.clock.leftOf(delay.stored)))
                .as("the timer for %s", delay)
                .isBetween(delay.sentMillis + delay.millis, latestEndOf(delay));
    }

    /** An import has only its events' timestamps, and one row. */
    private void judgeAsImported(Delay delay, Entry end) {
        DelayClock imported = clockOf(voters.getFirst(), end.head);
        imported.load(null, UnmeasuredTime.NONE, end.forExports);
        long dueMillis = imported.measuredDue(delay.timestampMillis, delay.timestampMillis + delay.millis);
        assertThat(dueMillis - end.head.timestampMillis())
                .as("what an import leaves of %s", delay)
                .isGreaterThanOrEqualTo(delay.stored.dueMillis() - end.reading.millis());
    }

    /** One batch logs the time and the next ends the delay. */
    private long latestEndOf(Delay delay) {
        return delay.sentMillis + delay.millis + excusedMillis - delay.excusedBefore + 4 * TICK_MILLIS;
    }

    private static DelayClock clockOf(Voter voter, ChainHead start) {
        var outages = new OutageWatch(() -> 0, () -> 0);
        return new DelayClock(
                new DelayHost(voter.watch, voter::logMillis, () -> EntryFormat.ELAPSED_TIME, outages),
                start,
                _ -> false);
    }

    private ChainHead head() {
        return last == null ? ChainHead.EMPTY : last.head;
    }

    private long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }
}
