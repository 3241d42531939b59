package io.kestrel.node.heal;

/** What the other voters' logs show a voter whose own lacks an entry that the archive has. */
public enum EndSurvey {
    /** Its log would be chosen over those that have the entry, or has committed others. So it is of a cluster that lost it. */
    FORKED,
    /** A majority lacks it too. Only a leader can tell whether it is lost, so one of them must stand. */
    MAJORITY_LACKS_IT,
    /** This voter may only lag. */
    OTHERS_MAY_HAVE_IT
}
