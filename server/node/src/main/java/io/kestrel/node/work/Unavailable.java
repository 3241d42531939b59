package io.kestrel.node.work;

import io.kestrel.log.read.DroppedLogException;
import io.kestrel.model.UnavailableException;
import java.time.Duration;

/** The reasons for which a node turns a call away, each with the time after which another try is worthwhile. */
public final class Unavailable {
    /** About a tenth of an election, so that waiting adds little to a change of leader. */
    private static final Duration SOON = Duration.ofMillis(20);

    private static final Duration LATER = Duration.ofMillis(200);

    private Unavailable() {}

    public static UnavailableException notReady() {
        return new UnavailableException("this node is not ready; its status says what it is waiting for", LATER);
    }

    public static UnavailableException noLeader() {
        return new UnavailableException("no leader with a majority is known to this node", SOON);
    }

    public static UnavailableException leaderChanged() {
        return new UnavailableException("the leader changed or lost its majority", SOON);
    }

    public static UnavailableException overloaded() {
        return new UnavailableException("this node is overloaded", LATER);
    }

    public static UnavailableException diskFull() {
        return new UnavailableException("the leader's disk is full", Duration.ofSeconds(1));
    }

    public static UnavailableException settlingNeedsUpgrade() {
        return new UnavailableException(
                "retrying or dismissing a follow-up needs every voter to be upgraded first", Duration.ofSeconds(1));
    }

    public static UnavailableException poolsNeedUpgrade() {
        return new UnavailableException("pools and picks need every voter to be upgraded first", Duration.ofSeconds(1));
    }

    public static UnavailableException noSecondIndex() {
        return new UnavailableException("no other voter could check the leader's index just now", SOON);
    }

    public static UnavailableException timedOut() {
        return new UnavailableException("the deadline passed", SOON);
    }

    public static UnavailableException behind(long position) {
        return new UnavailableException("this node did not reach position " + position + " in time", SOON);
    }

    public static UnavailableException stopping() {
        return new UnavailableException("this node is stopping", SOON);
    }

    public static UnavailableException indexesDiffer() {
        return new UnavailableException("the leader's index and another voter's differ, and are being checked", SOON);
    }

    public static UnavailableException garbled() {
        return new UnavailableException("the leader could not read the request as this node passed it on", LATER);
    }

    public static UnavailableException outOfReach(DroppedLogException dropped) {
        return new UnavailableException(dropped.getMessage() + "; ask another node", LATER);
    }

    static UnavailableException damaged() {
        return new UnavailableException("this node found damaged data and is repairing it; ask another", SOON);
    }

    static UnavailableException failed() {
        return new UnavailableException("this node could not answer; its log says why", LATER);
    }
}
