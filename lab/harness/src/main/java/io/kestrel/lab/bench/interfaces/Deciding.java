package io.kestrel.lab.bench.interfaces;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Scan;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Consistency;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives out the next number of a counter, for which callers contend. A large decision also reads a whole history. What
 * it read goes into its event, so a wrong fact or a condition that slipped shows in the log.
 */
final class Deciding implements Operation<Deciding.Count> {
    private static final String TYPE = "Counted";

    record Count(String counter, Inputs.@Nullable History history, Event draft) implements Call {
        /** The decision's logic. */
        Event following(Optional<Event> latest, List<Event> found) {
            return numbered(latest.map(Deciding::numberOf).orElse(0L) + 1, Digest.ofData(found));
        }

        private Event expected(long number) {
            return numbered(number, history == null ? Digest.ofData(List.of()) : history.digestOfData());
        }

        private Event numbered(long number, String digest) {
            return draft.withData(number + " " + digest + " " + draft.data().asText());
        }

        @Override
        public String make(Caller caller) {
            return Long.toString(caller.decide(this));
        }

        @Override
        public Map<String, Object> toJson() {
            Map<String, Object> json = new HashMap<>(HttpBodies.events(List.of(draft)));
            json.put("tag", counter);
            if (history != null) json.put("history", history.tag());
            return json;
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private final KestrelClient observer;
    /** Each counter's events in the log, through {@link #seen}. */
    private final Map<String, Long> counts = new HashMap<>();

    private Position seen;

    Deciding(Inputs inputs, Ledger ledger, KestrelClient observer) {
        this.inputs = inputs;
        this.ledger = ledger;
        this.observer = observer;
        seen = ledger.start();
    }

    @Override
    public String name() {
        return "decide";
    }

    @Override
    public Count next() {
        String counter = inputs.skewedTag("counter");
        return new Count(counter, inputs.size() == Size.LARGE ? inputs.history() : null, inputs.event(TYPE, counter));
    }

    @Override
    public void check(List<Count> calls, List<Answer> answers) {
        Map<String, Long> before = new HashMap<>(counts);
        Map<Long, Long> numberAt = readOn();
        for (int i = 0; i < calls.size(); i++) {
            Count call = calls.get(i);
            String value = answers.get(i).value();
            if (value == null) {
                long highest = counts.getOrDefault(call.counter, 0L) + 1;
                for (long number = before.getOrDefault(call.counter, 0L) + 1; number <= highest; number++)
                    ledger.inDoubt(List.of(call.expected(number)));
            } else {
                long position = Long.parseLong(value);
                Appending.acknowledge(ledger, List.of(call.expected(numberAt.getOrDefault(position, 0L))), position);
            }
        }
    }

    /** Returns the number that each new event must have, by its position. */
    private Map<Long, Long> readOn() {
        Map<Long, Long> numberAt = new HashMap<>();
        try (Scan scan = observer.scan(Selection.events(Query.ofTypes(TYPE)).after(seen), Consistency.FRESH)) {
            for (StoredEvent stored : scan) {
                seen = stored.position();
                String counter = stored.event().tags().getFirst();
                long number = counts.merge(counter, 1L, Long::sum);
                numberAt.put(seen.value(), number);
                if (numberOf(stored.event()) != number)
                    ledger.wrongAnswer("the decision at %s gave %s the number %s, not %s"
                            .formatted(seen.value(), counter, numberOf(stored.event()), number));
            }
        }
        return numberAt;
    }

    private static long numberOf(Event event) {
        String data = event.data().asText();
        return Long.parseLong(data, 0, data.indexOf(' '), 10);
    }
}
