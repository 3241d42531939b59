package io.kestrel.consensus.simulation;

import io.kestrel.consensus.core.Completion;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.simulation.StandInRaft.Reply;
import io.kestrel.consensus.simulation.StandInRaft.Response;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's half of {@link StandInRaft}, for one term: it copies the log, commits, changes the voters and hands over. */
final class StandInLeader {
    private static final int ENTRIES_A_MESSAGE = 16;
    private static final long IDLE_NANOS = 50 * Scheduler.MILLISECOND;

    /** One message is on its way to a follower at a time. */
    private static final class Progress {
        int nextIndex;
        int storedIndex;
        boolean waiting;
        long sentNanos;
        long answeredNanos;
    }

    private final NodeProcess process;
    private final SimulatedCluster cluster;
    private final StandInRaft raft;
    private final StandInLog log;
    private final String id;
    private final long term;
    private final Map<String, Progress> followers = new TreeMap<>();
    private final Map<Integer, Consumer<Completion>> awaited = new TreeMap<>();
    private long syncedIndex;
    private int hugeIndex;
    private long hugeArrivesNanos;
    private boolean deposed;
    private @Nullable String successor;

    // A change of voters waits for the newcomer, then commits the joint entry, then the final one.
    private boolean changing;
    private @Nullable String newcomer;
    private List<String> nextVoters = List.of();
    private Consumer<Completion> onChanged = _ -> {};

    StandInLeader(NodeProcess process, SimulatedCluster cluster, long term) {
        this.process = process;
        this.cluster = cluster;
        this.term = term;
        raft = process.raft;
        log = raft.log;
        id = process.machine.id;
    }

    /** A term's first entry repeats who votes, and so finishes a change that was under way. */
    void takeOffice() {
        raft.voters().all().forEach(this::feed);
        changing = true;
        append(null, raft.voters());
    }

    void onDeposed() {
        deposed = true;
        var lost = new Completion.TryLater("the leader stepped down");
        awaited.values().forEach(onApplied -> process.after(0, () -> onApplied.accept(lost)));
        endChange(lost);
    }

    void tick() {
        followers.forEach((peer, progress) -> {
            if (process.nanos() - progress.sentNanos >= IDLE_NANOS) send(peer, progress);
        });
        if (newcomer != null
                && followers.get(newcomer) instanceof Progress progress
                && process.nanos() - progress.answeredNanos > raft.patienceNanos()) {
            endChange(new Completion.TryLater(newcomer + " failed to catch up"));
        }
    }

    void propose(Barrier barrier, Consumer<Completion> onApplied) {
        if (isHandingOver()) onApplied.accept(new Completion.TryLater("a handover is under way"));
        else awaited.put(append(barrier, null), onApplied);
    }

    /** A client sends the huge sale again and again, until it has committed. The small ones go first. */
    void appendSale() {
        int index = append(null, null);
        if (cluster.hugeSaleNanos == 0 || hugeIndex != 0) return;
        hugeIndex = index + 1;
        hugeArrivesNanos = process.nanos() + cluster.hugeSaleNanos;
        append(null, null);
    }

    boolean hasHugeSaleInFlight() {
        return hugeIndex > log.appliedIndex();
    }

    int append(@Nullable Barrier barrier, @Nullable Voters voters) {
        if (voters != null && !voters.equals(raft.voters())) cluster.onVotersChanging();
        log.merge(log.entries().size(), List.of(new Entry(term, cluster.time.nextSerial(), barrier, voters)));
        log.sync(last -> {
            syncedIndex = last.index();
            raft.release(process.rejoin.onFlushed(last, raft.voters()));
            commit(last.index());
        });
        followers.forEach(this::send);
        return log.entries().size();
    }

    void feed(String peer) {
        if (peer.equals(id) || followers.containsKey(peer)) return;
        var progress = new Progress();
        progress.nextIndex = log.entries().size() + 1;
        progress.answeredNanos = process.nanos();
        followers.put(peer, progress);
    }

    void stopFeeding(String learner) {
        if (!raft.voters().contains(learner)) followers.remove(learner);
    }

    private void send(String peer, Progress progress) {
        if (progress.waiting || deposed) return;
        progress.waiting = true;
        progress.sentNanos = process.nanos();
        int previousIndex = progress.nextIndex - 1;
        var previous = new LogPoint(previousIndex, log.termAt(previousIndex));
        int sendable = process.nanos() < hugeArrivesNanos
                ? hugeIndex - 1
                : log.entries().size();
        List<Entry> entries = List.copyOf(
                log.entries().subList(previousIndex, Math.min(sendable, previousIndex + ENTRIES_A_MESSAGE)));
        long commitIndex = log.commitIndex();
        boolean dropped = (process.machine.dropsLargePackets || cluster.machine(peer).getsNoLargePackets)
                && entries.stream().anyMatch(Entry::isSale);
        cluster.network.<Response>call(
                process,
                peer,
                (follower, reply) -> {
                    if (!dropped) follower.raft.onEntries(id, term, previous, entries, commitIndex, reply);
                },
                response -> {
                    if (response == null || deposed) progress.waiting = false;
                    else onResponse(peer, progress, response, !entries.isEmpty());
                });
    }

    private void onResponse(String peer, Progress progress, Response response, boolean stored) {
        raft.hearOf(response.term());
        progress.answeredNanos = process.nanos();
        if (!response.accepted()) {
            progress.nextIndex = Math.max(1, Math.min(progress.nextIndex - 1, response.lastIndex() + 1));
            progress.waiting = false;
            send(peer, progress);
            return;
        }
        int index = response.lastIndex();
        Reply ack = new Reply(() -> onAck(peer, progress, index, stored), () -> progress.waiting = false);
        if (!stored || index <= log.commitIndex() || deposed || cluster.has(Bug.ACKS_ARE_NOT_HELD))
            ack.deliver().run();
        else
            raft.release(process.rejoin.onAck(
                    term,
                    peer,
                    response.from(),
                    new LogPoint(index, log.termAt(index)),
                    ack,
                    raft.voters(),
                    process.nanos()));
    }

    private void onAck(String peer, Progress progress, int index, boolean stored) {
        progress.waiting = false;
        if (deposed || !progress.equals(followers.get(peer))) return;
        progress.nextIndex = index + 1;
        if (stored) {
            progress.storedIndex = Math.max(progress.storedIndex, index);
            commit(index);
            if (peer.equals(newcomer)) beginJointConsensus();
        }
        if (index < log.entries().size()) send(peer, progress);
        else if (peer.equals(successor)) tellToStand(peer);
    }

    /** An entry is counted among the voters of its own time, and only in the term that wrote it. */
    private void commit(long highestIndex) {
        for (long index = highestIndex; !deposed && index > log.commitIndex() && log.termAt(index) == term; index--) {
            long counted = index;
            if (StandInRaft.isMajority(log.votersAt(index), voter -> storedBy(voter) >= counted))
                raft.commitThrough(index);
        }
    }

    private long storedBy(String voter) {
        return voter.equals(id)
                ? syncedIndex
                : followers.get(voter) instanceof Progress progress ? progress.storedIndex : 0;
    }

    void onApplied(int index, Entry entry) {
        if (index == hugeIndex) cluster.hugeSaleNanos = 0;
        if (awaited.remove(index) instanceof Consumer<Completion> onApplied)
            process.after(0, () -> onApplied.accept(new Completion.Succeeded(index)));
        if (!(entry.voters() instanceof Voters voters)) return;
        if (voters.isChanging()) {
            append(null, Voters.of(voters.current()));
            return;
        }
        followers.keySet().retainAll(voters.current());
        endChange(Completion.DONE);
        if (!voters.contains(id)) raft.stepDown();
    }

    void changeVoters(List<String> next, Consumer<Completion> onEnd) {
        if (changing || isHandingOver()) {
            onEnd.accept(new Completion.TryLater("Raft is busy with another change"));
            return;
        }
        changing = true;
        nextVoters = next;
        onChanged = onEnd;
        newcomer = next.stream()
                .filter(voter -> !raft.voters().contains(voter))
                .findFirst()
                .orElse(null);
        if (newcomer == null) beginJointConsensus();
        else feed(newcomer);
    }

    private void beginJointConsensus() {
        newcomer = null;
        append(null, new Voters(nextVoters, raft.voters().current()));
    }

    private void endChange(Completion result) {
        Consumer<Completion> waiting = onChanged;
        changing = false;
        newcomer = null;
        onChanged = _ -> {};
        process.after(0, () -> waiting.accept(result));
    }

    boolean isHandingOver() {
        return successor != null;
    }

    Completion handOver(String to) {
        if (changing || isHandingOver() || !(followers.get(to) instanceof Progress progress))
            return new Completion.TryLater("Raft cannot hand over now");
        successor = to;
        process.after(raft.patienceNanos(), () -> successor = null);
        if (progress.nextIndex > log.entries().size()) tellToStand(to);
        return Completion.DONE;
    }

    private void tellToStand(String peer) {
        cluster.network.<Response>call(process, peer, (follower, _) -> follower.raft.onTimeoutNow(term), _ -> {});
    }
}
