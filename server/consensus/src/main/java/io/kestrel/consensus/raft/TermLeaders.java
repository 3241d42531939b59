package io.kestrel.consensus.raft;

import org.jspecify.annotations.Nullable;

/** Notices two leaders in one term, which proves a fork. JRaft says so too, but in a log that is switched off. */
final class TermLeaders {
    private long term;
    private String leader = "";
    private boolean reported;

    /** The other node that has led this term, once for each term; otherwise null. */
    synchronized @Nullable String rivalOf(String sender, long sendersTerm) {
        if (sendersTerm > term) {
            term = sendersTerm;
            leader = sender;
            reported = false;
        }
        if (sendersTerm < term || sender.equals(leader) || reported) return null;
        reported = true;
        return leader;
    }
}
