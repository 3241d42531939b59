package io.kestrel.node.followup;

import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.poll.CrossCheck;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.NodeEnvironment;
import io.kestrel.node.work.Workers;
import java.time.Duration;

/** What follow-ups are resolved with. They share the account and the threads of requests. */
public record FollowUpTools(LocalState state, MemoryAccount memory, CrossCheck crossCheck, Workers workers) {
    /** All follow-ups count as one client, with a token of its own. */
    private static final long CLIENT = Caller.clientOf(Long.MAX_VALUE, 0);

    NodeEnvironment env() {
        return workers.env();
    }

    Caller callerWithin(Duration timeout, Charge charge) {
        return new Caller(CLIENT, env().nanoTime() + timeout.toNanos(), charge);
    }
}
