package io.kestrel.lab.bench.fleet;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.lab.bench.audit.NodeCopy;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Times how far this machine's read replicas lag, on one clock: from asking a voter for a fresh head until a replica
 * answers a read that reaches it. That is a little more than the lag itself.
 */
final class LagProbe implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int WARM_UP_READS = 400;
    private static final int WARM_UP_WAVE = 20;

    private final NodeHandle voter;
    private final List<NodeHandle> replicas;

    LagProbe(ClientRuntime runtime, String voterAddress, List<FleetNode> nodes) {
        voter = NodeHandle.open(runtime, voterAddress);
        replicas =
                nodes.stream().map(node -> NodeHandle.open(runtime, node.grpc)).toList();
    }

    /** Each replica of a large fleet gets a read or two a second, and would take all of the run to compile its code. */
    void warmUp() {
        voter.read(NodeCopy.HEAD, TIMEOUT).handle((_, _) -> true).join();
        for (int done = 0; done < WARM_UP_READS; done += WARM_UP_WAVE) {
            Read read = Read.of(
                            Selection.latest(Query.ALL),
                            Selection.latest(Query.tagged("seat:" + done)),
                            Selection.count(Query.tagged("fan:" + done)))
                    .with(Consistency.ANY);
            replicas.stream()
                    .flatMap(replica -> IntStream.range(0, WARM_UP_WAVE)
                            .mapToObj(_ -> replica.read(read, TIMEOUT).handle((_, _) -> true)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    Waits measure(Duration length) {
        var lag = new Waits();
        List<CompletableFuture<?>> probes = new ArrayList<>();
        long endNanos = System.nanoTime() + length.toNanos();
        for (int round = 0; endNanos - System.nanoTime() > 0; round++) {
            // A few at a time, so that the probes do not queue behind each other.
            List<NodeHandle> some = share(round % 4);
            long askedNanos = System.nanoTime();
            probes.add(voter.read(NodeCopy.HEAD, TIMEOUT)
                    .thenCompose(fresh -> probe(some, fresh.head(), askedNanos, lag))
                    .exceptionally(_ -> {
                        lag.neverAnswered(some.size());
                        return null;
                    }));
            Pacer.sleep(INTERVAL);
        }
        probes.forEach(CompletableFuture::join);
        return lag;
    }

    private List<NodeHandle> share(int quarter) {
        return IntStream.range(0, replicas.size())
                .filter(i -> i % 4 == quarter)
                .mapToObj(replicas::get)
                .toList();
    }

    private static CompletableFuture<Void> probe(List<NodeHandle> some, Position head, long askedNanos, Waits lag) {
        return CompletableFuture.allOf(some.stream()
                .map(replica -> replica.read(NodeCopy.HEAD.with(Consistency.atLeast(head)), TIMEOUT)
                        .handle((_, failure) -> {
                            if (failure == null) lag.answered(System.nanoTime() - askedNanos);
                            else lag.neverAnswered(1);
                            return true;
                        }))
                .toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        voter.close();
        replicas.forEach(NodeHandle::close);
    }
}
