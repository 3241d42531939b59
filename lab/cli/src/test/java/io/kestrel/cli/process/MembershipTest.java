package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The {@code member} commands, in the middle of a sale. */
class MembershipTest extends RealProcessTest {
    @Test
    void threeVotersGrowToFiveAndThenOutliveTwoFounders() {
        start(3);
        Buyers buyers = startBuyers();

        for (int i = 0; i < 2; i++) {
            LocalNode node = newNode();
            kestrel("member", "add", node.id(), node.spec().peer()).succeeded();
            buyers.awaitMoreSales();
        }
        assertThat(voters()).containsExactlyInAnyOrder("n1", "n2", "n3", "n4", "n5");
        cluster.awaitReady();
        cluster.node("n2").kill();
        cluster.node("n1").kill();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @Test
    void aDeadVoterIsReplacedAndTheNewOneCounts() {
        start(3);
        Buyers buyers = startBuyers();
        cluster.discard(cluster.node("n2"));
        LocalNode n4 = newNode();

        kestrel("member", "replace", "n2", "n4", n4.spec().peer()).succeeded();
        // The guide calls it safe to repeat, and whoever lost the first answer cannot know how far it got.
        kestrel("member", "replace", "n2", "n4", n4.spec().peer()).succeeded();

        assertThat(voters()).containsExactlyInAnyOrder("n1", "n3", "n4");
        n4.awaitReady();
        cluster.node("n1").kill();
        buyers.awaitMoreSales();
        audit(buyers);
    }

    @Test
    void theLeaderIsRemovedAndTheChangeSurvivesAColdStart() {
        start(5);
        Buyers buyers = startBuyers();
        LocalNode leader = cluster.leader();

        kestrel("member", "remove", leader.id()).succeeded();
        // It is left running for a while, since it must not disturb the others.
        buyers.awaitMoreSales();
        cluster.discard(leader);
        buyers.awaitMoreSales();
        cluster.killAllAndLoseSeals();
        cluster.startAll();
        buyers.awaitMoreSales();

        assertThat(voters()).hasSize(4).doesNotContain(leader.id());
        audit(buyers);
    }

    @Test
    void leadershipGoesWhereItIsSent() {
        start(3);
        Buyers buyers = startBuyers();

        for (LocalNode next : cluster.followers()) {
            kestrel("member", "transfer-leader", next.id()).succeeded();
            assertThat(cluster.leader().id()).isEqualTo(next.id());
            buyers.awaitMoreSales();
        }

        audit(buyers);
    }

    @Test
    void mistakesChangeNothing() {
        start(1);

        assertThat(kestrel("member", "remove", "n1").exitCode())
                .as("removing the last voter")
                .isNotZero();
        assertThat(kestrel("member", "transfer-leader", "n7").exitCode()).isNotZero();
        kestrel("member", "replace", "n7", "n8", "127.0.0.1:1").endedWith(ExitCode.INVALID);
        assertThat(kestrel("member", "add", "n2", "127.0.0.1:1", "--timeout", "2")
                        .exitCode())
                .as("adding a node that is not there")
                .isNotZero();

        assertThat(voters()).containsExactly("n1");
        committed(client().append(sale("A1", "ada")));
    }

    private LocalNode newNode() {
        LocalNode node = cluster.addNode();
        node.await("listening", _ -> true);
        return node;
    }

    private List<String> voters() {
        return kestrel("member", "list", "--json")
                .succeeded()
                .json()
                .path("members")
                .valueStream()
                .filter(member -> member.path("voter").asBoolean())
                .map(member -> member.path("id").asText())
                .toList();
    }
}
