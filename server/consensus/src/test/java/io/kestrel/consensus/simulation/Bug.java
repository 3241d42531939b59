package io.kestrel.consensus.simulation;

/** Planted in the stand-ins or in the operator, to show that the checks can fail. Mutation tests do that for the real code. */
enum Bug {
    NONE,
    VOTES_ARE_NOT_HELD,
    ACKS_ARE_NOT_HELD,
    LEADERS_START_AT_ONCE,
    COMMITS_ARE_BELIEVED_BY_INDEX,
    APPLIED_COUNTS_AS_DURABLE,
    OLD_DISKS_ARE_VOUCHED_FOR,
    PROOF_OF_AN_OLD_DISK_IS_DROPPED,
    FOREIGN_LOGS_ARE_ONLY_MARKED,
    EMPTY_DISKS_VOTE,
    KEPT_LOG_IS_NO_FLOOR,
    SPARES_JOIN_AS_WHOLE
}
