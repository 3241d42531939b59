package io.kestrel.lab.bench.interfaces;

import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import java.util.List;
import java.util.Map;

/** An append with no condition. Its answer is the position of its last event. */
record Appending(Inputs inputs, Ledger ledger) implements Operation<Appending.Write> {
    record Write(List<Event> events) implements Call {
        @Override
        public String make(Caller caller) {
            return Long.toString(caller.append(events));
        }

        @Override
        public Map<String, Object> toJson() {
            return HttpBodies.events(events);
        }
    }

    @Override
    public String name() {
        return "append";
    }

    @Override
    public Write next() {
        return new Write(inputs.append(inputs.skewedTag("account")));
    }

    @Override
    public void check(List<Write> calls, List<Answer> answers) {
        for (int i = 0; i < calls.size(); i++) {
            String last = answers.get(i).value();
            if (last == null) ledger.inDoubt(calls.get(i).events);
            else acknowledge(ledger, calls.get(i).events, Long.parseLong(last));
        }
    }

    static void acknowledge(Ledger ledger, List<Event> events, long last) {
        Position first = Position.of(Math.max(0, last - events.size() + 1));
        ledger.acknowledged(new AppendResult.Committed(first, Position.of(last), false), events);
    }
}
