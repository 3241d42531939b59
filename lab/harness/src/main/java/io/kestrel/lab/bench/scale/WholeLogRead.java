package io.kestrel.lab.bench.scale;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.ClientRuntime;
import io.kestrel.client.NodeHandle;
import io.kestrel.client.Scan;
import io.kestrel.lab.bench.TestBed;
import io.kestrel.model.Consistency;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import io.kestrel.model.StoredEvent;
import java.time.Duration;

/** A new read view: one client that reads the log from its beginning, from one node, as fast as it can. */
final class WholeLogRead {
    private WholeLogRead() {}

    /** Stops at the end of the log, or after {@code limit}. */
    static double eventsPerSecond(LocalNode node, Duration limit, TestBed bed) {
        long start = System.nanoTime();
        long read = 0;
        try (ClientRuntime runtime = ClientRuntime.start(1);
                NodeHandle handle = NodeHandle.open(runtime, bed.voters().grpcAddress(node), bed.credentials());
                Scan log = handle.scan(Selection.events(Query.ALL), Consistency.FRESH)) {
            for (StoredEvent event : log) {
                if (event.position().value() != ++read) {
                    bed.ledger()
                            .wrongAnswer("a read of the whole log gave position " + event.position() + " in place of "
                                    + read);
                    break;
                }
                if (read % 1024 == 0 && System.nanoTime() - start > limit.toNanos()) break;
            }
        }
        return read / ((System.nanoTime() - start) / 1e9);
    }
}
