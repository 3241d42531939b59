package io.kestrel.lab.bench.interfaces;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the part of a history that lies between two times. Its answer is the {@link Digest}. */
final class Ranging implements Operation<Ranging.Range> {
    record Range(String tag, TimeRange times) implements Call {
        @Override
        public String make(Caller caller) {
            return Digest.of(caller.read(Selection.events(Query.tagged(tag)).during(times)));
        }

        @Override
        public Map<String, Object> toJson() {
            return Map.of("tag", tag, "since", times.sinceMillis(), "until", times.untilMillis());
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private final KestrelClient observer;
    private final Map<String, List<StoredEvent>> histories = new HashMap<>();

    Ranging(Inputs inputs, Ledger ledger, KestrelClient observer) {
        this.inputs = inputs;
        this.ledger = ledger;
        this.observer = observer;
    }

    @Override
    public String name() {
        return "by-time";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Range next() {
        String tag = inputs.history().tag();
        long one = inputs.oneOf(history(tag)).timestampMillis();
        long other = inputs.oneOf(history(tag)).timestampMillis();
        return new Range(tag, new TimeRange(Math.min(one, other), Math.max(one, other) + 1));
    }

    private List<StoredEvent> history(String tag) {
        return histories.computeIfAbsent(tag, new JavaCaller(observer)::read);
    }

    @Override
    public void check(List<Range> calls, List<Answer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            Range call = calls.get(i);
            String wanted = Digest.of(history(call.tag).stream()
                    .filter(stored -> stored.timestampMillis() >= call.times.sinceMillis()
                            && stored.timestampMillis() < call.times.untilMillis())
                    .toList());
            if (answers.get(i).value() instanceof String digest && !digest.equals(wanted))
                ledger.wrongAnswer("%s gave the events %s, not %s".formatted(call, digest, wanted));
        }
    }
}
