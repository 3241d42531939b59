package io.kestrel.node;

import io.kestrel.consensus.folder.HistoryChange;

/** Why a {@link NodeRuntime} starts, and so what must be done to the data folder first. */
sealed interface Restart {
    /** The process has just started. */
    record None() implements Restart {}

    /** @param mayLoseCommits whether the node must count as having lost data until it has caught up */
    record SetAside(long afterIndex, boolean mayLoseCommits) implements Restart {}

    record NewHistory(HistoryChange change) implements Restart {}
}
