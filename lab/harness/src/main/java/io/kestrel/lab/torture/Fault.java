package io.kestrel.lab.torture;

import java.util.Locale;

/** What can be done to a cluster. */
public enum Fault {
    KILL(Reach.ANY),
    POLITE_STOP(Reach.ANY),
    FREEZE(Reach.ANY),
    /** Some nodes on one side and the rest on the other, or each alone. */
    PARTITION(Reach.ANY),
    LEADER_ISOLATED(Reach.LEADER),
    /** Each new leader is cut off in turn, with appends in flight, for about as long as an election takes. */
    LEADER_AFTER_LEADER(Reach.ALL),
    ONE_WAY_PARTITION(Reach.ANY),
    /** Only some links are cut, so nodes disagree about who is reachable. */
    PARTIAL_PARTITION(Reach.ANY),
    DELAY(Reach.ANY),
    LOSS(Reach.ANY),
    POWER_LOSS(Reach.ANY),
    POWER_LOSS_EVERYWHERE(Reach.ALL),
    TORN_WRITES(Reach.ANY),
    TORN_WRITES_EVERYWHERE(Reach.ALL),
    FLIPPED_BIT(Reach.MINORITY_OF_DISKS),
    /** Each node is damaged, in a different place. */
    DAMAGE_EVERYWHERE(Reach.ALL),
    WIPED_DISK(Reach.MINORITY_OF_DISKS),
    ROLLED_BACK_DISK(Reach.MINORITY_OF_DISKS),
    FULL_DISK(Reach.ANY),
    STALLED_DISK(Reach.ANY),
    /** It falls ever further behind, and yet hears from the leader and can ask it for a fresh head. */
    FOLLOWER_LAGS(Reach.FOLLOWER),
    SLOW_DISK(Reach.ANY),
    FAILED_SYNC(Reach.ANY),
    CLOCK_JUMP(Reach.LEADER),
    LEADER_TRANSFER(Reach.LEADER),
    /** Nodes that lag and nodes that forget are left to form a majority among themselves. */
    AMNESIA(Reach.SCRIPTED),
    /** A voter is replaced by a new one. */
    MEMBERSHIP_CHANGE(Reach.SCRIPTED),
    /** The cluster cannot come back from this, so it ends a round. */
    WIPED_MAJORITY(Reach.FINALE),
    /** An old segment is replaced by another history's. It comes once, under load, after the faults that are dealt. */
    SWAPPED_SEGMENT(Reach.FINALE),
    /** A minority stays dead while all the rest restart, and an operator vouches for those. */
    VOUCHED_RESTART(Reach.SCRIPTED),
    /** A voter returns with committed entries of another term and other events. It comes once, under load. */
    FORKED_LOG(Reach.FINALE),
    /** Frozen voters that hold acknowledged events are given up, and then wake. It comes last of all. */
    ACCEPTED_LOSS(Reach.FINALE),
    /** A kill that also clears the machine's memory, and so the node's seal. */
    REBOOT(Reach.ANY),
    /** A minority stays dead while the processes of the rest restart. No operator helps. */
    RESTART_BESIDE_THE_DEAD(Reach.SCRIPTED),
    /** All lose power, and a minority come back empty or old, on slow disks. */
    COLD_START_WITH_LAGGARDS(Reach.SCRIPTED),
    /** The leader dies, and leaves a majority only with a voter that is still catching up. */
    LEADER_LOST_DURING_CATCH_UP(Reach.SCRIPTED),
    /** As AMNESIA, but the forgetful nodes return to a machine that they had left, where a seal matches the old disk. */
    EXPIRED_SEAL(Reach.SCRIPTED),
    /** An empty voter copies files, and their source is killed or frozen half way. */
    COPY_SOURCE_DIES(Reach.SCRIPTED),
    /** An empty voter copies files, and they are damaged at their source meanwhile. */
    COPY_SOURCE_DAMAGED(Reach.SCRIPTED),
    /** Power fails while a voter replaces a segment with its compressed form. */
    POWER_LOSS_WHILE_COMPRESSING(Reach.SCRIPTED),
    /** Everywhere, just after a client has been told that an append is durable. */
    POWER_LOSS_AFTER_A_COMMIT(Reach.ALL),
    /** The cluster keeps an archive, in a bucket that stalls, fails and damages bytes by turns. */
    FAULTY_BUCKET(Reach.THROUGHOUT),
    /** Single threads stall anywhere, on every voter, while the leadership leaves a node and returns to it. */
    STALLED_THREADS(Reach.SCRIPTED),
    /** The leader's commit loop stalls in the middle of a round, until that node has lost the leadership and won it back. */
    STALLED_ROUND(Reach.SCRIPTED),
    /** A hand-over times out with a batch in flight, and the leader is the last to apply that batch. */
    FAILED_HAND_OVER(Reach.SCRIPTED),
    /** Reads, writes and syncs hang on a minority, whose processes go on. Then one of the rest restarts. */
    HUNG_DISK(Reach.SCRIPTED),
    /** The leader's disk still writes, but no read of its log or index returns. */
    HUNG_READS(Reach.SCRIPTED),
    /** No peer can call the leader, while its own calls get through and are answered. */
    UNREACHABLE_LEADER(Reach.SCRIPTED),
    /** A follower's index stands still, while it gets more rivals for sold seats than the leader resolves again. */
    FRONT_LAGS(Reach.SCRIPTED),
    /** Each thread that a bundle passes through stalls in turn. */
    FRONT_STALLS(Reach.SCRIPTED),
    /** A follower is killed while the leader holds one of its bundles. */
    FRONT_DIES(Reach.SCRIPTED),
    /** A follower's index overlooks some sales, whose rivals then come through it. */
    FRONT_HAS_A_WRONG_INDEX(Reach.SCRIPTED),
    /** Every voter dies, and copies of the read replicas are promoted. It comes once, under load, in a round that has replicas. */
    PROMOTION(Reach.FINALE),
    /** A voter is lost or only cut off, a spare takes its place, and another fault strikes the swap. It comes once, under load. */
    SPARE_SWAP(Reach.FINALE),
    /** One voter's link, processor and disk are slow in turn, until the others have left it. It comes once, under load. */
    SICK_NODE(Reach.FINALE);

    /** Which nodes a fault may strike. */
    enum Reach {
        ANY,
        LEADER,
        FOLLOWER,
        ALL,
        /** The promises hold only while most disks keep what they synced. */
        MINORITY_OF_DISKS,
        SCRIPTED,
        FINALE,
        /** It lasts the whole round, beside the faults that are dealt. */
        THROUGHOUT
    }

    private final Reach reach;

    Fault(Reach reach) {
        this.reach = reach;
    }

    /** Whether episodes are made of it. The others come once, at the end of a round, or last all through it. */
    public boolean isDealt() {
        return reach != Reach.FINALE && reach != Reach.THROUGHOUT;
    }

    Reach reach() {
        return reach;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
