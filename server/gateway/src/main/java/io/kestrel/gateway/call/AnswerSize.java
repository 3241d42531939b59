package io.kestrel.gateway.call;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.StoredEvent;
import io.kestrel.node.admission.Charge;
import java.util.List;

/** What the events or rules in an answer hold. */
public final class AnswerSize {
    /** As read from the log, and as encoded for the client. */
    static final int COPIES = 2;

    private static final int EVENT_OVERHEAD_BYTES = 128;
    private static final int RULE_OVERHEAD_BYTES = 128;
    private static final int SHORT_MEMBERS = 64;
    private static final int SHORT_BYTES = 8 << 10;

    /** So much of the names in a group's Declined answers is not charged, so that a lone append always learns its own. */
    private static final int FREE_DECLINED_BYTES = 16 << 10;

    private static final AppendResult NO_ROOM = new AppendResult.Unknown(
            "this node has no room for the answer now; send the append again with the same key");

    private AnswerSize() {}

    public static boolean tryCharge(Charge charge, long answerBytes) {
        return charge.tryGrow(COPIES * answerBytes);
    }

    public static long of(ReadResult read) {
        long bytes = 0;
        for (Matches matches : read.matches()) bytes += of(matches.events());
        return bytes;
    }

    /** @param answers to the members of a group */
    public static long ofAppends(List<?> answers) {
        return ofMissed(answers) + Math.max(0, ofDeclined(answers) - FREE_DECLINED_BYTES);
    }

    /** Whether the answers are so few and so small that, even as JSON, they need no pacing. */
    public static boolean areShort(List<AppendResult> answers) {
        return answers.size() <= SHORT_MEMBERS && ofMissed(answers) + ofDeclined(answers) <= SHORT_BYTES;
    }

    /** A key that was closed earlier brings its reason from the log, and the request has not paid for that. */
    private static long ofDeclined(List<?> answers) {
        long bytes = 0;
        for (int i = 0; i < answers.size(); i++) {
            if (!(answers.get(i) instanceof AppendResult.Declined declined) || !declined.duplicate()) continue;
            bytes += Limits.utf8Bytes("tag", declined.tag());
            if (declined.reason() instanceof AppendResult.BrokenRule broken)
                bytes += broken.rule().length();
        }
        return bytes;
    }

    private static long ofMissed(List<?> answers) {
        long bytes = 0;
        for (int i = 0; i < answers.size(); i++) {
            if (answers.get(i) instanceof AppendResult.Conflict conflict && conflict.missed() != null)
                bytes += of(conflict.missed().events());
        }
        return bytes;
    }

    /**
     * The same answers without what there was no room for. A Conflict's missed events are cut short to none. A Declined from
     * the log becomes Unknown and not Refused, since its key is closed, and a resend learns why.
     */
    public static List<AppendResult> cutShort(List<?> answers) {
        boolean keepsDeclined = ofDeclined(answers) <= FREE_DECLINED_BYTES;
        return answers.stream()
                .map(answer -> cutShort((AppendResult) answer, keepsDeclined))
                .toList();
    }

    private static AppendResult cutShort(AppendResult answer, boolean keepsDeclined) {
        if (answer instanceof AppendResult.Conflict conflict && conflict.missed() != null)
            return new AppendResult.Conflict(
                    conflict.cause(),
                    new AppendResult.Missed(List.of(), conflict.missed().head(), true));
        return !keepsDeclined && answer instanceof AppendResult.Declined declined && declined.duplicate()
                ? NO_ROOM
                : answer;
    }

    static long of(RuleList page) {
        long bytes = 0;
        for (Rule rule : page.rules()) {
            bytes += RULE_OVERHEAD_BYTES + rule.name().length() + Limits.utf8Bytes("tag", rule.tag());
            for (String type : rule.taken()) bytes += Limits.utf8Bytes("taken", type);
            for (String type : rule.returned()) bytes += Limits.utf8Bytes("returned", type);
        }
        return bytes;
    }

    static long of(List<StoredEvent> events) {
        long bytes = (long) EVENT_OVERHEAD_BYTES * events.size();
        if (events instanceof PackedEvents packed) return bytes + packed.sizeBytes();
        for (StoredEvent stored : events) bytes += Limits.sizeOf(stored.event());
        return bytes;
    }
}
