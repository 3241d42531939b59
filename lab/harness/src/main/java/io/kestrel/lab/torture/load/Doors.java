package io.kestrel.lab.torture.load;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.lab.http.HttpBodies;
import io.kestrel.lab.net.OwnCluster;
import io.kestrel.model.Append;
import io.kestrel.model.Event;
import io.kestrel.model.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every way into the cluster, as its members come and go. */
final class Doors implements AutoCloseable {
    private static final int CONNECTIONS_A_NODE = 4;
    private static final int CLIENTS = 4;

    private final Keyring keys;
    private final Consumer<String> onFalseAnswer;
    private final ClientRuntime runtime;
    private final Queue<NodeHandle> handles = new ConcurrentLinkedQueue<>();
    private final Map<String, List<DirectDoor>> direct = new ConcurrentHashMap<>();
    private final Map<String, Target> targets = new ConcurrentHashMap<>();
    private final Map<String, UnaryDoor> unary = new ConcurrentHashMap<>();
    private final List<ClientDoor> clients = new ArrayList<>();
    private volatile List<HttpDoor> http = List.of();

    Doors(List<Target> targets, Keyring keys, int threads, Consumer<String> onFalseAnswer) {
        this.onFalseAnswer = onFalseAnswer;
        this.keys = keys;
        runtime = ClientRuntime.start(threads);
        targets.forEach(this::add);
        List<String> addresses = OwnCluster.at(
                        targets.stream().map(Target::grpc).toList(), runtime, keys.grpc())
                .parts();
        for (int i = 0; i < CLIENTS; i++)
            clients.add(new ClientDoor(KestrelClient.builder(addresses)
                    .runtime(runtime)
                    .credentials(keys.grpc())
                    .build()));
        loadOwnCode(targets.getFirst(), keys);
    }

    /**
     * On two cores these libraries take seconds to load, and hold the threads on which other errands wait to note that their
     * answers have come. Nothing is sent, so the nodes stay as cold as they were.
     */
    private static void loadOwnCode(Target any, Keyring keys) {
        new UnaryDoor(any, keys).close();
        try {
            HttpBodies.JSON.readTree(HttpBodies.JSON.writeValueAsBytes(HttpBodies.append(Append.of(Event.of("Any")))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    synchronized void add(Target target) {
        targets.put(target.id(), target);
        var history = new NodeHistory(open(target, null), onFalseAnswer);
        direct.put(
                target.id(),
                Stream.generate(() -> new DirectDoor(target.id(), history, oneForEachHistory(target)))
                        .limit(CONNECTIONS_A_NODE)
                        .toList());
        http = Stream.concat(http.stream(), Stream.of(new HttpDoor(target.id(), target.http(), keys, history)))
                .toList();
    }

    private Function<@Nullable UUID, NodeHandle> oneForEachHistory(Target target) {
        Map<Optional<UUID>, NodeHandle> opened = new ConcurrentHashMap<>();
        return named -> opened.computeIfAbsent(Optional.ofNullable(named), _ -> open(target, named));
    }

    private NodeHandle open(Target target, @Nullable UUID history) {
        NodeHandle handle = NodeHandle.open(runtime, target.grpc(), keys.grpc(), history);
        handles.add(handle);
        return handle;
    }

    /** Empty if no node can tell, or has ever shown that cursor's history. */
    Optional<Position> positionOf(long cursor) {
        List<NodeHistory> all =
                nodes().stream().map(node -> to(node, new Dice(0)).history()).toList();
        return all.stream()
                .flatMap(history -> history.positionOf(cursor).stream())
                .findFirst()
                .or(() -> all.stream()
                        .flatMap(history -> history.lastKnownPositionOf(cursor))
                        .findFirst());
    }

    synchronized void remove(String node) {
        http = http.stream().filter(door -> !door.node().equals(node)).toList();
    }

    List<String> nodes() {
        return http.stream().map(HttpDoor::node).toList();
    }

    DirectDoor to(String node, Dice dice) {
        return dice.oneOf(Objects.requireNonNull(direct.get(node)));
    }

    DirectDoor anyDirect(Dice dice) {
        return to(dice.oneOf(http).node(), dice);
    }

    ClientDoor anyClient(Dice dice) {
        return dice.oneOf(clients);
    }

    List<HttpDoor> overHttp() {
        return http;
    }

    Door anyNode(Dice dice) {
        return dice.percent(70) ? anyDirect(dice) : dice.oneOf(http);
    }

    Door any(Dice dice) {
        return dice.percent(60) ? anyDirect(dice) : dice.percent(70) ? anyClient(dice) : dice.oneOf(http);
    }

    /** For load in bulk, which would only measure the HTTP client. */
    Door anyGrpc(Dice dice) {
        return dice.percent(10) ? anyDirect(dice) : anyClient(dice);
    }

    RuleDoor anyForRules(Dice dice) {
        return dice.percent(60) ? anyUnary(dice) : dice.oneOf(http);
    }

    KeylessDoor anyKeyless(Dice dice) {
        return switch (dice.below(4)) {
            case 0 -> anyUnary(dice).keyless();
            case 1 -> anyUnary(dice).asUmaDb();
            case 2 -> dice.oneOf(http).keyless();
            default -> dice.oneOf(http).asDcbSuite();
        };
    }

    private UnaryDoor anyUnary(Dice dice) {
        return unary.computeIfAbsent(
                dice.oneOf(http).node(), node -> new UnaryDoor(Objects.requireNonNull(targets.get(node)), keys));
    }

    @Override
    public void close() {
        unary.values().forEach(UnaryDoor::close);
        clients.forEach(door -> door.client().close());
        handles.forEach(NodeHandle::close);
        http.forEach(HttpDoor::closeIdleConnections);
        runtime.close();
    }
}
