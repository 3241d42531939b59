package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Call;
import io.kestrel.lab.check.Fact;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What Raft promises, without its messages: one committed log, which only the leader of the latest term adds to, and only with a
 * majority. Some of a deposed leader's entries commit and the rest are lost, and it learns of that late.
 */
final class ModelLog {
    private static final long TICK_NANOS = 10 * Timeline.MILLISECOND;

    /** @param batch null for a barrier */
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(long term, byte @Nullable [] batch, long number) {}

    final List<Entry> committed = new ArrayList<>();

    private final World world;
    private final Network network;
    private final Queue<Entry> uncommitted = new ArrayDeque<>();
    private @Nullable ModelConsensus leader;
    private final List<Runnable> atNextBatch = new ArrayList<>();
    private ChainHead head = ChainHead.EMPTY;
    private long term;
    private long entries;
    private long patientUntil;
    private long slowUntil;
    private long stalledUntil;
    private boolean isElecting;
    private boolean isCommitting;

    ModelLog(World world, Network network) {
        this.world = world;
        this.network = network;
        world.time.every(TICK_NANOS, this::tick);
    }

    @Nullable
    ModelConsensus leader() {
        return leader;
    }

    /** Runs it while the next batch is in flight. */
    void duringNextBatch(Runnable fault) {
        atNextBatch.add(fault);
    }

    ChainHead head() {
        return head;
    }

    /** The followers store nothing for that long, but still answer heartbeats. */
    void stall(long nanos) {
        stalledUntil = Math.max(stalledUntil, world.time.now() + nanos);
    }

    void slowDown(long nanos) {
        slowUntil = Math.max(slowUntil, world.time.now() + nanos);
    }

    /** Whether a majority would say just now that it leads that term. */
    boolean upholds(ModelConsensus voter, long itsTerm) {
        return voter.equals(leader) && itsTerm == term && voter.isInOffice() && hasMajority(voter);
    }

    boolean hasMajority(ModelConsensus voter) {
        return 2
                        * running()
                                .filter(other ->
                                        other.machine.member.voter() && network.joins(voter.machine, other.machine))
                                .count()
                > world.plan.voters();
    }

    /** A deposed leader's goes nowhere. */
    Entry append(long itsTerm, byte @Nullable [] batch) {
        var entry = new Entry(itsTerm, batch, ++entries);
        if (itsTerm == term) {
            uncommitted.add(entry);
            commitSoon();
            if (batch != null && !atNextBatch.isEmpty())
                world.time.after(world.dice.micros(1, 400), atNextBatch.removeFirst());
        }
        return entry;
    }

    private void commitSoon() {
        if (isCommitting || uncommitted.isEmpty()) return;
        isCommitting = true;
        long synced = entries;
        world.time.after(
                world.time.now() < slowUntil ? world.dice.millis(5, 100) : world.dice.micros(200, 2000), () -> {
                    isCommitting = false;
                    if (world.time.now() < stalledUntil
                            || leader == null
                            || !leader.process.isRunning()
                            || !upholds(leader, term)) return;
                    while (uncommitted.peek() instanceof Entry oldest && oldest.number <= synced)
                        commit(uncommitted.remove());
                    spread();
                    commitSoon();
                });
    }

    /** Any reader might see it from now on, so the checker is told of one that did. Then no later answer may rest on a shorter log. */
    private void commit(Entry entry) {
        committed.add(entry);
        if (entry.batch == null) return;
        Batch batch = Batch.parse(entry.batch);
        if (!head.accepts(batch)) return;
        head = batch.head();
        var call = new Call(Call.ANY_NODE, Call.Route.DIRECT, world.time.micros(), world.time.micros() + 1);
        world.facts.add(new Fact.Reading(call, new Fact.Reach(false, 0), head.position(), List.of()));
    }

    /** A read replica has it from any voter. */
    private void spread() {
        if (!(leader instanceof ModelConsensus source) || !source.process.isRunning() || !source.isInOffice()) return;
        running()
                .filter(other -> network.joins(source.machine, other.machine))
                .forEach(other -> other.hear(
                        term, source.machine, committed.size(), other.equals(source) ? 0 : network.latency()));
    }

    private void tick() {
        running().toList().forEach(ModelConsensus::tick);
        if (leader instanceof ModelConsensus current && current.process.isRunning() && upholds(current, term)) {
            patientUntil = world.time.now() + world.dice.millis(30, 500);
            if (uncommitted.isEmpty() && running().anyMatch(other -> other.awaitsAnEntryAfter(committed.size())))
                append(term, null);
            commitSoon();
            spread();
            if (!current.isFit() && candidates().stream().anyMatch(ModelConsensus::isFit)) elect();
        } else if (world.time.now() >= patientUntil) {
            elect();
        }
    }

    private List<ModelConsensus> candidates() {
        return running()
                .filter(one -> one.machine.member.voter() && !one.isInOffice() && hasMajority(one))
                .toList();
    }

    /** An unfit voter leads only if no other can. */
    void elect() {
        List<ModelConsensus> all = candidates();
        if (isElecting || all.isEmpty()) return;
        List<ModelConsensus> fit = all.stream().filter(ModelConsensus::isFit).toList();
        ModelConsensus candidate = world.dice.pick(fit.isEmpty() ? all : fit);
        isElecting = true;
        candidate.setStanding(true);
        world.time.after(world.dice.micros(300, 20_000), () -> {
            isElecting = false;
            if (candidate.process.isRunning() && hasMajority(candidate) && !world.strikes(6)) install(candidate);
            candidate.setStanding(false);
        });
    }

    private void install(ModelConsensus winner) {
        int lost = world.dice.below(uncommitted.size() + 1);
        List<Entry> kept = List.copyOf(uncommitted).subList(0, uncommitted.size() - lost);
        if (lost > 0) world.count("log: uncommitted entries were lost");
        if (!kept.isEmpty()) world.count("log: a deposed leader's entries were kept");
        uncommitted.clear();
        uncommitted.addAll(kept);
        leader = winner;
        term++;
        patientUntil = world.time.now() + world.dice.millis(30, 500);
        world.tell(
                () -> winner.machine + " wins term " + term + ", keeps " + kept.size() + " entries and loses " + lost);
        winner.takeOffice(term, append(term, null));
    }

    private Stream<ModelConsensus> running() {
        return world.machines.stream()
                .flatMap(machine -> Stream.ofNullable(machine.node))
                .map(node -> node.consensus)
                .filter(one -> one.process.isRunning());
    }
}
