package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.ClusterSize;
import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.rejoin.MembershipNotes.Swap;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request to a leader: to add, replace or remove a voter, to move leadership, or to note that a former voter's disk is gone. It
 * goes on tick by tick.
 */
public final class MembershipChange {
    private static final long SILENCE_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long NUDGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int STORING_LIMIT_TIMEOUTS = 4;

    public enum Kind {
        ADD,
        REMOVE,
        TRANSFER,
        /** Since entry format 6. */
        DECLARE_EMPTIED
    }

    /**
     * @param id for a transfer, empty means the best-placed voter
     * @param address of a voter to add
     * @param replaced the voter that leaves in the same joint change as that one joins, or empty
     * @param unasked the leader has decided it by itself, and so keeps to the {@link SwapLimits}
     */
    public record Command(Kind kind, String id, String address, String replaced, boolean unasked) {
        public Command(Kind kind, String id, String address, String replaced) {
            this(kind, id, address, replaced, false);
        }

        public Command(Kind kind, String id, String address) {
            this(kind, id, address, "");
        }

        /** Who would vote afterwards. */
        public List<String> appliedTo(List<String> voters) {
            Set<String> next = new TreeSet<>(voters);
            if (kind == Kind.ADD) next.add(id);
            next.remove(kind == Kind.REMOVE ? id : replaced);
            return List.copyOf(next);
        }

        /** Why it can never be done to these voters, or null. What is so already may be asked for again. */
        public @Nullable String objectionAmong(List<String> voters) {
            List<String> next = appliedTo(voters);
            if (next.equals(voters)) return null;
            if (!replaced.isEmpty() && !voters.contains(replaced))
                return "there is no voter " + replaced + "; the voters are " + voters;
            return ClusterSize.objectionToChange(voters.size(), next.size());
        }
    }

    final Command command;

    private final Environment env;
    private final Leader leader;
    private final String id;
    private final BooleanSupplier isTurnFree;
    private final List<Consumer<Completion>> callers = new ArrayList<>();
    private final boolean isOfASpare;
    private Runnable onTick;
    private long stageNanos;
    private boolean handingOver;
    private boolean feeds;
    private boolean awaitsNewcomer;
    private boolean nudging;
    private boolean ending;
    private boolean ended;

    MembershipChange(Environment env, Leader leader, Command command, BooleanSupplier isTurnFree) {
        this.env = env;
        this.leader = leader;
        this.command = command;
        this.isTurnFree = isTurnFree;
        id = command.id;
        isOfASpare = command.kind == Kind.ADD
                && env.node().spares().stream().anyMatch(spare -> spare.id().equals(command.id));
        stageNanos = env.now();
        onTick = this::awaitOffice;
    }

    boolean hasEnded() {
        return ended;
    }

    void whenEnded(Consumer<Completion> onEnd) {
        callers.add(onEnd);
    }

    boolean hasTheTurn() {
        return !ended && !isWaitingToAdd(id);
    }

    boolean addsASpare() {
        return isOfASpare && !ended;
    }

    boolean isWaitingToAdd(String node) {
        return awaitsNewcomer && !ending && node.equals(id);
    }

    void withdraw() {
        end(new Completion.Impossible("a later request about " + id + " has withdrawn this addition"));
    }

    void tick() {
        if (ending) return;
        if (leader.isCurrent()) onTick.run();
        else if (!handingOver) tryLater("the leader changed meanwhile; repeat the command");
    }

    /** A leader that has just been handed the lead needs a moment. */
    private void awaitOffice() {
        if (!env.raft().hasStarted(leader.term) || env.rejoin().standing() != Standing.CONFIRMED) {
            if (waitedLong()) tryLater("there is no leader just now");
        } else if (env.raft().voters().isChanging()) {
            end(MembershipChanges.UNDER_WAY);
        } else if (command.objectionAmong(voters()) instanceof String objection) {
            end(new Completion.Impossible(objection));
        } else {
            next(() -> {});
            switch (command.kind) {
                case ADD -> add(command.address);
                case REMOVE -> remove(id);
                case TRANSFER -> transfer();
                case DECLARE_EMPTIED -> declareEmptied();
            }
        }
    }

    private void add(String address) {
        // A repeated request waits too, for its caller may remove another voter next.
        if (voters().contains(id))
            next(id.equals(env.id()) ? this::finishRepeat : () -> awaitFit(0, this::finishRepeat));
        else if (env.node().hasVoted(id)) refuseId("was a voter before");
        else if (env.node().addedAt(id) instanceof String former && !former.equals(address))
            refuseId("was added before, at " + former);
        else if (command.replaced.equals(env.id())) leaveToSuccessor();
        else propose(firstEntry(address), index -> next(() -> feed(index)));
    }

    private Barrier firstEntry(String address) {
        return isOfASpare
                ? MembershipNotes.beginning(id, address, new Swap(command.replaced, command.unasked))
                : new Barrier(Set.of(), Map.of(id, address));
    }

    private void declareEmptied() {
        if (voters().contains(id)) end(new Completion.Impossible(id + " is still a voter. Replace it first."));
        else if (!env.node().hasVoted(id)) end(new Completion.Impossible(id + " has never been a voter"));
        else propose(MembershipNotes.declaringEmptied(id), _ -> end(Completion.DONE));
    }

    /** The newcomer votes already. The voter that it was to replace may too, if it joined by a plain addition. */
    private void finishRepeat() {
        next(() -> {});
        if (command.objectionAmong(voters()) instanceof String objection) end(new Completion.Impossible(objection));
        else remove(command.replaced);
    }

    /** The first disk of that id has forgotten whatever the second promises, so it would be an old disk for ever. */
    private void refuseId(String why) {
        end(new Completion.Impossible(
                "%s %s, and an id is never used twice. Start the node on an empty folder with a new id, and add that."
                        .formatted(id, why)));
    }

    private void feed(long addressIndex) {
        // The leader may have applied the address before its own disk had it, and addresses are learnt on the way to
        // disk.
        if (env.raft().durableIndex() < addressIndex) return;
        feeds = true;
        leader.followers.addLearner(id);
        env.raft().startFeeding(leader.term, id);
        next(() -> awaitFit(addressIndex, this::promote));
    }

    /** Until it is confirmed, its vote would raise the majority and add nothing to it. Until it is fit, it could not take over. */
    private void awaitFit(long index, Runnable then) {
        awaitsNewcomer = true;
        HeartbeatResponse response = leader.followers.recent(id);
        if (response != null) stageNanos = env.now();
        if (env.now() - stageNanos > SILENCE_LIMIT_NANOS) {
            tryLater(id + " stopped answering while it was catching up; add it again");
        } else if (response != null && response.health() == Health.STALLED) {
            tryLater(id + "'s disk is stalled, full or damaged");
        } else if (command.unasked && leader.followers.recent(command.replaced) != null) {
            tryLater(command.replaced + " answers again");
        } else if (leader.followers.isFit(id, fit -> fit.durableIndex() >= index) && isTurnFree.getAsBoolean()) {
            awaitsNewcomer = false;
            next(() -> {});
            then.run();
        }
    }

    private void promote() {
        List<String> wanted = command.appliedTo(voters());
        // Other changes may have been made while this one caught up.
        if (command.objectionAmong(voters()) instanceof String objection) end(new Completion.Impossible(objection));
        else if (command.unasked && new SwapLimits(env).objection(leader.followers) instanceof String limit)
            tryLater(limit);
        else if (!command.replaced.isEmpty() || needsEveryVoter(wanted)) changeOnceStored(wanted);
        else changeVoters(wanted);
    }

    private boolean needsEveryVoter(List<String> wanted) {
        return ClusterSize.needsEveryVoter(voters().size(), wanted.size());
    }

    /**
     * JRaft looks at the newcomer's progress only when it acknowledges something. A barrier that fails must not end the
     * change: JRaft would go on waiting for a node that is no longer fed, and refuse every other change in this term.
     */
    private void nudge() {
        if (nudging || env.now() - stageNanos < NUDGE_INTERVAL_NANOS) return;
        nudging = true;
        stageNanos = env.now();
        env.raft().propose(leader.term, Barrier.PLAIN, _ -> nudging = false);
    }

    private void remove(String leaving) {
        List<String> rest = command.appliedTo(voters());
        if (!voters().contains(leaving)) settle();
        // Asked now, not remembered: if the rest are no quorum, the change can neither commit nor be taken back.
        else leader.proveLeadership(() -> Voters.of(rest), proof -> removeIfProved(proof, leaving, rest));
    }

    private void removeIfProved(Completion proof, String leaving, List<String> rest) {
        if (ending) return;
        if (!(proof instanceof Completion.Succeeded)) {
            tryLater("without %s, too few of %s are running and confirmed. Remove a dead voter first."
                    .formatted(leaving, rest));
        } else if (leaving.equals(env.id())) {
            leaveToSuccessor();
        } else {
            changeOnceStored(rest);
        }
    }

    /** A leader that removed itself would leave the others to an election, and could hold the only copy of the change. */
    private void leaveToSuccessor() {
        next(() -> handOver(leader.followers.bestSuccessor(_ -> true), "no other voter is", this::end));
    }

    private void changeOnceStored(List<String> wanted) {
        next(() -> awaitStored(Long.MAX_VALUE, wanted));
        propose(Barrier.PLAIN, index -> onTick = () -> awaitStored(index, wanted));
    }

    /**
     * A voter may answer heartbeats and yet store nothing, so those wanted must first show that they could commit an entry. For a
     * fifth voter, all four must store it. That comes before the joint entry is written, since Raft cannot take that back: so no
     * later leader finds one that it may not commit, and no commit waits for a voter that falls silent.
     */
    private void awaitStored(long index, List<String> wanted) {
        List<String> silent = voters().stream()
                .filter(voter -> needsEveryVoter(wanted)
                        && !(worthAsHolderOf(index, voter) instanceof Standing worth && worth.trusted()))
                .toList();
        if (silent.isEmpty() && env.quorum().reached(Voters.of(wanted), voter -> worthAsHolderOf(index, voter))) {
            changeVoters(wanted);
            return;
        }
        if (env.now() - stageNanos <= STORING_LIMIT_TIMEOUTS * env.electionTimeoutNanos()) return;
        if (silent.isEmpty()) {
            tryLater(
                    "%s %s, too few of %s store new entries. Remove a voter whose disk hangs or is full first, or let one that is behind catch up."
                            .formatted(command.kind == Kind.ADD ? "with" : "without", id, wanted));
        } else {
            tryLater(
                    "a fifth voter is added only once all four have stored the change, and %s did not. It is called off. Bring back or replace that voter, and repeat the command."
                            .formatted(String.join(", ", silent)));
        }
    }

    private @Nullable Standing worthAsHolderOf(long index, String voter) {
        if (voter.equals(env.id()))
            return env.raft().durableIndex() >= index ? env.rejoin().standing() : null;
        HeartbeatResponse response = leader.followers.recent(voter);
        return response != null && response.durableIndex() >= index ? leader.followers.worth(voter, response) : null;
    }

    private void transfer() {
        if (id.equals(env.id())) end(Completion.DONE);
        else if (!id.isEmpty() && !voters().contains(id))
            end(new Completion.Impossible("there is no voter " + id + "; the voters are " + voters()));
        else if (voters().size() == 1) end(new Completion.Impossible(env.id() + " is the only voter"));
        else if (id.isEmpty())
            next(() -> handOver(leader.followers.bestSuccessor(_ -> true), "no other voter is", this::onTransferred));
        else
            next(() ->
                    handOver(leader.followers.isFit(id, _ -> true) ? id : null, id + " is not", this::onTransferred));
    }

    private void onTransferred(Completion result) {
        if (!(result instanceof Completion.AskSuccessor(String successor))) end(result);
        else if (id.isEmpty() || id.equals(successor)) end(Completion.DONE);
        else tryLater(id + " did not take over");
    }

    /** What the leader knows of a voter is a heartbeat old, and that voter may have just become ready. */
    private void handOver(@Nullable String successor, String whoIsNot, Consumer<Completion> then) {
        if (successor != null) {
            handingOver = true;
            next(() -> {});
            leader.handOverTo(successor, then);
        } else if (waitedLong()) {
            tryLater(whoIsNot + " ready to lead");
        }
    }

    private void changeVoters(List<String> voters) {
        next(feeds ? this::nudge : () -> {});
        env.raft().changeVoters(leader.term, voters, this::end);
    }

    /** The log already says what was asked for. That holds once a later entry has committed. */
    private void settle() {
        boolean callsOff = env.node()
                .membershipNotes()
                .unfinishedAmong(env.raft().voters())
                .containsKey(id);
        propose(callsOff ? MembershipNotes.callingOff(id) : Barrier.PLAIN, _ -> end(Completion.DONE));
    }

    private void propose(Barrier barrier, LongConsumer onApplied) {
        env.raft().propose(leader.term, barrier, result -> {
            if (result instanceof Completion.Succeeded(long index)) onApplied.accept(index);
            else end(result);
        });
    }

    private List<String> voters() {
        return env.raft().voters().current();
    }

    private void next(Runnable stage) {
        onTick = stage;
        stageNanos = env.now();
    }

    private boolean waitedLong() {
        return env.now() - stageNanos > env.electionTimeoutNanos();
    }

    private void tryLater(String reason) {
        end(new Completion.TryLater(reason));
    }

    private void end(Completion result) {
        if (ending) return;
        ending = true;
        if (feeds) leader.followers.removeLearner(id);
        Runnable finish = () -> {
            ended = true;
            callers.forEach(caller -> caller.accept(result));
        };
        // The next change may feed the same node, so it must not begin before this one has stopped.
        if (feeds) env.raft().stopFeeding(leader.term, id, finish);
        else finish.run();
    }
}
