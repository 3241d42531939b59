package io.kestrel.lab.torture.load;

import io.kestrel.client.KestrelClient;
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

/** The full client, as applications use it. Its hidden retries must keep the promises too. */
record ClientDoor(KestrelClient client) implements Door {
    @Override
    public String node() {
        return Call.ANY_NODE;
    }

    @Override
    public Call.Route route() {
        return Call.Route.CLIENT;
    }

    @Override
    public List<AppendResult> append(Group group, Duration timeout) {
        return client.withTimeout(timeout).append(group);
    }

    @Override
    public AppendResult abandon(String key, Duration timeout) {
        return client.withTimeout(timeout).abandon(key);
    }

    @Override
    public ReadResult read(Read read, Duration timeout) {
        return client.withTimeout(timeout).read(read);
    }

    @Override
    public Feed subscribe(Query query, Position after) {
        return Feed.of(client.subscribe(query, after));
    }

    @Override
    public KeyLookup lookUp(String key, Consistency consistency, Duration timeout) {
        return client.withTimeout(timeout).lookUp(key, consistency);
    }
}
