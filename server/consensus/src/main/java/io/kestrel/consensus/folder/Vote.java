package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/** The last vote that this node cast. */
public record Vote(long term, String candidate) {
    public static final Vote NONE = new Vote(0, "");

    Encoder writeTo(Encoder out) {
        // Padded, so that the file keeps its size and can be overwritten in place.
        return out.number(term).text(candidate + " ".repeat(Math.max(0, 64 - candidate.length())));
    }

    static Vote readFrom(Decoder in) {
        return new Vote(in.number(), in.text().strip());
    }
}
