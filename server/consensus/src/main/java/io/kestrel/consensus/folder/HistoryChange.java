package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's step into a new history, decided while it runs and taken while it is shut down.
 *
 * @param trusted whether this process is known to have forgotten nothing of the new history, and so counts in it at once
 * @param leads whether this node begins the history as the old one's leader. Its log grows until it has shut down.
 * @param cutAfter the entries after this index are set aside first; {@link #NO_CUT} if none are
 * @param crossesALoss whether that cut is for an accepted loss, and so may take acknowledged events
 */
public record HistoryChange(Lineage lineage, boolean trusted, boolean leads, long cutAfter, boolean crossesALoss) {
    public static final long NO_CUT = Long.MAX_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(HistoryChange.class);

    public HistoryChange(Lineage lineage, boolean trusted, boolean leads, long cutAfter) {
        this(lineage, trusted, leads, cutAfter, false);
    }

    public HistoryChange(Lineage lineage, boolean trusted) {
        this(lineage, trusted, false, NO_CUT);
    }

    /**
     * The lineage with the base that a leader's log has now. No other node has heard of it yet.
     *
     * @param commitIndex as of the leader's shutdown
     */
    public Lineage settledOn(SegmentLog log, long commitIndex) {
        Fork planned = lineage.fork();
        LogPoint last = pointAt(log.lastIndex(), log);
        if (!leads
                || planned.base().isAfter(last)
                || last.term() != planned.base().term()) return lineage;
        long committed = Math.max(
                planned.sharedThrough(),
                log.chainAt(Math.min(commitIndex, last.index())).position());
        return lineage.withFork(
                Fork.at(planned.parent(), planned.cause(), planned.parentDead(), last, log.head(), committed));
    }

    /** False if a leader of that history has added to the log since the decision. */
    public boolean fits(UUID leaving, SegmentLog log) {
        return lineage.forkFrom(leaving) instanceof Fork fork
                && fork.covers(pointAt(Math.min(cutAfter, log.lastIndex()), log));
    }

    /** Blocks, and may be repeated. Returns whether the folder is now of the new history. */
    public boolean applyTo(DataFolder folder, SegmentLog log) {
        if (lineage.history().equals(folder.history())) return true;
        if (!(folder.history() instanceof UUID leaving)) return false;
        UUID from = folder.lineage() instanceof Lineage own && own.lastSharedWith(lineage) instanceof UUID shared
                ? shared
                : leaving;
        if (!fits(from, log)) return false;
        folder.recover(log);
        // What it cuts was never part of the new history, so the cut loses nothing of that.
        boolean whole = trusted || !folder.isMarked();
        if (cutAfter < log.lastIndex()) cut(folder, log);
        // The mark of lost data is in the identity by now, so the log's own can go.
        if (whole) log.forgetLoss();
        folder.enter(lineage, whole);
        announce(leaving);
        return true;
    }

    /** The mark comes first: until it has entered, this is a voter of the old history that has lost entries. */
    private void cut(DataFolder folder, SegmentLog log) {
        LOG.warn(
                "This node holds entries beyond the fork point, and saw none of their events commit. Those after entry {} are set aside in log/damaged.",
                cutAfter);
        folder.setLostData(true);
        log.setAsideAfter(cutAfter);
    }

    public void announce(UUID left) {
        LOG.warn(
                "{}. This node leaves history {} for {}, which keeps the log through entry {}.",
                switch (lineage.fork().cause()) {
                    case VOUCH -> "An operator vouched for the running voters";
                    case ACCEPTED_LOSS -> "A loss was accepted";
                    case RESTORE -> "Read replicas were promoted";
                },
                left,
                lineage.history(),
                lineage.base().index());
    }

    private static LogPoint pointAt(long index, SegmentLog log) {
        return new LogPoint(index, log.termAt(index));
    }
}
