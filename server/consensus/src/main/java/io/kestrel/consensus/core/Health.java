package io.kestrel.consensus.core;

/** What a voter, or its disk, is good for. The best comes first. */
public enum Health {
    FIT,
    /** It can lead, but its index is cold, or appends made no progress when it led a while ago. It is the last of the fit to lead. */
    SUSPECT,
    /** It can vote and store entries, but another should lead. */
    IMPAIRED,
    /** A write has not returned. It can do neither. To its leader, a voter also says this of a full or damaged disk. */
    STALLED;

    boolean canLead() {
        return this == FIT || this == SUSPECT;
    }
}
