package io.kestrel.lab.check;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Any one read may fail, since a busy node may refuse it. But a store that failed most would pass every other check, so
 * while the cluster is whole, most must be answered: on each node, by each route and of each kind.
 */
final class ReadFailureCheck {
    /** Fewer could be one moment's refusals. */
    private static final int FEWEST_FAILURES = 20;

    private final Survey survey;
    private final Map<String, Outcomes> bySort = new ConcurrentHashMap<>();

    private record Outcomes(LongAdder answered, LongAdder failed) {}

    ReadFailureCheck(Survey survey) {
        this.survey = survey;
    }

    void take(Fact fact) {
        switch (fact) {
            case Fact.Reading reading -> count(reading.call(), new Fact.Question(false, reading.reach()), true);
            case Fact.LookUp lookUp -> count(lookUp.call(), new Fact.Question(true, lookUp.reach()), true);
            case Fact.Unanswered failed -> {
                if (failed.question() instanceof Fact.Question question) count(failed.call(), question, false);
            }
            default -> {}
        }
    }

    void judge(Verdict verdict) {
        bySort.forEach((sort, outcomes) -> {
            long answered = outcomes.answered().sum();
            long failed = outcomes.failed().sum();
            verdict.require(
                    Promise.READS_ARE_ANSWERED,
                    failed < FEWEST_FAILURES || failed <= answered,
                    () -> "while the cluster was whole, %,d %s failed and %,d were answered"
                            .formatted(failed, sort, answered));
        });
    }

    private void count(Call call, Fact.Question question, boolean answered) {
        if (!survey.wasWholeThroughout(call)) return;
        for (String sort : List.of(
                "reads on " + call.node(),
                "reads by route " + call.route(),
                question.reach().name() + (question.lookUp() ? " look-ups" : " reads"))) {
            Outcomes outcomes = bySort.computeIfAbsent(sort, _ -> new Outcomes(new LongAdder(), new LongAdder()));
            (answered ? outcomes.answered() : outcomes.failed()).increment();
        }
    }
}
