package io.kestrel.consensus.core;

/** What a voter, or its disk, is good for. The best comes first. */
public enum Health {
    FIT,
    /** It can vote and store entries, but another should lead. */
    IMPAIRED,
    /** A write has not returned. It can do neither. */
    STALLED
}
