package io.kestrel.node.admission;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import java.util.List;

/** What a group's answer holds for picked tags, and for the reasons of keys that were closed earlier. Those come from the log, so the request has not paid. */
public final class ReasonSize {
    public static final int MOST_BYTES = Limits.NAME_BYTES + Limits.RULE_NAME_BYTES;

    /** So much is not charged, so that a lone append always learns its own. */
    private static final int FREE_BYTES = 16 << 10;
    /** As read from the index, and as encoded for the client. */
    private static final int COPIES = 2;

    private ReasonSize() {}

    public static long of(AppendResult answer) {
        if (answer instanceof AppendResult.Committed done) return done.picked().isEmpty() ? 0 : of(done.picked());
        if (!(answer instanceof AppendResult.Declined declined) || !declined.duplicate()) return 0;
        String rule = declined.reason() instanceof AppendResult.BrokenRule broken
                ? broken.rule()
                : declined.reason() instanceof AppendResult.MissingAmount missing ? missing.rule() : "";
        return Limits.utf8Bytes("tag", declined.tag()) + rule.length();
    }

    private static long of(List<String> picked) {
        long bytes = Charge.ofFields(picked.size()) / COPIES;
        for (String tag : picked) bytes += Limits.utf8Bytes("picked", tag);
        return bytes;
    }

    /** @param reasonBytes of all the members together */
    public static long toCharge(long reasonBytes) {
        return COPIES * Math.max(0, reasonBytes - FREE_BYTES);
    }
}
