package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Append;
import io.kestrel.model.AppendResult.Committed;
import io.kestrel.model.AppendResult.Conflict;
import io.kestrel.model.AppendResult.Invalid;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was acknowledged is there after every node has been down at once. */
class RestartTest extends RealProcessTest {
    @ParameterizedTest(name = "{0} voters")
    @ValueSource(ints = {1, 3, 5})
    void everySaleSurvivesWhenAllNodesAreKilledUnderLoad(int voters) {
        start(voters);
        Buyers buyers = startBuyers();

        cluster.killAllAndLoseSeals();
        cluster.startAll();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void aRestartTakesUpFromItsCheckpointAndIndexFiles() {
        start(options(3).customise(spec -> spec.plusArguments("--size", "tiny")));
        Buyers buyers = startBuyers();
        LocalNode node = cluster.followers().getFirst();
        long applied = detail(node, "appliedIndex");
        await("a checkpoint past that", () -> {
            buyers.awaitMoreSales();
            node.restart();
            return detail(node, "bootIndex") >= applied;
        });

        assertThat(detail(node, "indexRebuilds")).isZero();
        audit(buyers);
    }

    @Test
    void keysAndConditionsReachBackThroughACrashAndAPoliteStop() {
        start(3);
        Append sale = sale("A1", "ada");
        Committed first = committed(client().append(sale));

        for (Runnable outage : List.<Runnable>of(cluster::killAll, cluster::stopAll)) {
            outage.run();
            cluster.nodes().forEach(LocalNode::loseSeal);
            cluster.startAll();
            for (LocalNode node : cluster.nodes()) {
                assertThat(at(node).settle(sale)).isEqualTo(new Committed(first.first(), first.last(), true));
                assertThat(at(node).settle(sale("A1", "bo"))).isInstanceOf(Conflict.class);
                assertThat(at(node).settle(sale("A2", "ada").withKey(sale.key())))
                        .isInstanceOfSatisfying(
                                Invalid.class,
                                invalid -> assertThat(invalid.kind()).isEqualTo(Invalid.Kind.KEY_REUSED));
            }
        }

        assertThat(logOfEveryNode()).hasSize(1);
    }

    private static long detail(LocalNode node, String name) {
        return Long.parseLong(String.valueOf(node.awaitReady().details().get(name)));
    }
}
