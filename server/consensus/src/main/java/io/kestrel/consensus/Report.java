package io.kestrel.consensus;

import io.kestrel.consensus.rejoin.Incarnation;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.rejoin.Standing;
import io.kestrel.consensus.rejoin.Voters;
import io.kestrel.consensus.wire.Decoder;
import io.kestrel.consensus.wire.Encoder;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a voter tells any peer that asks. It serves as the pre-vote, and is how an empty node hears of the history.
 *
 * @param leader the one that it hears from, or empty
 * @param wantsLeader it has none, and is not waiting for the outcome of an election
 * @param startedMillis when its process began, by its own clock. It only breaks ties, and all voters see the same number.
 */
record Report(
        String id,
        Incarnation incarnation,
        @Nullable UUID history,
        Map<String, String> founders,
        long term,
        LogPoint lastEntry,
        Voters voters,
        String leader,
        boolean wantsLeader,
        Health health,
        long startedMillis) {
    Standing standing() {
        return incarnation.standing();
    }

    byte[] toBytes() {
        Encoder out = incarnation
                .writeTo(new Encoder().text(id))
                .optionalUuid(history)
                .textMap(founders);
        out.number(term).number(lastEntry.index()).number(lastEntry.term());
        return voters.writeTo(out)
                .text(leader)
                .flag(wantsLeader)
                .choice(health)
                .number(startedMillis)
                .toBytes();
    }

    static Report parse(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Report(
                in.text(),
                Incarnation.readFrom(in),
                in.optionalUuid(),
                in.textMap(),
                in.number(),
                new LogPoint(in.number(), in.number()),
                Voters.readFrom(in),
                in.text(),
                in.flag(),
                in.choice(Health.values()),
                in.number());
    }
}
