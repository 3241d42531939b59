package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import io.kestrel.consensus.wire.MalformedException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last vote that this node cast.
 *
 * @param floor it has promised to vote for no candidate whose log ends before this
 * @param forgotten a seal has proved that it once stored this entry, and so that a log which ends before is an old one
 * @param witness a seal has proved that this was committed, and so that a log without it has lost acknowledged events
 * @param departure if it names a history that the node has entered, the three before are about that history
 */
public record Vote(
        long term, String candidate, LogPoint floor, LogPoint forgotten, Witness witness, Departure departure) {
    public static final Vote NONE = new Vote(0, "");

    private static final int CANDIDATE_CHARS = 64;

    public Vote(long term, String candidate) {
        this(term, candidate, LogPoint.START);
    }

    public Vote(long term, String candidate, LogPoint floor) {
        this(term, candidate, floor, LogPoint.START, Witness.NONE, Departure.NONE);
    }

    public Vote castFor(String next, long nextTerm) {
        return new Vote(nextTerm, next, floor, forgotten, witness, departure);
    }

    /** A floor never falls. */
    public Vote withFloor(LogPoint least) {
        return new Vote(term, candidate, LogPoint.later(floor, least), forgotten, witness, departure);
    }

    public Vote havingForgotten(LogPoint entry) {
        return new Vote(term, candidate, floor, LogPoint.later(forgotten, entry), witness, departure);
    }

    public Vote havingWitnessed(Witness commit) {
        return new Vote(
                term, candidate, floor, forgotten, commit.index() > witness.index() ? commit : witness, departure);
    }

    public Vote with(Departure next) {
        return new Vote(term, candidate, floor, forgotten, witness, next);
    }

    /** What holds in a later history. A floor of any other may name an entry that was given up, and that no candidate will ever hold. */
    Vote carriedInto(@Nullable UUID history) {
        return history != null && history.equals(departure.entered())
                ? with(Departure.NONE)
                : new Vote(term, candidate);
    }

    Encoder writeTo(Encoder out) {
        // Padded, so that the file keeps its size and can be overwritten in place.
        floor.writeTo(out.number(term).text(candidate + " ".repeat(Math.max(0, CANDIDATE_CHARS - candidate.length()))));
        // Last, where an earlier release does not look, so that a node can go back to it.
        if (!departure.equals(Departure.NONE)) return departure.writeTo(witness.writeTo(forgotten.writeTo(out)));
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
                in.hasMore() ? Witness.readFrom(in) : Witness.NONE,
                in.hasMore() ? Departure.readFrom(in) : Departure.NONE);
    }

    private static LogPoint optionalPoint(Decoder in) {
        return in.hasMore() ? LogPoint.readFrom(in) : LogPoint.START;
    }
}
