package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the core needs of Raft: it counts votes, copies the log and applies it. JRaft does that in a node, and a stand-in in
 * the simulation. No method blocks, and each callback comes once, as a step of its own.
 */
public interface Replication {
    /** The highest term heard of. It has risen before any vote in that term leaves this node. */
    long term();

    /** The term that this node has won and still leads, also while it hands over; otherwise 0. */
    long leadingTerm();

    /** Whether it leads and is not handing over. */
    boolean isInOffice();

    /** Whether this node, as leader of {@code term}, has applied an entry of that term, and so all that was committed before. */
    boolean hasStarted(long term);

    /** As the log's latest entry has them, committed or not. */
    Voters voters();

    LogPoint lastEntry();

    long lastIndex();

    long commitIndex();

    long appliedIndex();

    long appliedTerm();

    /** The highest index that is both applied and on this disk. */
    long durableIndex();

    /** Entries that a leader has called committed, and that are not yet applied here. */
    long entriesBehind();

    /** See {@link OutsizeBatches}. */
    boolean hasOutsizeBatchInFlight();

    /** This entry is committed. It counts only once the log holds it, with that term. */
    void learnCommit(LogPoint committed);

    /** Stands for the term after {@code highestTerm}, unless this node has meanwhile heard of a later one. */
    void stand(long highestTerm, Runnable onBegun);

    void resign(long term, String reason);

    /** Succeeds once the handover has begun. Proposals are dropped while it lasts. */
    void handOver(String successor, Consumer<Completion> onBegun);

    /** Succeeds, with its index, once the barrier is applied here. */
    void propose(long term, Barrier barrier, Consumer<Completion> onApplied);

    /** Sends the log to a node that has no vote yet. */
    void startFeeding(long term, String learner);

    /** Does nothing if the learner has become a voter. */
    void stopFeeding(long term, String learner, Runnable onStopped);

    /** By joint consensus. Succeeds once the new voters alone decide. */
    void changeVoters(long term, List<String> next, Consumer<Completion> onChanged);
}
