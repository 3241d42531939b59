package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.log.SegmentLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A voter's step into a new history, decided while it runs and taken while it is shut down.
 *
 * @param trusted whether this process is known to have forgotten nothing of the new history, and so counts in it at once
 */
public record HistoryChange(Lineage lineage, boolean trusted) {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryChange.class);

    /**
     * Blocks, and may be repeated. Returns whether the folder is now of the new history. It stays as it was if a leader of
     * the old one has added to the log since the decision.
     */
    public boolean applyTo(DataFolder folder, SegmentLog log) {
        if (lineage.history().equals(folder.history())) return true;
        LogPoint last = new LogPoint(log.lastIndex(), log.termAt(log.lastIndex()));
        if (!lineage.parent().equals(folder.history()) || !lineage.covers(last)) return false;
        folder.recover(log);
        // The mark of lost data is in the identity by now, so the log's own can go.
        if (trusted) log.forgetLoss();
        folder.enter(lineage, trusted);
        LOG.warn(
                "A loss was accepted. This node leaves history {} for {}, which keeps the log through entry {}.",
                lineage.parent(),
                lineage.history(),
                lineage.base().index());
        return true;
    }
}
