package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.audit.Ledger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A fresh sum of what {@link Charging} has charged to a card. */
final class Summing implements Operation<Summing.Sum> {
    record Sum(String card) implements Call {
        @Override
        public String make(Caller caller) {
            return caller.sum(card).toString();
        }

        @Override
        public Map<String, Object> toJson() {
            return Map.of("tag", card);
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private final Map<String, Long> acknowledged = new HashMap<>();
    private final Map<String, Long> inDoubt = new HashMap<>();

    Summing(Inputs inputs, Ledger ledger) {
        this.inputs = inputs;
        this.ledger = ledger;
    }

    void expect(String card, long amount, boolean wasAcknowledged) {
        (wasAcknowledged ? acknowledged : inDoubt).merge(card, amount, Long::sum);
    }

    @Override
    public String name() {
        return "sum";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Sum next() {
        return new Sum(inputs.skewedTag("card"));
    }

    @Override
    public void check(List<Sum> calls, List<Answer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            String card = calls.get(i).card;
            if (!(answers.get(i).value() instanceof String sum)) continue;
            long beyond = Long.parseLong(sum) - acknowledged.getOrDefault(card, 0L);
            if (beyond < 0 || beyond > inDoubt.getOrDefault(card, 0L))
                ledger.wrongAnswer("the sum of %s was %s, not %s".formatted(card, sum, acknowledged.get(card)));
        }
    }
}
