package io.kestrel.node.followup;

import io.kestrel.sequencer.Findings;

/** What the serial step is to do with a follow-up whose turn has come. */
sealed interface FollowUpMove {
    /**
     * @param findings agreed, and on the epoch's waitlist
     * @param onEnded runs unless it has to be postponed after all
     */
    record Judge(DueFollowUp followUp, Findings findings, Runnable onEnded) implements FollowUpMove {}

    /** These let others pass, and are due again after a while. */
    record Postpone(DueRange range, long millis) implements FollowUpMove {}
}
