package io.kestrel.consensus.previous;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;

/**
 * The last field of a status in protocol 3: why its sender backs no candidate. A peer of that protocol reads one wherever bytes are
 * left, so a field of protocol 4 must come after it.
 */
public final class PreviousObjection {
    private PreviousObjection() {}

    /** One that such a peer heeds whoever stands. It names no silent node, and no later log. */
    public static Encoder writeTo(Encoder out) {
        return out.flag(true).texts(List.of()).text("").number(0).number(0).texts(List.of());
    }

    public static void skip(Decoder in) {
        in.flag();
        in.texts();
        in.text();
        in.number();
        in.number();
        in.texts();
    }
}
