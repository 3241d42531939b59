package io.kestrel.node.commit;

import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.work.AppendStages.Stage;
import io.kestrel.node.work.Unavailable;
import java.util.ArrayDeque;
import java.util.List;

/** The rounds of one {@link Epoch} that wait for their batches to be applied, oldest first. */
final class InFlight {
    private final Answers answers;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private volatile ChainHead committed;
    private volatile int size;
    private boolean abandoned;

    InFlight(ChainHead start, Answers answers) {
        this.committed = start;
        this.answers = answers;
    }

    /** Positions through here are committed just as this epoch assigned them. */
    long committedThrough() {
        return committed.position();
    }

    /** Whether an applied head is certainly one of this epoch's own, or earlier. */
    boolean hasCommitted(ChainHead applied) {
        return !committed.isBefore(applied);
    }

    int size() {
        return size;
    }

    /** Returns false if the epoch is over. The round's appends have been answered then, and its batch must be dropped. */
    boolean add(Round round) {
        for (Round.Decided one : round.decided()) one.pending().timeAs(Stage.REPLICATE);
        synchronized (this) {
            if (!abandoned) {
                if (round.holdsAt(committed)) answers.giveIfEpochLasts(round.decided());
                else rounds.addLast(round);
                size = rounds.size();
                return true;
            }
        }
        giveUp(round);
        return false;
    }

    /** Returns false if the log has taken another course than this epoch expected. */
    synchronized boolean onApplied(ChainHead head) {
        if (rounds.isEmpty() || !rounds.getFirst().holdsAt(head)) return false;
        committed = head;
        while (!rounds.isEmpty() && rounds.getFirst().holdsAt(head)) {
            Round round = rounds.removeFirst();
            if (round.hasBatch()) answers.giveWithOwnBatch(round.decided());
            else answers.giveIfEpochLasts(round.decided());
        }
        size = rounds.size();
        return true;
    }

    void abandon() {
        List<Round> unsettled;
        synchronized (this) {
            abandoned = true;
            unsettled = List.copyOf(rounds);
            rounds.clear();
            size = 0;
        }
        unsettled.forEach(InFlight::giveUp);
    }

    private static void giveUp(Round round) {
        for (Round.Decided decided : round.decided()) decided.pending().giveUp(Unavailable.leaderChanged());
    }
}
