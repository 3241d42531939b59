package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Member;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Spares on real processes, while seats are sold. */
class SpareSwapTest extends RealProcessTest {
    private void startWithSpares(int voters, int spares, int replaceAfterSeconds, boolean secure) {
        start(options(voters)
                .spares(spares)
                .secure(secure)
                .customise(spec -> spec.plusArguments("--replace-after-seconds", "" + replaceAfterSeconds)));
    }

    private static List<String> votersBy(LocalNode node) {
        return node.status().filter(NodeStatus::ready).stream()
                .flatMap(status -> status.members().stream())
                .filter(Member::voter)
                .map(Member::id)
                .toList();
    }

    private void awaitSwap(LocalNode old, LocalNode spare) {
        await(
                spare + " to replace " + old,
                () -> votersBy(spare) instanceof List<String> now
                        && now.contains(spare.id())
                        && !now.contains(old.id()));
    }

    @Test
    void aClientThatKnowsOnlyTheFoundersFollowsUntilSparesHaveReplacedThemAll() {
        startWithSpares(3, 3, 0, true);
        List<LocalNode> founders = cluster.voters();
        KestrelClient client = closedAfterwards(KestrelClient.builder(cluster.named(
                        founders.stream().map(node -> node.spec().grpc()).toList()))
                .credentials(cluster.credentials())
                .timeout(PATIENCE)
                .build());
        Buyers buyers = closedAfterwards(new Buyers(client));
        await(
                "the spares to be listed",
                () -> kestrel("member", "list").succeeded().out().contains("SPARE"));

        for (LocalNode old : founders) {
            LocalNode spare = cluster.node("s" + (old.spec().number() + 3));
            old.kill();
            buyers.awaitMoreSales();
            kestrel("member", "replace", old.id(), spare.id(), spare.spec().peer())
                    .succeeded();
            awaitSwap(old, spare);
            buyers.awaitMoreSales();
        }

        LocalNode restarted = cluster.node("s4");
        restarted.restart();
        assertThat(restarted.awaitReady().role()).isNotEqualTo(NodeStatus.Role.REPLICA);
        audit(buyers);
    }

    @Test
    void theSwapGoesOnAfterTheLeaderAndTheSpareAreKilledInIt() {
        startWithSpares(3, 1, 0, false);
        Buyers buyers = startBuyers();
        LocalNode spare = cluster.node("s4");
        LocalNode leader = cluster.leader();
        LocalNode old = cluster.followers().getFirst();
        old.kill();
        // One call, which nobody repeats once the leader has gone.
        String order = """
                {"replaced":"%s","id":"s4","peer":"%s"}""".formatted(old.id(), spare.spec().peer());
        Thread.startVirtualThread(() -> {
            try {
                while (leader.http().post("/v1/admin/replace-voter", order).code() != 200) spare.awaitReady();
            } catch (IOException | RuntimeException killed) {
                // That is the point.
            }
        });
        await("the spare to join", () -> spare.output().contains("joins the voters"));

        spare.kill();
        leader.restart();
        spare.start();

        awaitSwap(old, spare);
        buyers.awaitMoreSales();
        audit(buyers);
    }

    @Test
    void amongFiveTheLeaderMakesOneSwapAndTheNextOnceTheDiskIsDeclaredEmptied() {
        startWithSpares(5, 2, 0, false);
        // Only now, so that a node which is slow to start is not taken for dead.
        cluster.stopAll();
        List<LocalNode> dead = List.of(cluster.node("n4"), cluster.node("n5"));
        cluster.nodes()
                .forEach(node -> node.reconfigure(spec -> spec.withArguments(List.of("--replace-after-seconds", "2"))));
        List<LocalNode> living = List.of(cluster.node("n1"), cluster.node("n2"), cluster.node("n3"));
        living.forEach(LocalNode::start);
        cluster.awaitReady();
        Buyers buyers = startBuyers();
        LocalNode first = cluster.node("s6");
        first.start();
        await("a swap", () -> votersBy(first).size() == 5 && votersBy(first).contains("s6"));
        LocalNode replaced = dead.stream()
                .filter(node -> !votersBy(first).contains(node.id()))
                .findAny()
                .orElseThrow();

        LocalNode second = cluster.node("s7");
        second.start();
        String remedy = "kestrel member declare-emptied " + replaced.id();
        await("the warning", () -> kestrel("status").out().contains(remedy));
        second.awaitReady();
        buyers.awaitMoreSales();
        await("the metrics", () -> first.http().metric("kestrel_spares_ready").orElse(0) == 1);
        assertThat(first.http().metric("kestrel_undeclared_disks")).hasValue(1);

        replaced.start();
        replaced.await(
                "told that it has left",
                status -> String.valueOf(status.waitingFor()).contains("not a voter"));
        replaced.kill();
        replaced.wipe();
        assertThat(kestrel("member", "declare-emptied", "n1").err()).contains("still a voter");
        await(
                "the word to be taken",
                () -> kestrel("member", "declare-emptied", replaced.id()).exitCode() == 0);

        await("the second swap", () -> votersBy(second).equals(List.of("n1", "n2", "n3", "s6", "s7")));
        audit(buyers);
    }
}
