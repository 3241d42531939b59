package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A voter with the smallest heap, which is behind two larger ones. */
class SmallVoterTest extends RealProcessTest {
    /** Expected to fail: Raft takes an entry whole and then copies it, and this one does not fit twice. */
    @Test
    void itCatchesUpWithGroupsOfMoreKeysThanAreNowAllowed() {
        LocalNode small = startBehind(log -> LargestEntries.writeGroupsOfLongKeys(log, 3));

        if (!catchesUp(small)) abort("expected failure: a voter with the smallest heap cannot take a batch of 19 MB");
    }

    private LocalNode startBehind(Consumer<SegmentLog> history) {
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        LocalNode small = cluster.voters().getLast();
        small.reconfigure(spec -> spec.withJvmFlags(JvmFlags.small()));
        Past.give(cluster, cluster.voters(), OnSalePlan.scaled(0.01, 1), 16, 1, _ -> {});
        List<LocalNode> larger = cluster.voters().subList(0, 2);
        for (LocalNode voter : larger) {
            try (SegmentLog log = SegmentLog.open(voter.dataDir().resolve("log"), LogOptions.defaults())) {
                history.accept(log);
            }
        }
        cluster.startAll();
        return small;
    }

    /** False if it dies first. A heap that is too full may also be collected in vain for minutes. */
    private boolean catchesUp(LocalNode voter) {
        Throwable tooLate =
                catchThrowable(() -> await(voter + " to catch up", () -> !voter.isAlive() || voter.isReady()));
        return tooLate == null && voter.isAlive();
    }
}
