package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.lab.bench.plan.OnSalePlan;
import io.kestrel.lab.bench.scale.Past;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.Consistency;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A voter that is thousands of entries behind, and so is paced, with crashes on the way. */
class LongAbsenceTest extends RealProcessTest {
    private static final Selection VIEWS = Selection.count(Query.tagged("channel:web"));

    @Test
    void catchingUpGoesOnAfterACrashOfTheVoterAndOfItsSource() {
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        LocalNode away = cluster.nodes().getLast();
        OnSalePlan plan = OnSalePlan.scaled(0.002, 1);
        Past.give(cluster, List.of(away), plan, 300, 0, _ -> {});
        long head = Past.give(cluster, cluster.allBut(away), plan, 300, 300_000, _ -> {});
        cluster.startAll();

        long kept = durableIndex(away.await("under way", status -> durableIndex(status) > 1));
        away.kill();
        try (SegmentLog log = SegmentLog.open(away.dataDir().resolve("log"), LogOptions.defaults())) {
            assertThat(log.lastIndex()).as("what it had fetched").isGreaterThanOrEqualTo(kept);
            assertThat(log.recovery().mayHaveLostAcknowledgedData()).isFalse();
        }
        away.start();
        away.await("under way again", status -> durableIndex(status) >= kept);
        cluster.leader().restart();

        NodeStatus ready = away.awaitReady();
        assertThat(ready.head().value()).isEqualTo(head);
        assertThat(ready.details().get("indexRebuilds")).hasToString("0");
        cluster.awaitReady();
        long right = at(cluster.nodes().getFirst())
                .read(VIEWS, Consistency.FRESH)
                .first()
                .count();
        assertThat(at(away).read(VIEWS, Consistency.FRESH).first().count())
                .isPositive()
                .isEqualTo(right);
    }

    private static long durableIndex(NodeStatus status) {
        return Long.parseLong(String.valueOf(status.details().getOrDefault("durableIndex", 0)));
    }
}
