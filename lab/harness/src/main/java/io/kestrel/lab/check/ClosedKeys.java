package io.kestrel.lab.check;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;

/** Every key that some answer showed to be closed, with all those answers. Any thread may add to it. */
final class ClosedKeys {
    /** @param first the answer claims to be the one that closed the key */
    private record Sighting(Call call, Answer.Ground ground, boolean first) {}

    private final Map<String, Queue<Sighting>> sightings = new ConcurrentHashMap<>();
    private final Set<String> explained = ConcurrentHashMap.newKeySet();

    void take(Fact fact) {
        switch (fact) {
            case Fact.Request request -> {
                for (Fact.Attempt attempt : request.attempts()) {
                    for (int member = 0; member < attempt.answers().size() && !attempt.neverSent(); member++)
                        take(
                                request.members().get(member).key(),
                                attempt.call(),
                                attempt.answers().get(member));
                }
            }
            case Fact.Abandon abandon -> take(abandon.key(), abandon.call(), abandon.answer());
            case Fact.LookUp lookUp -> {
                if (lookUp.closed() != null)
                    take(lookUp.key(), lookUp.call(), new Answer.Declined(lookUp.closed(), true));
            }
            default -> {}
        }
    }

    boolean wasKnownClosedBefore(String key, long time) {
        return sightingsOf(key).stream().anyMatch(sighting -> sighting.call().end() < time);
    }

    /**
     * Offers a call that may have closed the key, since its own answer can have been lost.
     *
     * @param couldCause whether the call would rightly have closed it on this ground, by this time
     */
    void explain(String key, long sentAt, BiPredicate<Answer.Ground, Long> couldCause) {
        sightingsOf(key).stream()
                .min(Comparator.comparingLong(sighting -> sighting.call().end()))
                .filter(seen -> sentAt <= seen.call().end()
                        && couldCause.test(seen.ground(), seen.call().end()))
                .ifPresent(_ -> explained.add(key));
    }

    /** Once every call has been offered to {@link #explain}. */
    void judge(Survey survey, Verdict verdict) {
        sightings.forEach((key, seen) -> {
            long committedAt = survey.firstPositionOf(key);
            boolean oneGround = seen.stream().map(Sighting::ground).distinct().count() == 1;
            boolean closedOnce = seen.stream().filter(Sighting::first).count() <= 1;
            verdict.require(
                    Promise.DECLINED_IS_FINAL,
                    committedAt == 0,
                    () -> describe(key, "was closed, yet committed at " + committedAt));
            verdict.require(
                    Promise.DECLINED_IS_FINAL,
                    oneGround && closedOnce,
                    () -> describe(key, "was closed more than once"));
            verdict.require(
                    Promise.DECLINED_IS_TRUE,
                    explained.contains(key),
                    () -> describe(key, "was closed on a ground that none of its calls gave"));
        });
    }

    private void take(String key, Call call, Answer answer) {
        if (!(answer instanceof Answer.Declined(Answer.Ground ground, boolean duplicate))) return;
        // That is final for its request alone, which DeclineCheck holds it to.
        if (!duplicate && ground.equals(Answer.Ground.STALE_RECEIPT)) return;
        sightings.computeIfAbsent(key, _ -> new ConcurrentLinkedQueue<>()).add(new Sighting(call, ground, !duplicate));
    }

    private Collection<Sighting> sightingsOf(String key) {
        Queue<Sighting> seen = sightings.get(key);
        return seen == null ? List.of() : seen;
    }

    private String describe(String key, String complaint) {
        return "key " + key + " " + complaint + ": " + Verdict.show(sightingsOf(key));
    }
}
