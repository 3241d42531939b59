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
    public static long ofMissed(List<?> answers) {
        long bytes = 0;
        for (int i = 0; i < answers.size(); i++) {
            if (answers.get(i) instanceof AppendResult.Conflict conflict && conflict.missed() != null)
                bytes += of(conflict.missed().events());
        }
        return bytes;
    }

    /** The same answers, with the missed events of each Conflict cut short to none. */
    public static List<AppendResult> withoutMissed(List<?> answers) {
        return answers.stream()
                .map(answer -> answer instanceof AppendResult.Conflict conflict && conflict.missed() != null
                        ? new AppendResult.Conflict(
                                conflict.cause(),
                                new AppendResult.Missed(
                                        List.of(), conflict.missed().head(), true))
                        : (AppendResult) answer)
                .toList();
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
