package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Event;
import io.kestrel.model.Limit;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Query;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A node that is held to the previous entry format stands for an earlier release. */
class RollingUpgradeTest extends RealProcessTest {
    private static final int OLD = PreviousRelease.NEWEST_FORMAT;
    private static final List<String> HELD_BACK = List.of("--max-entry-format", String.valueOf(OLD));

    @Test
    void theClusterSellsThroughoutAndUsesTheNewFormatOnlyWhenEveryVoterReadsIt() {
        start(options(3).replicas(1).customise(RollingUpgradeTest::previousRelease));
        Buyers buyers = startBuyers();
        LocalNode last = cluster.node("n3");

        for (String id : List.of("r4", "n1", "n2")) {
            restart(cluster.node(id), RollingUpgradeTest::newestRelease, buyers);
            assertStillOld();
        }
        // The way back is still open.
        restart(cluster.node("n2"), RollingUpgradeTest::previousRelease, buyers);
        restart(last, RollingUpgradeTest::newestRelease, buyers);
        assertStillOld();
        restart(cluster.node("n2"), RollingUpgradeTest::newestRelease, buyers);

        cluster.nodes()
                .forEach(node -> node.await("at the new format", status -> formatIn(status) == EntryFormat.NEWEST));
        assertThat(client().append(overTheLimit("closed"))).isInstanceOf(AppendResult.Declined.class);
        cluster.leader().restart();
        assertThat(client().append(overTheLimit("closed")))
                .isInstanceOfSatisfying(
                        AppendResult.Declined.class,
                        again -> assertThat(again.duplicate()).isTrue());
        cluster.awaitReady();

        // Now it is closed, for a voter and for a read replica.
        for (LocalNode node : List.of(last, cluster.node("r4"))) {
            node.stop();
            node.reconfigure(RollingUpgradeTest::previousRelease);
            node.start();
            assertThat(node.awaitExit()).isEqualTo(ExitCode.FAILED);
            assertThat(node.output()).contains("too old", "Nothing was changed");
            buyers.awaitMoreSales();
            node.reconfigure(RollingUpgradeTest::newestRelease);
            node.start();
            node.awaitReady();
        }
        audit(buyers);
    }

    private void assertStillOld() {
        for (LocalNode node : cluster.nodes())
            assertThat(formatIn(node.awaitReady())).isEqualTo(OLD);
    }

    private static void restart(LocalNode node, UnaryOperator<NodeSpec> release, Buyers buyers) {
        node.stop();
        buyers.awaitMoreSales();
        node.reconfigure(release);
        node.start();
        node.awaitReady();
        buyers.awaitMoreSales();
    }

    private static Append overTheLimit(String key) {
        return Append.of(Event.of("CodeUsed", "code:none"))
                .within(Limit.atMost(0, Query.tagged("code:none")))
                .withKey(key);
    }

    private static int formatIn(NodeStatus status) {
        return Integer.parseInt(String.valueOf(status.details().get("entryFormat")));
    }

    private static NodeSpec previousRelease(NodeSpec spec) {
        return spec.withArguments(HELD_BACK);
    }

    private static NodeSpec newestRelease(NodeSpec spec) {
        return spec.withArguments(List.of());
    }
}
