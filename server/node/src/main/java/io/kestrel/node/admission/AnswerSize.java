package io.kestrel.node.admission;

import io.kestrel.model.AppendResult;
import io.kestrel.model.Limits;
import io.kestrel.model.Matches;
import io.kestrel.model.Newest;
import io.kestrel.model.PackedEvents;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Rule;
import io.kestrel.model.RuleList;
import io.kestrel.model.StoredEvent;
import java.util.List;

/** What the events or rules in an answer hold. */
public final class AnswerSize {
    /** As read from the log, and as encoded for the client. */
    public static final int COPIES = 2;

    private static final int EVENT_OVERHEAD_BYTES = 128;
    private static final int PACKING_BYTES = 16;
    private static final int RULE_OVERHEAD_BYTES = 128;
    private static final int SHORT_MEMBERS = 64;
    private static final int SHORT_BYTES = 8 << 10;

    private static final AppendResult NO_ROOM = new AppendResult.Unknown(
            "this node has no room for the answer now; send the append again with the same key");

    private AnswerSize() {}

    public static boolean tryCharge(Charge charge, long answerBytes) {
        return charge.tryGrow(COPIES * answerBytes);
    }

    public static long of(ReadResult read) {
        long bytes = 0;
        for (Matches matches : read.matches()) {
            bytes += of(matches.events());
            if (matches.newest() instanceof Newest newest) bytes += Limits.utf8Bytes("type", newest.type());
        }
        return bytes;
    }

    /** @param answers to the members of a group */
    public static long ofAppends(List<AppendResult> answers) {
        return ofMissed(answers) + ofDeclined(answers);
    }

    /**
     * Charges for the answers to a group, and returns them without what there was no room for. A Conflict's missed events are
     * cut short to none. The node has reserved room for the reasons of the closed keys that it knew of. If others do not fit,
     * they become Unknown and not Refused, since their keys are closed, and a resend learns why.
     */
    public static List<AppendResult> charge(Charge charge, List<AppendResult> answers) {
        boolean keepsDeclined = charge.tryGrowIntoReserve(ReasonSize.toCharge(ofDeclined(answers)));
        return keepsDeclined && tryCharge(charge, ofMissed(answers)) ? answers : cutShort(answers, keepsDeclined);
    }

    /** Whether the answers are so few and so small that, even as JSON, they need no pacing. */
    public static boolean areShort(List<AppendResult> answers) {
        return answers.size() <= SHORT_MEMBERS && ofMissed(answers) + ofDeclined(answers) <= SHORT_BYTES;
    }

    private static long ofDeclined(List<AppendResult> answers) {
        long bytes = 0;
        for (int i = 0; i < answers.size(); i++) bytes += ReasonSize.of(answers.get(i));
        return bytes;
    }

    private static long ofMissed(List<AppendResult> answers) {
        long bytes = 0;
        for (int i = 0; i < answers.size(); i++) {
            if (answers.get(i) instanceof AppendResult.Conflict conflict && conflict.missed() != null)
                bytes += of(conflict.missed().events());
        }
        return bytes;
    }

    private static List<AppendResult> cutShort(List<AppendResult> answers, boolean keepsDeclined) {
        return answers.stream().map(answer -> cutShort(answer, keepsDeclined)).toList();
    }

    private static AppendResult cutShort(AppendResult answer, boolean keepsDeclined) {
        if (answer instanceof AppendResult.Conflict conflict && conflict.missed() != null)
            return new AppendResult.Conflict(
                    conflict.cause(),
                    new AppendResult.Missed(List.of(), conflict.missed().head(), true));
        boolean isFromTheLog = (answer instanceof AppendResult.Declined declined && declined.duplicate())
                || (answer instanceof AppendResult.Committed done
                        && !done.picked().isEmpty());
        return !keepsDeclined && isFromTheLog ? NO_ROOM : answer;
    }

    public static long of(RuleList page) {
        long bytes = 0;
        for (Rule rule : page.rules()) {
            bytes += RULE_OVERHEAD_BYTES + rule.name().length() + Limits.utf8Bytes("tag", rule.tag());
            for (String type : rule.taken()) bytes += Limits.utf8Bytes("taken", type);
            for (String type : rule.returned()) bytes += Limits.utf8Bytes("returned", type);
        }
        return bytes;
    }

    /** At least what {@link #of(List)} counts for an event that has so many bytes in its block, with its writer's name. */
    public static int ofUnread(int storedBytes) {
        return EVENT_OVERHEAD_BYTES + PACKING_BYTES + storedBytes;
    }

    public static long of(List<StoredEvent> events) {
        long bytes = (long) EVENT_OVERHEAD_BYTES * events.size();
        if (events instanceof PackedEvents packed) return bytes + packed.sizeBytes();
        for (StoredEvent stored : events) bytes += Limits.sizeOf(stored.event());
        return bytes;
    }
}
