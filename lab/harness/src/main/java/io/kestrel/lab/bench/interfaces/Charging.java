package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Amounts;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.Query;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An append of amounts, with a limit on their sum and a deadline. Its answer is the position of its last event. */
record Charging(Inputs inputs, Ledger ledger, Summing sums) implements Operation<Charging.Charge> {
    record Charge(String card, List<Event> events) implements Call {
        @Override
        public String make(Caller caller) {
            return Long.toString(caller.append(Append.of(events)
                    .within(Limit.atMost(Amounts.MOST, Query.tagged(card)).summing())
                    .notAfter(Instant.now().plus(TIMEOUT))));
        }

        @Override
        public Map<String, Object> toJson() {
            Map<String, Object> json = new HashMap<>(HttpBodies.events(events));
            json.put("tag", card);
            return json;
        }
    }

    @Override
    public String name() {
        return "charge";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Charge next() {
        String card = inputs.skewedTag("card");
        return new Charge(
                card,
                inputs.append(card).stream()
                        .map(event -> event.withAmount(card, event.data().size()))
                        .toList());
    }

    @Override
    public void check(List<Charge> calls, List<Answer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            Charge call = calls.get(i);
            String last = answers.get(i).value();
            if (last == null) ledger.inDoubt(call.events);
            else Appending.acknowledge(ledger, call.events, Long.parseLong(last));
            sums.expect(
                    call.card,
                    call.events.stream()
                            .mapToLong(event -> event.amounts().getOrDefault(call.card, 0L))
                            .sum(),
                    last != null);
        }
    }
}
