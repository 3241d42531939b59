package io.kestrel.consensus.core;

import io.kestrel.consensus.rejoin.MembershipNotes;
import io.kestrel.consensus.slow.Diagnosis;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the core knows of the node that it runs in. No method blocks. */
public interface CoreHost {
    /** Time for which this process has been running. It stands still during a pause, so a pause is not blamed on peers. */
    long nanos();

    Health diskHealth();

    /** How long the write in progress has taken so far; 0 if there is none. */
    long pendingWriteNanos();

    /** Tells the oldest unfinished read of its log or index from every other. {@code PendingReads.NONE} if there is none. */
    long oldestPendingRead();

    /** Whether, if it led, this node would take appends now. */
    boolean canServeAppends();

    /** Whether it would take them at a fraction of the usual rate. That may last hours, and on all voters at once. */
    default boolean isCold() {
        return false;
    }

    /** Whether appends wait to be put in order. */
    boolean hasAppendsWaiting();

    /** Changes whenever some have been. */
    long sequencingProgress();

    /** Whether its sequencer is at work on an append so large that a slow machine needs seconds for it. */
    boolean isSequencingHugeAppend();

    /** The processor time that its sequencer has had. */
    long sequencerCpuNanos();

    /** Changes whenever events are applied. */
    long appliedPosition();

    /** Whether that node founded the cluster, or has been a voter in the entries applied here. */
    boolean hasVoted(String node);

    /** The address at which the log has last begun to add that node, if it has. */
    @Nullable
    String addedAt(String node);

    /** Whether another voter's log contradicts this one's, and no majority has said which is right. */
    boolean isLogDisputed();

    /** Whether it neither stands nor votes, because its disk has yet to be compared with the archive. */
    default boolean awaitsItsArchive() {
        return false;
    }

    /** Whether that voter is in the zone where both it and this node would have the leader. */
    default boolean isInLeaderZone(String voter) {
        return false;
    }

    /** How the voters have compared in the last few seconds. */
    default Diagnosis diagnosis() {
        return Diagnosis.NONE;
    }

    /** Empty if that voter names none, or has never been heard from. */
    default String zoneOf(String voter) {
        return "";
    }

    /** Those that have called lately, and against which nothing speaks. */
    default List<Spare> spares() {
        return List.of();
    }

    /** As far as the log has been stored. */
    default MembershipNotes membershipNotes() {
        return MembershipNotes.NONE;
    }

    /** For how long a voter may be silent before a spare takes its place. 0 leaves that to an operator. */
    default long replaceAfterNanos() {
        return 0;
    }

    /** The part of this node's status that consensus does not decide. */
    PeerStatus.Profile profile();

    /** For the operator's log. */
    void warn(String message);
}
