package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;

/**
 * The last vote that this node cast.
 *
 * @param floor it has promised to vote for no candidate whose log ends before this
 * @param forgotten a seal has proved that it once stored this entry, and so that a log which ends before is an old one
 * @param witness a seal has proved that this was committed, and so that a log without it has lost acknowledged events
 */
public record Vote(long term, String candidate, LogPoint floor, LogPoint forgotten, Witness witness) {
    public static final Vote NONE = new Vote(0, "");

    private static final int CANDIDATE_CHARS = 64;

    public Vote(long term, String candidate) {
        this(term, candidate, LogPoint.START);
    }

    public Vote(long term, String candidate, LogPoint floor) {
        this(term, candidate, floor, LogPoint.START, Witness.NONE);
    }

    public Vote castFor(String next, long nextTerm) {
        return new Vote(nextTerm, next, floor, forgotten, witness);
    }

    /** A floor never falls. */
    public Vote withFloor(LogPoint least) {
        return new Vote(term, candidate, LogPoint.later(floor, least), forgotten, witness);
    }

    public Vote havingForgotten(LogPoint entry) {
        return new Vote(term, candidate, floor, LogPoint.later(forgotten, entry), witness);
    }

    public Vote havingWitnessed(Witness commit) {
        return new Vote(term, candidate, floor, forgotten, commit.index() > witness.index() ? commit : witness);
    }

    Encoder writeTo(Encoder out) {
        // Padded, so that the file keeps its size and can be overwritten in place.
        floor.writeTo(out.number(term).text(candidate + " ".repeat(Math.max(0, CANDIDATE_CHARS - candidate.length()))));
        // Last, where an earlier release does not look, so that a node can go back to it.
        if (!witness.equals(Witness.NONE)) return witness.writeTo(forgotten.writeTo(out));
        return forgotten.equals(LogPoint.START) ? out : forgotten.writeTo(out);
    }

    static Vote readFrom(Decoder in) {
        long term = in.number();
        String padded = in.text();
        // A checkpoint's bytes would otherwise pass for a vote, with a floor that nobody reaches.
        if (padded.length() < CANDIDATE_CHARS) throw new MalformedException("this is no vote");
        return new Vote(
                term,
                padded.strip(),
                optionalPoint(in),
                optionalPoint(in),
                in.hasMore() ? Witness.readFrom(in) : Witness.NONE);
    }

    private static LogPoint optionalPoint(Decoder in) {
        return in.hasMore() ? LogPoint.readFrom(in) : LogPoint.START;
    }
}
