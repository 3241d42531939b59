package io.kestrel.consensus;

/** What a voter's disk is good for. */
enum Health {
    FIT,
    /** Short of room, or waiting for a repair. It can vote, but another should lead. */
    IMPAIRED,
    /** A write has not returned. It can do neither. */
    STALLED
}
