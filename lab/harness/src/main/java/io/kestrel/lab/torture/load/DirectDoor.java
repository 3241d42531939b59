package io.kestrel.lab.torture.load;

import io.kestrel.client.NodeHandle;
import io.kestrel.lab.check.Call;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One attempt on one node over gRPC, so that the record holds that node's own answer. */
record DirectDoor(String node, NodeHistory history, Function<@Nullable UUID, NodeHandle> handles) implements Door {
    /** It names no history, so it is for calls with no position. */
    NodeHandle handle() {
        return handles.apply(null);
    }

    @Override
    public Call.Route route() {
        return Call.Route.DIRECT;
    }

    @Override
    public List<AppendResult> append(Group group, Duration timeout) {
        return history.append(named -> handles.apply(named)
                .append(PositionMap.PLAIN.in(group), timeout)
                .join());
    }

    @Override
    public AppendResult abandon(String key, Duration timeout) {
        return handle().abandon(key, timeout).join();
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        return history.ask(named ->
                handles.apply(named).read(PositionMap.PLAIN.in(read), timeout).join());
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        var _ = history.refresh();
        return Feed.of(handles.apply(history.name()).subscribe(query, after));
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        return history.ask(named -> handles.apply(named)
                .lookUp(key, PositionMap.PLAIN.in(consistency), timeout)
                .join());
    }
}
