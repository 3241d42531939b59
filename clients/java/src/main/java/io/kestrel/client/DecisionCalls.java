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
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The calls that decisions make.
 *
 * @param onlyIn if it is set, they are sent to no other history
 */
record DecisionCalls(ClusterRoute route, @Nullable UUID onlyIn) implements Store {
    @Override
    public void append(Group group, boolean abandons, long deadlineNanos, Receiver<List<AppendResult>> receiver) {
        start(new AppendCall(route, group, abandons, deadlineNanos, receiver).withOwnPositions());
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
        call.onlyIn = onlyIn;
        route.startAtOnce(call);
    }
}
