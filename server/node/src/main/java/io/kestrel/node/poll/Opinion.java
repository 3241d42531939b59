package io.kestrel.node.poll;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.sequencer.FindingsDigest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** What a voter says to one group of a {@link PollRequest}. */
public sealed interface Opinion {
    /** @param rulesAsOf the head whose rules it has applied */
    record Found(FindingsDigest digest, ChainHash rulesAsOf) implements Opinion {}

    /** Their order is part of the peer protocol. One alone stands for every group of its request. */
    enum None implements Opinion {
        /** It could not be looked up soon, so it is to be asked about this group alone. */
        NEEDS_TIME,
        /** It is to be asked again. */
        BUSY,
        /** It has no index that could answer, or could never hold the group. */
        UNABLE
    }

    @SuppressWarnings("EnumOrdinal")
    static byte[] encode(List<Opinion> opinions) {
        ByteBuffer out = ByteBuffer.allocate(opinions.size() * (1 + 5 * Long.BYTES + ChainHash.BYTES));
        for (Opinion opinion : opinions) {
            switch (opinion) {
                case None none -> out.put((byte) (1 + none.ordinal()));
                case Found(FindingsDigest found, ChainHash rulesAsOf) ->
                    rulesAsOf.writeTo(out.put((byte) 0)
                            .putLong(found.keys())
                            .putLong(found.latestKeys())
                            .putLong(found.clauses())
                            .putLong(found.rules())
                            .putLong(found.balances()));
            }
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    static List<Opinion> decode(byte[] bytes, int groups) {
        List<Opinion> opinions = new ArrayList<>(groups);
        for (ByteBuffer in = ByteBuffer.wrap(bytes); in.hasRemaining(); ) {
            int kind = in.get();
            opinions.add(
                    kind > 0
                            ? None.values()[kind - 1]
                            : new Found(
                                    new FindingsDigest(
                                            in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong()),
                                    ChainHash.readFrom(in)));
        }
        if (opinions.size() == 1 && opinions.getFirst() instanceof None all) return Collections.nCopies(groups, all);
        if (opinions.size() != groups) throw new IllegalArgumentException("not an opinion of each group");
        return opinions;
    }
}
