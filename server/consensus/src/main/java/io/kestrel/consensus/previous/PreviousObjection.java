package io.kestrel.consensus.previous;

import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.List;

/**
 * A field of a status that nobody heeds any more. A peer of protocol 5 skips one before the fields that follow.
 */
public final class PreviousObjection {
    private PreviousObjection() {}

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
