package io.kestrel.log.batch;

import io.kestrel.log.field.FieldWriter;
import io.kestrel.model.Picked;

/**
 * The bytes of {@link AppendPart#PICKED}. They say nothing of the events' data or metadata.
 *
 * <pre>
 * poolCount pool* tagCount tag*
 * </pre>
 */
public final class PickedPart {
    private PickedPart() {}

    public static byte[] encode(Picked picked) {
        var out = new FieldWriter(0);
        ControlCodec.write(out, picked.pools());
        ControlCodec.write(out, picked.tags());
        return out.toArray();
    }

    public static Picked decode(byte[] bytes, int at, int length) {
        var in = new FieldReader(bytes, at, at + length);
        return new Picked(ControlCodec.readNames(in), ControlCodec.readNames(in));
    }
}
