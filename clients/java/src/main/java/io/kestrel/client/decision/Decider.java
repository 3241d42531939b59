package io.kestrel.client.decision;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs a client's decisions side by side, each in a {@link Lane} of its own. The exception is a decision whose fact another
 * is about to change: it would only lose to that one, so it waits in that one's lane. A fact that is merely read by many
 * ties nobody together. Applications reach this through the client's {@code decide}.
 *
 * <p>Confined to one thread: the one behind {@code loop}.
 */
public final class Decider {
    final Store store;
    final Executor loop;

    /** The same thread, for the rounds of a crowd. It serves its other calls between any two of them. */
    final Executor yielding;

    /** The lane whose decisions both read and change each of these. */
    final Map<Fact.Subject, Lane> writers = new HashMap<>();

    private @Nullable SpentLimits spent;

    public Decider(Store store, Executor loop, Executor yielding) {
        this.yielding = yielding;
        this.store = store;
        this.loop = loop;
    }

    /** Made on the loop, since a decider is made on its caller's thread, where no class may be loaded. */
    SpentLimits spent() {
        if (spent == null) spent = new SpentLimits();
        return spent;
    }

    void start(PendingDecision<?> call) {
        if (!joinAWriter(call, null)) new Lane(this, call).startRound();
    }

    /** Returns false if no lane but {@code own} is changing any of its facts. */
    boolean joinAWriter(PendingDecision<?> call, @Nullable Lane own) {
        for (int i = 0; i < call.decision.facts.size() && !writers.isEmpty(); i++) {
            Fact.Subject subject = call.decision.facts.get(i).subject;
            Lane lane = writers.get(subject);
            if (lane == null || lane.equals(own)) continue;
            lane.join(call, subject);
            return true;
        }
        return false;
    }
}
