package io.kestrel.client;

import io.kestrel.model.AddressList;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Group;
import io.kestrel.model.KeyLookup;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One node, one attempt: no retries, no last-seen position, and no history unless it is given one. It shows exactly what that node says,
 * for tests and tools. An append that never left this process is Refused; one that did and got no answer is Unknown.
 */
public final class NodeHandle implements AutoCloseable {
    private final String address;
    private final Route route;

    private NodeHandle(String address, Route route) {
        this.address = address;
        this.route = route;
    }

    public static NodeHandle open(ClientRuntime runtime, String address) {
        return open(runtime, address, Credentials.none());
    }

    /** Connects when first used, and again after any failure. */
    public static NodeHandle open(ClientRuntime runtime, String address, Credentials credentials) {
        return open(runtime, address, credentials, null);
    }

    /** @param history if given, a node of any other turns each call away */
    public static NodeHandle open(
            ClientRuntime runtime, String address, Credentials credentials, @Nullable UUID history) {
        Route route = new SingleRoute(runtime.nextLoop(), AddressList.requireAddress(address), credentials, history);
        route.start();
        return new NodeHandle(address, route);
    }

    public String address() {
        return address;
    }

    public CompletableFuture<AppendResult> append(Append append, Duration timeout) {
        return route.append(append, AppendCall.Options.of(TagOrder.Mode.ANY_ORDER), timeout);
    }

    public CompletableFuture<List<AppendResult>> append(Group group, Duration timeout) {
        return route.append(group, AppendCall.Options.of(TagOrder.Mode.ANY_ORDER), timeout);
    }

    public CompletableFuture<AppendResult> abandon(String key, Duration timeout) {
        return route.abandon(key, timeout);
    }

    /** The node's one answer, which it may cut short for its size. */
    public CompletableFuture<ReadResult> read(Read read, Duration timeout) {
        return route.read(read, timeout);
    }

    public CompletableFuture<KeyLookup> lookUp(String key, Consistency consistency, Duration timeout) {
        return route.lookUp(key, consistency, timeout);
    }

    public Scan scan(Selection selection, Consistency consistency) {
        return new Scan(route, selection, consistency, Duration.ZERO);
    }

    /** Fails with an {@link UnavailableException} where a client's would move to another node. */
    public Subscription subscribe(Query query, Position after) {
        return new Subscription(route, query, after);
    }

    public CompletableFuture<NodeStatus> status(Duration timeout) {
        return admin(timeout).status();
    }

    /** Empty unless the address's name lists several hosts. A silent one has no status, and one that cannot be reached is left out. */
    public CompletableFuture<Map<String, Optional<NodeStatus>>> statusOfEachHost(Duration timeout) {
        return SharedName.hearOnce(route, address, timeout);
    }

    public ConsumerClient consumers(Duration timeout) {
        return new ConsumerClient(route, timeout);
    }

    public Admin admin(Duration timeout) {
        return new Admin(route, timeout);
    }

    @Override
    public void close() {
        route.close();
    }
}
