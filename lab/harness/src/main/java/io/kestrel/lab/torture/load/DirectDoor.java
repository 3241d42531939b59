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

/** One attempt on one node over gRPC, so that the record holds that node's own answer. */
record DirectDoor(String node, NodeHandle handle) implements Door {
    @Override
    public Call.Route route() {
        return Call.Route.DIRECT;
    }

    @Override
    public List<AppendResult> append(Group group, Duration timeout) {
        return handle.append(group, timeout).join();
    }

    @Override
    public AppendResult abandon(String key, Duration timeout) {
        return handle.abandon(key, timeout).join();
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        return handle.read(read, timeout).join();
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        return Feed.of(handle.subscribe(query, after));
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        return handle.lookUp(key, consistency, timeout).join();
    }
}
