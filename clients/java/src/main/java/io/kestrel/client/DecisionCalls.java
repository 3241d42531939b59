package io.kestrel.client;

import io.kestrel.client.decision.Store;
import io.kestrel.client.flow.Receiver;
import io.kestrel.client.flow.Task;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.util.List;

/** The calls that decisions make. */
record DecisionCalls(ClusterRoute route, AppendCall.Options options) implements Store {
    /** A decision with no facts has no clause, and appends as it starts, like any append. Any other comes after its read. */
    @Override
    public void append(Group group, boolean abandons, long deadlineNanos, Receiver<List<AppendResult>> receiver) {
        var call = new AppendCall(route, group, abandons, deadlineNanos, receiver);
        if (group.clauses(0).isEmpty()) call.mode = options.mode();
        start(call.withOwnPositions());
    }

    @Override
    public boolean keepsOrder() {
        return options.mode() == TagOrder.Mode.IN_ORDER;
    }

    @Override
    public void read(Read read, long deadlineNanos, Receiver<ReadResult> receiver) {
        start(new ReadCall.OfEvents(route, read, true, true, deadlineNanos, receiver).withOwnPositions());
    }

    @Override
    public void lookUp(String key, long deadlineNanos, Receiver<KeyLookup> receiver) {
        start(new ReadCall.OfAKey(route, key, Consistency.FRESH, deadlineNanos, receiver));
    }

    @Override
    public void admit(Task task) {
        route.admit(task);
    }

    private void start(Call<?> call) {
        call.onlyIn = options.onlyIn();
        route.startAtOnce(call);
    }
}
