package io.kestrel.lab.bench.scale;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Keeps reading from a node that is catching up. It may refuse, but whatever it answers must be right. */
final class CatchUpReader implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PACE = Duration.ofMillis(20);

    private final ClientRuntime runtime = ClientRuntime.start(1);
    private final NodeHandle node;
    private final KestrelClient cluster;
    private final Ledger ledger;
    private final Read ofThePast;
    private final long rightCount;
    private volatile long headAtStart;
    private final LongAdder answered = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final Thread thread =
            Thread.ofPlatform().name("bench-catch-up-reader").unstarted(this::keepAsking);
    private volatile boolean closed;

    CatchUpReader(TestBed bed, String address) {
        ledger = bed.ledger();
        Selection views = Selection.count(Query.tagged("channel:web"))
                .before(ledger.start().next());
        ofThePast = Read.of(views);
        cluster = bed.newClient(ApplicationServers.DEADLINE);
        rightCount = cluster.read(ofThePast).first().count();
        node = NodeHandle.open(runtime, address, bed.credentials());
    }

    /** Call as the node is started. */
    void start() {
        headAtStart = cluster.read(ofThePast).head().value();
        thread.start();
    }

    /** Null if the node does not answer. */
    @Nullable
    NodeStatus status() {
        return node.status(TIMEOUT).exceptionally(_ -> null).join();
    }

    long answered() {
        return answered.sum();
    }

    long refused() {
        return refused.sum();
    }

    @Override
    public void close() {
        closed = true;
        Pacer.await(() -> !thread.isAlive(), TIMEOUT.multipliedBy(3));
        node.close();
        cluster.close();
        runtime.close();
    }

    private void keepAsking() {
        while (!closed) {
            ask(Consistency.FRESH, ledger.highestAcknowledged());
            // Even a read that accepts any age must not be served from the old disk.
            ask(Consistency.atLeast(Position.of(0)), headAtStart);
            Pacer.sleep(PACE);
        }
    }

    private void ask(Consistency consistency, long leastHead) {
        ReadResult answer = node.read(ofThePast.with(consistency), TIMEOUT)
                .exceptionally(_ -> null)
                .join();
        (answer == null ? refused : answered).increment();
        if (answer == null
                || (answer.head().value() >= leastHead && answer.first().count() == rightCount)) return;
        ledger.wrongAnswer("the returning node counted %d as of %s; right is %d, as of %d or later"
                .formatted(answer.first().count(), answer.head(), rightCount, leastHead));
    }
}
