package io.kestrel.lab.bench.interfaces;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.FollowUp;
import io.kestrel.model.Query;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An append with a follow-up as large as itself. None falls due during the run, so the status must count each as pending. */
final class Scheduling implements Operation<Scheduling.Hold> {
    private static final Duration DELAY = Duration.ofDays(1);

    record Hold(List<Event> events, String tag) implements Call {
        @Override
        public String make(Caller caller) {
            return Long.toString(caller.append(
                    Append.of(events).followedBy(FollowUp.after(DELAY, events).unless(Query.tagged(tag)))));
        }

        @Override
        public Map<String, Object> toJson() {
            Map<String, Object> json = new HashMap<>(HttpBodies.events(events));
            json.putAll(Map.of("tag", tag, "after", DELAY.toMillis()));
            return json;
        }
    }

    private final Inputs inputs;
    private final Ledger ledger;
    private final KestrelClient observer;
    private long answered;

    Scheduling(Inputs inputs, Ledger ledger, KestrelClient observer) {
        this.inputs = inputs;
        this.ledger = ledger;
        this.observer = observer;
    }

    @Override
    public String name() {
        return "follow-up";
    }

    @Override
    public boolean isNative() {
        return true;
    }

    @Override
    public Hold next() {
        String tag = inputs.skewedTag("basket");
        return new Hold(inputs.append(tag), tag);
    }

    @Override
    public void check(List<Hold> calls, List<Answer> answers) {
        new Appending(inputs, ledger)
                .check(
                        calls.stream()
                                .map(hold -> new Appending.Write(hold.events))
                                .toList(),
                        answers);
        answered += answers.stream().filter(answer -> answer.value() != null).count();
        boolean counted = Pacer.await(
                () -> observer.status().details().get("followUps") instanceof Map<?, ?> totals
                        && totals.get("pending") instanceof Number pending
                        && pending.longValue() >= answered,
                Call.TIMEOUT);
        if (!counted)
            ledger.wrongAnswer("fewer follow-ups are pending than the " + answered + " that were acknowledged");
    }
}
