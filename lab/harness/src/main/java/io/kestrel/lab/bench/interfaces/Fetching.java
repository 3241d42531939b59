package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.model.StoredEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Gets one whole history, by a fresh read or by a new subscription. Its answer is the {@link Digest}. */
record Fetching(Inputs inputs, Ledger ledger, boolean subscribes) implements Operation<Fetching.Fetch> {
    record Fetch(Inputs.History history, boolean subscribes) implements Call {
        @Override
        public String make(Caller caller) {
            if (!subscribes) return Digest.of(caller.read(history.tag()));
            List<StoredEvent> events = new ArrayList<>();
            caller.subscribe(history.tag(), 0, TIMEOUT, event -> events.add(event) && events.size() < history.events());
            return Digest.of(events);
        }

        @Override
        public Map<String, Object> toJson() {
            return Map.of("tag", history.tag(), "count", history.events());
        }
    }

    @Override
    public String name() {
        return subscribes ? "subscribe" : "read";
    }

    @Override
    public Fetch next() {
        return new Fetch(inputs.history(), subscribes);
    }

    @Override
    public void check(List<Fetch> calls, List<Answer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            Inputs.History wanted = calls.get(i).history;
            String digest = answers.get(i).value();
            if (digest != null && !digest.equals(wanted.digest()))
                ledger.wrongAnswer("a %s of %s gave the events %s, not %s"
                        .formatted(name(), wanted.tag(), digest, wanted.digest()));
        }
    }
}
