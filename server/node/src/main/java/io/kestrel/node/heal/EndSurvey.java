package io.kestrel.node.heal;

/** What the other voters' logs show a voter whose own lacks an entry that the archive has. */
public enum EndSurvey {
    /**
     * Every voter lacks it. Or this log would be chosen over those that have it, or has committed others. Either way it is of a
     * cluster that lost the entry.
     */
    LOST,
    /** Another voter has it, and this one may only lag. */
    HELD,
    /** The same, and the voters that have it are a majority. */
    HELD_BY_A_MAJORITY,
    /** Only a voter that has not answered can have it, or the disks that a majority has started without. */
    UNKNOWN;

    public boolean isHeld() {
        return this == HELD || this == HELD_BY_A_MAJORITY;
    }
}
