package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.File;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losing the leader costs time, and nothing else. */
class LeaderLossTest extends RealProcessTest {
    @ParameterizedTest(name = "{0} voters")
    @ValueSource(ints = {3, 5})
    void rivalsAreToldTheTruthWhileLeaderAfterLeaderIsKilled(int voters) {
        start(voters);
        Buyers buyers = startBuyers();

        for (int round = 0; round < 2; round++) {
            LocalNode leader = cluster.leader();
            leader.kill();
            buyers.awaitMoreSales();
            leader.start();
            leader.awaitReady();
        }

        audit(buyers);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aLeaderHasALifelineToEachFollowerThatOnlyOneThreadHolds() {
        start(3);
        File threads = new File("/proc/" + cluster.leader().pid() + "/task");

        cluster.leader()
                .await(
                        "two lifelines",
                        _ -> Stream.of(threads.listFiles())
                                        .filter(thread -> new File(thread, "fd").list() instanceof String[] open
                                                && open.length == 4)
                                        .count()
                                >= 2);
    }

    @Test
    void fiveVotersOutliveTwoLeaders() {
        start(5);
        Buyers buyers = startBuyers();

        cluster.leader().kill();
        buyers.awaitMoreSales();
        cluster.leader().kill();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void aFrozenLeaderIsReplacedAndFollowsWhenItWakes() {
        start(3);
        Buyers buyers = startBuyers();
        LocalNode leader = cluster.leader();

        leader.pause();
        buyers.awaitMoreSales();
        leader.resume();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void aRollingRestartFailsNoPurchase() {
        start(3);
        Buyers buyers = startBuyers();

        for (LocalNode node : cluster.nodes()) {
            assertThat(node.stop()).as("the exit code of a polite stop").isZero();
            buyers.awaitMoreSales();
            node.start();
            node.awaitReady();
        }

        audit(buyers);
    }

    @Test
    void aSoldSeatStaysSoldUnderTheNextLeader() {
        start(3);
        LocalNode leader = cluster.leader();
        Position sold = committed(at(leader).settle(sale("A12", "ada"))).last();

        leader.kill();

        assertThat(at(cluster.leader()).settle(sale("A12", "bo")))
                .isEqualTo(new AppendResult.Conflict(new AppendResult.BrokenClause(0, sold)));
    }

    @Test
    void aSubscriptionCarriesOnWhicheverNodeDies() {
        start(3);
        KestrelClient client = client();
        Subscriber subscriber = closedAfterwards(new Subscriber(client.subscribe(Query.ALL, Position.START)));
        Buyers buyers = startBuyers();

        for (LocalNode node : cluster.nodes()) {
            node.kill();
            buyers.awaitMoreSales();
            node.start();
            node.awaitReady();
        }

        subscriber.awaitExactly(audit(buyers));
    }
}
