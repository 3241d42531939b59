package io.kestrel.cli.process;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EncodedAppend;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Event;
import java.util.List;

/** Pausing the followers would leave no such sale, since a leader writes none that no other voter has checked. */
final class UnsentSale {
    private UnsentSale() {}

    /** As if the leader, which is dead, had died between writing it and sending it. */
    static void leaveWith(LocalNode leader, List<Event> events) {
        try (SegmentLog log = SegmentLog.open(leader.dataDir().resolve("log"), LogOptions.defaults())) {
            LargestEntries.write(log, List.of(EncodedAppend.of("unsent", events)), List.of());
        }
    }
}
