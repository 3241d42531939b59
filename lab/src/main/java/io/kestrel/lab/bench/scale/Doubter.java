package io.kestrel.lab.bench.scale;

import io.kestrel.client.ClientRuntime;
import io.kestrel.client.KestrelClient;
import io.kestrel.client.NodeHandle;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.lab.bench.audit.Ledger;
import io.kestrel.lab.bench.load.ApplicationServers;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.cluster.LocalNode;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.ReadResult;
import io.kestrel.model.Selection;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Keeps reading from a node that is catching up. It may refuse, but whatever it answers must be right. */
final class Doubter implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PACE = Duration.ofMillis(20);

    private final ClientRuntime runtime = ClientRuntime.start(1);
    private final NodeHandle node;
    private final Ledger ledger;
    private final Read ofThePast;
    private final long rightCount;
    private final long headAtStart;
    private final LongAdder answered = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final Thread thread = Thread.ofPlatform().name("bench-doubter").unstarted(this::keepAsking);
    private volatile boolean closed;

    /** Call before the node is started. */
    Doubter(TestBed bed, LocalNode returning) {
        ledger = bed.ledger();
        Selection views = Selection.count(Query.tagged("channel:web"))
                .before(Position.of(ledger.start().value() + 1));
        ofThePast = Read.of(views);
        try (KestrelClient client = bed.newClient(ApplicationServers.DEADLINE)) {
            ReadResult right = client.read(ofThePast);
            rightCount = right.first().count();
            headAtStart = right.head().value();
        }
        node = NodeHandle.open(runtime, returning.spec().grpc(), bed.credentials());
        thread.start();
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
