package io.kestrel.lab.check;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The promised limits, rules and closed keys in a few lines, with the mistakes that a real store could make in them. */
final class ModelStore {
    enum Mistake {
        NONE,
        DECLINE_IS_NOT_RECORDED,
        RULE_APPLIES_LATE,
        BALANCE_IGNORES_THE_WINDOW,
        BALANCE_MAY_GO_BELOW_ZERO,
        SWAP_COUNTS_ONLY_WHAT_IT_TAKES
    }

    private final Mistake mistake;
    private final List<Fact.Logged> log;
    private final Map<String, Answer> answerByKey = new HashMap<>();
    private @Nullable CapRule rule;
    private @Nullable CapRule ruleInForce;
    private int committed;

    ModelStore(Mistake mistake, List<Fact.Logged> log) {
        this.mistake = mistake;
        this.log = log;
        committed = log.size();
    }

    void setRule(@Nullable CapRule next) {
        rule = next;
        if (mistake != Mistake.RULE_APPLIES_LATE) ruleInForce = next;
    }

    /** Ends a batch. Until then its events are in the window. */
    void commit() {
        committed = log.size();
        ruleInForce = rule;
    }

    Answer append(Fact.Member append) {
        Answer known = answerByKey.get(append.key());
        if (known instanceof Answer.Committed first) return new Answer.Committed(first.first(), first.last(), true);
        if (known instanceof Answer.Declined first) return new Answer.Declined(first.ground(), true);
        Answer.Ground ground = groundAgainst(append);
        Answer answer = ground == null ? write(append) : new Answer.Declined(ground, false);
        if (ground == null || mistake != Mistake.DECLINE_IS_NOT_RECORDED) answerByKey.put(append.key(), answer);
        return answer;
    }

    private Answer write(Fact.Member append) {
        long first = log.size() + 1L;
        for (int i = 0; i < append.events().length; i++) {
            Labels event = append.labels().get(i);
            log.add(new Fact.Logged(first + i, 1_000, event.type(), event.tags(), append.events()[i]));
        }
        return new Answer.Committed(first, log.size(), false);
    }

    /** Each append here has one tag, and takes with Held and returns with Released. */
    private Answer.@Nullable Ground groundAgainst(Fact.Member append) {
        String tag = append.labels().getFirst().tags().getFirst();
        long balance = log.subList(0, mistake == Mistake.BALANCE_IGNORES_THE_WINDOW ? committed : log.size()).stream()
                .filter(event -> event.tags().contains(tag))
                .mapToLong(event -> event.type().equals("Held") ? 1 : -1)
                .sum();
        long taken = append.labels().stream()
                .filter(event -> event.type().equals("Held"))
                .count();
        long change = mistake == Mistake.SWAP_COUNTS_ONLY_WHAT_IT_TAKES && taken > 0
                ? taken
                : 2 * taken - append.labels().size();
        LongPredicate breaks = atMost -> change > 0
                ? balance + change > atMost
                : change < 0 && balance + change < 0 && mistake != Mistake.BALANCE_MAY_GO_BELOW_ZERO;
        for (Cap cap : append.caps()) {
            if (breaks.test(cap.atMost())) return new Answer.Ground(0, null, null, balance, cap.atMost(), log.size());
        }
        CapRule applied = ruleInForce;
        if (applied == null || !tag.startsWith(applied.tag()) || !breaks.test(applied.atMost())) return null;
        return new Answer.Ground(null, applied.name(), tag, balance, applied.atMost(), log.size());
    }
}
