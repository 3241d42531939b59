package io.kestrel.consensus.simulation;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Voters;
import java.util.List;

/** What a node has synced. As on a real one, a term is stored only with a vote, a floor or an entry. */
record Disk(
        long votedTerm,
        String votedFor,
        LogPoint floor,
        LogPoint forgotten,
        List<Entry> log,
        Voters founders,
        boolean lostData,
        boolean isOfASpare) {
    static final Disk EMPTY = new Disk(0, "", LogPoint.START, LogPoint.START, List.of(), Voters.NONE, true);

    Disk(
            long votedTerm,
            String votedFor,
            LogPoint floor,
            LogPoint forgotten,
            List<Entry> log,
            Voters founders,
            boolean lostData) {
        this(votedTerm, votedFor, floor, forgotten, log, founders, lostData, false);
    }

    /** A read replica's, which holds committed entries and no promise. */
    static Disk ofASpare(List<Entry> log) {
        return new Disk(0, "", LogPoint.START, LogPoint.START, List.copyOf(log), Voters.NONE, true, true);
    }

    static Disk founded(Voters founders) {
        return new Disk(0, "", LogPoint.START, LogPoint.START, List.of(), founders, false);
    }

    long term() {
        return Math.max(Math.max(votedTerm, floor.term()), Entry.endOf(log).term());
    }

    Disk withVote(long term, String candidate) {
        return new Disk(term, candidate, floor, forgotten, log, founders, lostData);
    }

    Disk withFloor(LogPoint promised) {
        return new Disk(votedTerm, votedFor, LogPoint.later(floor, promised), forgotten, log, founders, lostData);
    }

    Disk withLog(List<Entry> entries) {
        return new Disk(votedTerm, votedFor, floor, forgotten, List.copyOf(entries), founders, lostData);
    }

    Disk whole() {
        return new Disk(votedTerm, votedFor, floor, forgotten, log, founders, false);
    }

    Disk marked() {
        return new Disk(votedTerm, votedFor, floor, forgotten, log, founders, true);
    }

    /** With the promises that a seal of {@code sealed} remembers. */
    Disk boundBy(Disk sealed, LogPoint committed, String node) {
        LogPoint stored = Entry.endOf(sealed.log);
        long term = Math.max(sealed.votedTerm, stored.term());
        Disk voted = term > votedTerm ? withVote(term, node) : this;
        return voted.withFloor(sealed.floor).withFloor(committed).havingForgotten(stored);
    }

    private Disk havingForgotten(LogPoint entry) {
        return new Disk(votedTerm, votedFor, floor, LogPoint.later(forgotten, entry), log, founders, lostData);
    }

    /** Whether this holds all that {@code earlier} did. */
    boolean isNoOlderThan(Disk earlier) {
        LogPoint promised = Entry.endOf(earlier.log);
        return (!lostData || earlier.lostData)
                && votedTerm >= earlier.votedTerm
                && !earlier.floor.isAfter(floor)
                && Entry.termAt(log, promised.index()) == promised.term();
    }
}
