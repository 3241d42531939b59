package io.kestrel.lab.check;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Judges what became of each follow-up. No rule covers their events, so none may be declined. */
record FollowUpCheck(FinalLog log, Survey survey, Verdict verdict) {
    void judge(Fact.Scheduled followUp) {
        long carrier = log.positionOf(followUp.lastEventOfAppend());
        long first = log.positionOf(followUp.events()[0]);
        boolean together = IntStream.range(0, followUp.events().length)
                .allMatch(i -> log.positionOf(followUp.events()[i]) == (first == 0 ? 0 : first + i));
        Supplier<String> which = () -> "the follow-up of position %d, with its events at %d (0 is nowhere): %s"
                .formatted(carrier, first, Verdict.show(followUp));
        verdict.require(Promise.ATOMIC, together, which);
        verdict.require(Promise.NOTHING_INVENTED, first == 0 || (carrier != 0 && carrier < first), which);
        if (carrier == 0) return;

        long dueMillis = log.timestampAt(carrier) + followUp.afterMillis();
        if (first != 0) {
            verdict.tally("follow-ups: committed", 1);
            long earliest = followUp.sentAt() + TimeUnit.MILLISECONDS.toMicros(followUp.afterMillis());
            verdict.require(Promise.FOLLOW_UP_IS_NEVER_EARLY, survey.knownBefore(earliest) < first, which);
            if (survey.isStampedRightly(first))
                verdict.require(Promise.FOLLOW_UP_IS_NEVER_EARLY, log.timestampAt(first) >= dueMillis, which);
            verdict.require(Promise.FOLLOW_UP_IS_CONDITIONAL, !isCalledOff(followUp, carrier, first - 1), which);
        } else if (isCalledOff(followUp, carrier, log.end())) {
            verdict.tally("follow-ups: dropped", 1);
        } else {
            verdict.require(Promise.FOLLOW_UPS_END, log.timestampAt(log.end()) < dueMillis, which);
        }
    }

    private boolean isCalledOff(Fact.Scheduled followUp, long after, long through) {
        return followUp.unless() instanceof Filter unless && log.count(unless, after, through) > 0;
    }
}
