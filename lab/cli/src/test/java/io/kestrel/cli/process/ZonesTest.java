package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.Member;
import io.kestrel.model.TreeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each letter is one node's zone. */
class ZonesTest extends RealProcessTest {
    @Test
    void salesSurviveTheLossOfTheLeadersZoneAndTheLeadReturnsToIt() {
        start(inZones("aabbc", options(5), "--leader-zone", "b"));
        List<LocalNode> preferred = List.of(cluster.node("n3"), cluster.node("n4"));
        Buyers buyers = startBuyers();
        kestrel("member", "transfer-leader", "n3");
        await("a leader in zone b", () -> preferred.contains(cluster.leader()));
        assertThat(kestrel("status").out()).containsPattern("b +n3, n4").doesNotContain("warns");

        preferred.forEach(LocalNode::kill);
        buyers.awaitMoreSales();
        preferred.forEach(LocalNode::loseSeal);
        preferred.forEach(LocalNode::start);

        await("a leader in zone b again", () -> preferred.contains(cluster.leader()));
        buyers.awaitMoreSales();
        cluster.awaitReady();
        audit(buyers);
    }

    @Test
    void aZoneThatHoldsAMajorityShowsInTheStatusAndTheMetrics() {
        start(inZones("aab", options(3)));
        LocalNode node = cluster.node("n3");

        node.await(
                "every zone",
                status -> status.members().stream().map(Member::zone).toList().equals(List.of("a", "a", "b")));

        assertThat(kestrel("status").out()).contains("n3 warns: Zone a holds 2 of the 3 voters");
        assertThat(node.http().metric("kestrel_zone_critical")).hasValue(1);
    }

    @Test
    void onlyOneReplicaOfAZoneWithoutVotersIsFedFromOutsideIt() {
        String zones = "abczzz";
        // Every voter has room for all of them, at the least depth.
        start(inZones(zones, options(3).replicas(3), "--fan-out", "32"));
        Buyers buyers = startBuyers();

        await(
                "two parents in zone z",
                () -> cluster.replicas().stream()
                                .filter(replica ->
                                        TreeStatus.of(replica.awaitReady()).parent() instanceof String parent
                                                && zoneOf(zones, parent).equals("z"))
                                .count()
                        == 2);

        for (LocalNode node : cluster.nodes())
            node.await(
                    "every member with its zone",
                    status -> status.members().stream()
                                    .filter(member -> member.isIn(zoneOf(zones, member.id())))
                                    .count()
                            == zones.length());
        audit(buyers);
    }

    private static ClusterOptions inZones(String zones, ClusterOptions options, String... more) {
        return options.customise(
                node -> node.plusArguments("--zone", zoneOf(zones, node.id())).plusArguments(more));
    }

    private static String zoneOf(String zones, String id) {
        return String.valueOf(zones.charAt(Integer.parseInt(id.substring(1)) - 1));
    }
}
