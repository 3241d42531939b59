package io.kestrel.lab.check;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Judges what became of each follow-up. No rule covers their events, so none may be declined. */
record FollowUpCheck(FinalLog log, Survey survey, Verdict verdict) {
    /** A follow-up is stamped too early only if the log's time stands still, and then not before it has waited this long. */
    private static final long WAIT_FOR_TIMESTAMP_MILLIS = 2000;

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
            boolean isStampedInTime = log.timestampAt(first) >= dueMillis;
            long leastMillis = Math.max(followUp.afterMillis(), isStampedInTime ? 0 : WAIT_FOR_TIMESTAMP_MILLIS);
            boolean hasWaited =
                    survey.knownBefore(followUp.sentAt() + TimeUnit.MILLISECONDS.toMicros(leastMillis)) < first;
            verdict.require(
                    Promise.FOLLOW_UP_IS_NEVER_EARLY,
                    hasWaited && (isStampedInTime || !survey.isStampedRightly(first)),
                    which);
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
