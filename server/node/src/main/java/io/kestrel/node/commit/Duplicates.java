package io.kestrel.node.commit;

import io.kestrel.index.query.TimeLimit;
import io.kestrel.log.batch.EventMessage;
import io.kestrel.model.AppendResult;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.Event;
import io.kestrel.model.Pick;
import io.kestrel.model.Picked;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.followup.LoggedFollowUps;
import io.kestrel.node.pool.LoggedPicks;
import io.kestrel.node.state.AppliedLog;
import io.kestrel.sequencer.flat.FlatGroup;
import io.kestrel.sequencer.flat.FlatPick;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A known key is a resend only if the events are the same. The log itself says, so no hash has to be trusted. */
record Duplicates(AppliedLog applied, LoggedFollowUps followUps, LoggedPicks picks, Charge charge) {
    /** What reading one costs, in steps of a walk. */
    private static final int STEPS_AN_EVENT = 64;

    List<AppendResult> compare(FlatGroup group, List<AppendResult> answers) {
        List<AppendResult> compared = new ArrayList<>(answers);
        for (int member : duplicatesInLogOrder(answers)) {
            TimeLimit.spend(STEPS_AN_EVENT * group.eventCount(member));
            if (!(answers.get(member) instanceof Committed earlier) || group.isAbandon(member)) continue;
            Picked picked = picks.at(earlier.last().value());
            if (isResend(earlier, picked, group, member)) {
                if (picked != null) compared.set(member, earlier.withPicked(picked.tags()));
            } else {
                String message =
                        "has already committed the events at positions %s to %s, and they stand. This request has other events"
                                + ", another follow-up or another pick, and appended nothing. If it is a retry, read those positions: sending it with another key would append twice.";
                compared.set(
                        member,
                        new Invalid(
                                Invalid.Kind.KEY_REUSED, "key", message.formatted(earlier.first(), earlier.last())));
            }
        }
        return compared;
    }

    /** A pick is compared as what it would become with the tags that its key has picked. */
    private boolean isResend(Committed earlier, @Nullable Picked picked, FlatGroup group, int member) {
        Pick wanted = group.pick() instanceof FlatPick pick ? pick.want().pick() : null;
        if (!Objects.equals(wanted, picked == null ? null : picked.pick())) return false;
        FlatGroup ordinary = picked == null ? group : PickAttempt.expand(group, picked.tags(), charge);
        return holds(earlier, ordinary, member)
                && followUps.isSameAt(earlier.last().value(), ordinary, member);
    }

    /** So that each batch is read once. */
    private static List<Integer> duplicatesInLogOrder(List<AppendResult> answers) {
        return IntStream.range(0, answers.size())
                .filter(member -> isDuplicate(answers.get(member)))
                .boxed()
                .sorted(Comparator.comparingLong(
                        member -> ((Committed) answers.get(member)).first().value()))
                .toList();
    }

    private boolean holds(Committed earlier, FlatGroup group, int member) {
        long position = earlier.first().value();
        if (earlier.last().value() - position + 1 != group.eventCount(member)) return false;

        for (Event event : EventMessage.decodeAll(group.bytes(), group.eventsAt(member), group.eventsLength(member))) {
            if (!applied.event(position++).event().sameAs(event)) return false;
        }
        return true;
    }

    static boolean isDuplicate(AppendResult answer) {
        return answer instanceof Committed committed && committed.duplicate();
    }
}
