package io.kestrel.lab.cli.simulation;

import io.kestrel.lab.check.Call;
import io.kestrel.node.admission.Charge;
import io.kestrel.node.admission.MemoryAccount;
import io.kestrel.node.api.Caller;
import io.kestrel.node.work.Unavailable;
import io.kestrel.protocol.CallOrder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Does for the clients what a gateway does: it charges a call, hands it to a node, and tells them if that node dies. */
final class Doors {
    private static final int CLIENTS = 12;
    private static final int TOKENS = 3;
    private static final int HANG_UP_ODDS = 100;

    /** One call. It has a result or a failure. */
    record Reply<T>(
            Call call,
            long timeoutMillis,
            @Nullable T result,
            @Nullable Throwable failure) {}

    record Connection(Node node, int client) {}

    /** The call's node ended before it answered. */
    static final class Died extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private record Open(Node node, Runnable onDeath) {}

    private final World world;
    private final Cluster cluster;
    private final Map<Connection, MemoryAccount.Share> shares = new HashMap<>();
    private final Map<Connection, MemoryAccount.Group> groups = new HashMap<>();
    private final SequencedMap<Long, Open> open = new LinkedHashMap<>();
    private long calls;

    Doors(World world, Cluster cluster) {
        this.world = world;
        this.cluster = cluster;
        cluster.onDeath(dead -> List.copyOf(open.values()).stream()
                .filter(call -> call.node.equals(dead))
                .forEach(call -> call.onDeath.run()));
    }

    int openCalls() {
        return open.size();
    }

    /** The node may have ended, if all have. */
    Connection connect() {
        List<Node> nodes = cluster.nodes();
        return new Connection(
                world.dice.pick(nodes.isEmpty() ? cluster.everyNode() : nodes), world.dice.below(CLIENTS));
    }

    <T> void call(
            Connection to,
            long bytes,
            @Nullable CallOrder order,
            Function<Caller, CompletableFuture<T>> request,
            Consumer<Reply<T>> onReply) {
        long number = ++calls;
        long startMicros = world.time.micros();
        long timeoutMillis = world.isStormy ? world.dice.among(3, 40, 300, 2000, 2000, 2000, 2000, 15_000) : 2000;
        BiConsumer<@Nullable T, @Nullable Throwable> reply = (result, failure) -> {
            if (open.remove(number) == null) return;
            var call = new Call(to.node.machine.toString(), Call.Route.DIRECT, startMicros, world.time.micros() + 1);
            world.time.after(
                    1000 + cluster.network.latency(),
                    () -> onReply.accept(new Reply<>(call, timeoutMillis, result, failure)));
        };
        open.put(number, new Open(to.node, () -> reply.accept(null, new Died())));
        SeededProcess process = to.node.process;
        if (!process.isAlive()) reply.accept(null, new Died());
        process.run("gateway", cluster.network.latency(), () -> {
            MemoryAccount.Share share = shareOf(to);
            if (!(share.tryCharge(bytes) instanceof Charge charge)) {
                world.count("overload: the account was full");
                reply.accept(null, Unavailable.overloaded());
                return;
            }
            long client = Caller.clientOf((long) (to.client % TOKENS) << 48, to.client);
            var caller =
                    new Caller(client, process.nanoTime() + timeoutMillis * Timeline.MILLISECOND, charge, "", order);
            var _ = request.apply(caller).whenComplete((result, failure) -> {
                charge.release();
                reply.accept(result, failure instanceof CompletionException ? failure.getCause() : failure);
            });
            if (world.strikes(HANG_UP_ODDS) && shares.remove(to, share)) share.close();
        });
    }

    private MemoryAccount.Share shareOf(Connection connection) {
        return shares.computeIfAbsent(
                connection,
                _ -> groups.computeIfAbsent(
                                new Connection(connection.node, connection.client % TOKENS),
                                _ -> connection.node.memory.newGroup(true))
                        .newShare());
    }
}
