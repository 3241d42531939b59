package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Consistency;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.Selection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that returns with an empty or old disk catches up before it votes or answers. */
class RejoinTest extends RealProcessTest {
    /** How long a cluster that must not elect is watched: several election timeouts. */
    private static final Duration WATCH = Duration.ofSeconds(4);

    @Test
    void aWipedLeaderRejoinsUnderLoadWithTheSameCommand() {
        start(3);
        Buyers buyers = startBuyers();
        LocalNode node = cluster.leader();

        node.kill();
        node.wipe();
        node.start();
        node.awaitReady();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @ParameterizedTest(name = "after a reboot: {0}")
    @ValueSource(booleans = {true, false})
    void aRolledBackFollowerRejoinsUnderLoad(boolean rebooted) {
        start(3);
        Buyers buyers = startBuyers();
        LocalNode node = cluster.followers().getFirst();
        Path old = copyOfDisk(node);
        buyers.awaitMoreSales();

        node.kill();
        Folders.copy(old, node.dataDir());
        if (rebooted) node.loseSeal();
        node.start();
        node.awaitReady();
        buyers.awaitMoreSales();

        audit(buyers);
    }

    @ParameterizedTest(name = "after a reboot: {0}")
    @ValueSource(booleans = {true, false})
    void aWipedNodeCannotHelpOneThatMissedASaleToLead(boolean rebooted) {
        start(3);
        theOnlyOtherWitnessOfASaleLosesIt(rebooted, LocalNode::wipe);
    }

    @ParameterizedTest(name = "after a reboot: {0}")
    @ValueSource(booleans = {true, false})
    void aRolledBackNodeCannotHelpOneThatMissedASaleToLead(boolean rebooted) {
        start(3);
        Map<LocalNode, Path> old = new HashMap<>();
        for (LocalNode node : cluster.nodes()) old.put(node, copyOfDisk(node));
        theOnlyOtherWitnessOfASaleLosesIt(
                rebooted, node -> Folders.copy(Objects.requireNonNull(old.get(node)), node.dataDir()));
    }

    /** Their command lines are as old as their disks, so they cannot know. But the sale must stay where it is. */
    @ParameterizedTest
    @ValueSource(strings = {"restarted", "rebooted", "paused"})
    void laterVotersKeepTheirLogsAgainstAMajorityThatNeverKnewThem(String how) {
        start(3);
        List<LocalNode> founders = List.copyOf(cluster.nodes());
        Map<LocalNode, Path> old = new HashMap<>();
        for (LocalNode node : founders) old.put(node, copyOfDisk(node));
        List<LocalNode> added = List.of(cluster.addNode(), cluster.addNode());
        for (LocalNode node : added) {
            if (!node.isAlive()) node.start();
            node.await("it to listen", _ -> true);
            kestrel("member", "add", node.id(), node.spec().advertisedPeer()).succeeded();
        }
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        if (how.equals("paused")) added.forEach(LocalNode::pause);
        founders.forEach(LocalNode::kill);
        if (!how.equals("paused")) added.forEach(LocalNode::stop);
        for (LocalNode node : founders) {
            Folders.copy(Objects.requireNonNull(old.get(node)), node.dataDir());
            node.loseSeal();
            node.start();
        }
        founders.forEach(LocalNode::awaitReady);
        for (int i = 0; i < 40; i++) committed(client().append(sale("B" + i, "bo")));

        if (how.equals("rebooted")) added.forEach(LocalNode::loseSeal);
        added.forEach(how.equals("paused") ? LocalNode::resume : LocalNode::start);

        for (LocalNode node : added) {
            // Until a majority has answered, it can only say that the logs differ.
            await(
                    node + " to judge its log",
                    () -> node.output().contains("do not count it as a voter")
                            || node.output().contains("set aside"));
            assertThat(node.output()).contains("do not count it as a voter").doesNotContain("set aside");
            node.await(
                    "it to say so",
                    status -> String.valueOf(status.waitingFor()).contains("before this node was added"));
        }
    }

    @Test
    void aWipedMajorityStopsAndSaysSo() {
        start(3);
        committed(client().append(sale("A1", "ada")));
        cluster.killAllAndLoseSeals();
        cluster.node("n1").wipe();
        cluster.node("n2").wipe();

        cluster.startAll();

        nothingIsServedBy(cluster.nodes());
        assertThat(kestrel("status").endedWith(ExitCode.UNAVAILABLE).out()).containsPattern("lost|empty");
        assertThat(kestrel("init").exitCode())
                .as("founding anew over a surviving disk")
                .isNotZero();

        assertThat(kestrel("member", "vouch", "n1").endedWith(ExitCode.INVALID).err())
                .contains("after position 0 can be lost", "n3 holds", "entries more", "--accept-loss");
        kestrel("member", "vouch", "n3").succeeded();
        nothingIsServedBy(cluster.nodes());
        kestrel("member", "vouch", "n1", "--accept-loss").succeeded();
        cluster.awaitReady();
        assertThat(client().append(sale("A1", "bo"))).isInstanceOf(AppendResult.Conflict.class);
    }

    @Test
    void emptyNodesFoundNothingUntilInitAndThenOnlyOnce() {
        cluster = closedAfterwards(LocalCluster.prepare(options(3)));
        cluster.startAll();
        nothingIsServedBy(cluster.nodes());
        assertThat(kestrel("status").out()).contains("kestrel init");

        String history =
                kestrel("init", "--json").succeeded().json().path("history").asText();
        committed(client().append(sale("A1", "ada")));

        assertThat(kestrel("init").exitCode()).isNotZero();
        assertThat(kestrel("status", "--json")
                        .succeeded()
                        .json()
                        .path("history")
                        .asText())
                .isEqualTo(history);
        assertThat(logOfEveryNode()).hasSize(1);
    }

    @Test
    void anOperatorVouchesForDisksWhenAMachineIsGoneForGood() {
        start(3);
        Position sold = committed(client().append(sale("A1", "ada"))).last();
        logOfEveryNode();
        cluster.killAllAndLoseSeals();
        List<LocalNode> survivors = cluster.allBut(cluster.node("n3"));
        survivors.forEach(LocalNode::start);
        nothingIsServedBy(survivors);
        assertThat(kestrel("status").out()).contains("kestrel member vouch");

        kestrel("member", "vouch").endedWith(ExitCode.INVALID);
        kestrel("member", "vouch", "n1").succeeded();
        CommandRun.of("member", "vouch", "--connect", cluster.node("n2").spec().grpc())
                .succeeded();

        assertThat(client().append(sale("A1", "bo")))
                .isEqualTo(new AppendResult.Conflict(new AppendResult.BrokenClause(0, sold)));
        committed(client().append(sale("A2", "bo")));
    }

    @Test
    void afterAPowerCutThatTakesAMachineTheOneCommandInTheStatusEndsTheWait() {
        start(3);
        Buyers buyers = startBuyers();
        cluster.killAllAndLoseSeals();
        List<LocalNode> survivors = cluster.allBut(cluster.node("n3"));
        survivors.forEach(LocalNode::start);
        String advice = survivors
                .getFirst()
                .await(
                        "giving advice",
                        status -> String.valueOf(status.waitingFor()).contains("--all"))
                .waitingFor();

        String command = Objects.requireNonNull(advice).split("`")[1];
        assertThat(CommandRun.of(command.substring("kestrel ".length()).split(" "))
                        .succeeded()
                        .out())
                .contains("has gone on as history");

        buyers.awaitMoreSales();
        audit(buyers);
    }

    @Test
    void thatCommandWaitsForAVoterThatAnswersItsPeersButNoClientYet() {
        var proxy = closedAfterwards(new ClientProxy());
        start(options(3).customise(proxy::before));
        cluster.killAllAndLoseSeals();
        proxy.reachOnly("n1");
        cluster.allBut(cluster.node("n3")).forEach(LocalNode::start);
        cluster.node("n1")
                .await(
                        "giving advice",
                        status -> String.valueOf(status.waitingFor()).contains("--all"));

        CompletableFuture.delayedExecutor(WATCH.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread)
                .execute(proxy::reachAll);
        CommandRun run = CommandRun.of("member", "vouch", "--all", "--connect", proxy.addressOf("n1"));

        assertThat(run.succeeded().out()).contains("has gone on as history");
        cluster.allBut(cluster.node("n3")).forEach(LocalNode::awaitReady);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void bothSurvivorsRestartUnderLoadBesideADeadVoter() {
        start(3);
        Buyers buyers = startBuyers();
        LocalNode dead = cluster.leader();
        dead.kill();

        for (LocalNode survivor : cluster.allBut(dead)) {
            buyers.awaitMoreSales();
            survivor.restart();
            survivor.awaitReady();
        }
        buyers.awaitMoreSales();

        audit(buyers);
    }

    /** With plain Raft the forgetful node and the absent one would be a majority, and would sell the seat again. */
    private void theOnlyOtherWitnessOfASaleLosesIt(boolean rebooted, Consumer<LocalNode> loseData) {
        LocalNode leader = cluster.leader();
        LocalNode witness = cluster.allBut(leader).getFirst();
        LocalNode absent = cluster.allBut(leader).getLast();
        absent.kill();
        Position sold = committed(at(leader).settle(sale("A1", "ada"))).last();

        leader.kill();
        witness.kill();
        loseData.accept(witness);
        if (rebooted) cluster.nodes().forEach(LocalNode::loseSeal);
        witness.start();
        absent.start();
        nothingIsServedBy(List.of(witness, absent));

        leader.start();
        if (rebooted
                && "lost_data"
                        .equals(witness.await("listening", _ -> true).details().get("standing"))) {
            leader.await(
                    "giving advice",
                    status -> String.valueOf(status.waitingFor()).contains("vouch --all"));
            kestrel("member", "vouch", "--all").succeeded();
            cluster.awaitReady();
        }
        for (LocalNode node : cluster.nodes()) {
            assertThat(at(node).settle(sale("A1", "bo")))
                    .isEqualTo(new AppendResult.Conflict(new AppendResult.BrokenClause(0, sold)));
        }
    }

    private void nothingIsServedBy(List<LocalNode> nodes) {
        nodes.forEach(node -> node.await("saying what it waits for", status -> status.waitingFor() != null));
        long end = System.nanoTime() + WATCH.toNanos();
        await("the end of the watch", () -> {
            for (LocalNode node : nodes) {
                assertThat(node.isReady()).as("%s is ready", node).isFalse();
                assertThat(at(node).tryOnce(sale("A1", "eve")))
                        .matches(answer -> !Direct.isFinal(answer), "is Refused or Unknown");
                assertThat(at(node).tryReadOnce(Selection.count(Query.ALL), Consistency.ANY))
                        .isEmpty();
            }
            return System.nanoTime() - end > 0;
        });
    }

    private Path copyOfDisk(LocalNode node) {
        Path copy = dir.resolve("old-" + node);
        node.kill();
        Folders.copy(node.dataDir(), copy);
        node.start();
        node.awaitReady();
        return copy;
    }
}
