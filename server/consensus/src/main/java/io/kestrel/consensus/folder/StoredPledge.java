package io.kestrel.consensus.folder;

import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.UUID;

/**
 * A voter's promise to help its history commit nothing more, because another is about to begin from a log that would lack it.
 *
 * @param history the one that is to begin
 * @param base the voter whose log it begins from
 * @param through that log ends here at the latest
 */
public record StoredPledge(UUID history, String base, long baseBoot, LogPoint through) {
    public Encoder writeTo(Encoder out) {
        return through.writeTo(out.uuid(history).text(base).number(baseBoot));
    }

    public static StoredPledge readFrom(Decoder in) {
        return new StoredPledge(in.uuid(), in.name(), in.number(), LogPoint.readFrom(in));
    }
}
