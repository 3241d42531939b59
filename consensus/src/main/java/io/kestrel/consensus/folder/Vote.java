package io.kestrel.consensus.folder;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;

/** The last vote that this node cast. */
public record Vote(long term, String candidate) {
    public static final Vote NONE = new Vote(0, "");

    Encoder writeTo(Encoder out) {
        return out.number(term).text(candidate);
    }

    static Vote readFrom(Decoder in) {
        return new Vote(in.number(), in.text());
    }
}
