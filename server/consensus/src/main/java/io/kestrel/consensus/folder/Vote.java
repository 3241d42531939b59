package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/**
 * The last vote that this node cast.
 *
 * @param floor it has promised to vote for no candidate whose log ends before this
 */
public record Vote(long term, String candidate, LogPoint floor) {
    public static final Vote NONE = new Vote(0, "");

    public Vote(long term, String candidate) {
        this(term, candidate, LogPoint.START);
    }

    Encoder writeTo(Encoder out) {
        // Padded, so that the file keeps its size and can be overwritten in place.
        return floor.writeTo(out.number(term).text(candidate + " ".repeat(Math.max(0, 64 - candidate.length()))));
    }

    static Vote readFrom(Decoder in) {
        return new Vote(in.number(), in.text().strip(), in.hasMore() ? LogPoint.readFrom(in) : LogPoint.START);
    }
}
