package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.client.Admin;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AppendResult.Invalid;
import io.kestrel.model.InvalidRequestException;
import io.kestrel.model.Rule;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --dir} reaches the cluster in that folder, or none. So do a client's admin calls, and the commands for members. */
class TwoLocalClustersTest extends RealProcessTest {
    @Test
    void aStrangerOnTheSamePortsIsNeverAsked() {
        start(3);
        kestrel("append", "SeatSold", "--tag", "seat:A1").succeeded();
        LocalNode stranger = strangerInPlaceOf(cluster.node("n1"));

        kestrel("append", "SeatSold", "--unless", "tag=seat:A1", "--timeout", "120")
                .endedWith(ExitCode.CONFLICT);
        assertThat(kestrel("status").out()).containsPattern("n1 .* unreachable");
        kestrel("backup", dir.resolve("backup").toString(), "--timeout", "120").succeeded();

        cluster.killAll();
        assertThat(kestrel("append", "SeatSold").endedWith(ExitCode.UNAVAILABLE).err())
                .contains("is not running");
        kestrel("backup", dir.resolve("backup").toString()).endedWith(ExitCode.UNAVAILABLE);
        kestrel("status").endedWith(ExitCode.UNAVAILABLE);
        assertThat(stranger.awaitReady().head().value()).isZero();
    }

    @Test
    void aClientsRulesAndQuestionsGoOnlyToItsOwnCluster() {
        start(3);
        UUID history = Objects.requireNonNull(cluster.leader().awaitReady().history());
        LocalNode stranger = strangerInPlaceOf(cluster.node("n1"));
        String stray = stranger.spec().grpc();

        for (int i = 0; i < 12; i++) {
            try (KestrelClient client = pinnedTo(history, cluster.grpcAddresses())) {
                client.admin().setRule(Rule.onTag("rule-" + i, "seat:" + i, 1, "SeatSold"));
                assertThat(client.admin().rules()).hasSize(i + 1);
                assertThat(client.status().history()).isEqualTo(history);
            }
        }

        // With none of its own voters in sight, this is how a restore looks.
        Rule rule = Rule.onTag("astray", "seat:A1", 1, "SeatSold");
        try (KestrelClient lost = pinnedTo(history, List.of(stray))) {
            Admin admin = lost.admin();
            List<ThrowingCallable> calls = List.of(
                    () -> admin.setRule(rule),
                    () -> admin.removeRule(rule.name()),
                    () -> admin.checkRule(rule, ""),
                    () -> admin.addVoter("n4", "127.0.0.1:1"),
                    () -> admin.removeVoter("n1"),
                    () -> admin.transferLeadership("n1"),
                    admin::rules,
                    admin::vouch,
                    admin::verify,
                    lost::status);
            for (ThrowingCallable call : calls) {
                assertThatThrownBy(call)
                        .isInstanceOfSatisfying(
                                InvalidRequestException.class,
                                invalid -> assertThat(invalid.answer().kind()).isEqualTo(Invalid.Kind.OTHER_HISTORY));
            }
        }
        try (KestrelClient theirs = KestrelClient.connect(stray)) {
            assertThat(theirs.withTimeout(PATIENCE).admin().rules()).isEmpty();
            assertThat(theirs.history()).contains(stranger.awaitReady().history());
        }
    }

    @Test
    void commandsTakeNoStrangerForTheMemberWhoseAddressItHas() {
        start(3);
        String own = cluster.node("n2").spec().grpc();
        await(
                "n2 to know every address",
                () -> cluster.node("n2").awaitReady().members().stream()
                        .noneMatch(member -> member.grpcAddress().isEmpty()));
        String stray = strangerInPlaceOf(cluster.node("n1")).spec().grpc();
        // The stranger is now the only leader, so its word would count most.
        cluster.node("n3").kill();
        await(
                "n2 to be without a leader",
                () -> CommandRun.of("member", "list", "--connect", own)
                        .out()
                        .matches("(?s).*n1 +unreachable.*n2 +(not ready|follower|candidate).*"));

        await(
                "the status to say so",
                () -> CommandRun.of("status", "--connect", own).exitCode() == ExitCode.UNAVAILABLE);
        assertThat(CommandRun.of("status", "--connect", own).err()).contains("is of another cluster");
        CommandRun.of("member", "transfer-leader", "n1", "--connect", own, "--timeout", "5")
                .endedWith(ExitCode.UNAVAILABLE);
        assertThat(CommandRun.of("member", "vouch", "n1", "--connect", own)
                        .endedWith(ExitCode.UNAVAILABLE)
                        .err())
                .contains("n1 does not answer");
        assertThat(CommandRun.of("member", "remove", "n1", "--connect", own + "," + stray)
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("different clusters");
    }

    @Test
    void aCommandThatIsGivenTheAddressesOfTwoClustersGoesToNeither() {
        start(3);
        String all = String.join(",", cluster.grpcAddresses());
        LocalNode stranger = strangerInPlaceOf(cluster.node("n1"));
        // With no third node to ask, the command waits for both of the others.
        cluster.node("n3").kill();

        for (String command : List.of(
                "rule set once --tag seat:A1 --taken SeatSold --at-most 1",
                "rule list",
                "append SeatSold",
                "read",
                "bench onsale --scale 0.01 --seconds 1 --reports " + dir.resolve("reports"),
                "tickets --port 0",
                "torture --minutes 0.01")) {
            CommandRun run =
                    CommandRun.of((command + " --connect " + all).split(" ")).endedWith(ExitCode.INVALID);
            assertThat(run.out() + run.err()).contains("different clusters");
        }
        assertThat(stranger.awaitReady().head().value()).isZero();
    }

    @Test
    void onlyStatusAndInitTakeSeveralAddressesWithNoId() {
        start(1);
        String bare = "127.0.0.1:1," + cluster.leader().spec().grpc();
        String named = cluster.leader().awaitReady().history() + "@" + bare;

        for (String command : List.of(
                "append SeatSold",
                "abandon order-1",
                "read",
                "read --export",
                "tail",
                "top",
                "verify",
                "confirm-clock",
                "rule set once --tag seat:A1 --taken SeatSold --at-most 1",
                "rule list",
                "consumer list",
                "member list",
                "member add n2 127.0.0.1:1",
                "member vouch --all",
                "backup " + dir.resolve("backup"),
                "bench onsale --scale 0.01 --seconds 1 --reports " + dir.resolve("reports"),
                "tickets --port 0",
                "torture --minutes 0.01")) {
            CommandRun run = CommandRun.of((command + " --connect " + bare).split(" "));
            assertThat(run.out() + run.err()).as(command).contains(named);
            run.endedWith(ExitCode.INVALID);
        }
        assertThat(logOfEveryNode()).isEmpty();

        assertThat(CommandRun.of("status", "--connect", bare).succeeded().out())
                .contains(cluster.addressList().getFirst());
        assertThat(CommandRun.of("init", "--connect", bare).err()).contains("already founded");
    }

    @Test
    void statusNamesNoLeaderIfItIsGivenTheAddressesOfTwoClusters() {
        start(3);
        String all = String.join(",", cluster.grpcAddresses());
        strangerInPlaceOf(cluster.node("n1"));
        cluster.node("n3").kill();

        CommandRun status = CommandRun.of("status", "--connect", all, "--json").endedWith(ExitCode.UNAVAILABLE);

        assertThat(status.err()).contains("different clusters");
        assertThat(status.json().get("leader").isNull()).isTrue();
        assertThat(status.json().get("history").isNull()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommandThatNamesItsClusterAndReachesOnlyAStrangerDoesNotGoThere(boolean anEmptyVoterRuns) {
        start(3);
        String all =
                kestrel("status", "--json").succeeded().json().get("connect").asText();
        LocalNode stranger = strangerInPlaceOf(cluster.node("n1"));
        String stray = stranger.spec().grpc();
        CommandRun.of("append", "SeatSold", "--connect", all, "--timeout", "120")
                .succeeded();
        CommandRun.of("backup", dir.resolve("own").toString(), "--connect", all, "--timeout", "120")
                .succeeded();
        cluster.killAll();
        if (anEmptyVoterRuns) {
            LocalNode empty = cluster.node("n2");
            empty.wipe();
            empty.start();
            empty.await("it to answer", _ -> true);
        }

        for (String command : List.of(
                "rule set once --tag seat:A1 --taken SeatSold --at-most 1 --timeout 3",
                "append SeatSold --timeout 3",
                "read --timeout 3",
                "backup " + dir.resolve("backup") + " --timeout 3",
                "status",
                "verify",
                "member add n2 127.0.0.1:1 --timeout 5",
                "bench onsale --scale 0.01 --seconds 1 --reports " + dir.resolve("reports"))) {
            for (String list : List.of(all, all.substring(0, all.indexOf('@') + 1) + stray)) {
                CommandRun run = CommandRun.of((command + " --connect " + list).split(" "));
                var exitCode = assertThat(run.exitCode()).as(command + ": " + run.err());
                boolean reachesTheEmptyVoter = anEmptyVoterRuns && list.equals(all);
                if (reachesTheEmptyVoter && command.equals("verify")) exitCode.isEqualTo(ExitCode.FAILED);
                else exitCode.isIn(ExitCode.INVALID, ExitCode.UNAVAILABLE);
                if (!reachesTheEmptyVoter)
                    assertThat(run.out() + run.err()).as(command).containsIgnoringCase("no node of the cluster");
            }
        }
        assertThat(stranger.awaitReady().head().value()).isZero();
        assertThat(CommandRun.of("rule", "list", "--connect", stray).succeeded().out())
                .doesNotContain("once");
    }

    /** The folder's own node runs, so only its disk can tell that another cluster answers where the folder says. */
    @Test
    void aCommandForAFolderGoesOnlyToTheClusterOnItsDisks() throws IOException {
        start(1);
        LocalNode stranger = closedAfterwards(LocalCluster.start(
                        ClusterOptions.in(dir.resolve("stranger")).nodes(1).light()))
                .leader();
        Path file = cluster.dir().resolve(ClusterFile.NAME);
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(cluster.leader().spec().grpc(), stranger.spec().grpc()));

        assertThat(kestrel("append", "SeatSold").endedWith(ExitCode.INVALID).out())
                .contains("no node of the cluster");
        kestrel("member", "list").endedWith(ExitCode.INVALID);
        kestrel("status").endedWith(ExitCode.UNAVAILABLE);
        assertThat(stranger.awaitReady().head().value()).isZero();
    }

    @Test
    void nodesThatWaitToJoinAClusterCountAsItsOwnAndHoldUpNoRule() {
        start(1);
        for (int i = 0; i < 2; i++) cluster.addNode().await("it to answer", _ -> true);
        String all = String.join(",", cluster.addressList());

        // Each begins at a node that it picks at random.
        for (int i = 0; i < 12; i++)
            CommandRun.of("rule", "list", "--connect", all, "--timeout", "60").succeeded();
    }

    @Test
    void aCommandDoesWithoutTheAddressesThatAreDownOrSilent() throws IOException {
        start(3);
        cluster.node("n3").kill();
        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String dead = "127.0.0.1:1,127.0.0.1:" + silent.getLocalPort();
            String n1 = cluster.node("n1").spec().grpc();

            for (LocalNode other : List.of(cluster.node("n2"), cluster.node("n3"))) {
                String all = String.join(",", cluster.named(List.of(dead.split(",", -1)))) + "," + n1 + ","
                        + other.spec().grpc();
                CommandRun.of("append", "SeatSold", "--connect", all, "--timeout", "120")
                        .succeeded();
            }
        }
        assertThat(logOfEveryNode()).hasSize(2);
    }

    @Test
    void aCopyOfTheFolderNeitherReachesNorStopsTheOriginal() throws IOException {
        start(1);
        Path copy = Files.createDirectory(dir.resolve("copy"));
        Files.copy(cluster.dir().resolve(ClusterFile.NAME), copy.resolve(ClusterFile.NAME));
        Path link = Files.createSymbolicLink(dir.resolve("link"), cluster.dir());

        CommandRun.of("append", "SeatSold", "--dir", copy.toString()).endedWith(ExitCode.UNAVAILABLE);
        assertThat(CommandRun.of("down", "--dir", copy.toString()).succeeded().out())
                .contains("No node was running");

        CommandRun.of("append", "SeatSold", "--dir", link.toString()).succeeded();
        assertThat(logOfEveryNode()).hasSize(1);
    }

    private LocalNode strangerInPlaceOf(LocalNode node) {
        node.kill();
        LocalCluster stranger = closedAfterwards(LocalCluster.start(ClusterOptions.in(dir.resolve("stranger"))
                .nodes(1)
                .light()
                .customise(spec -> listeningAt(node.spec().grpc(), spec))));
        cluster.leader();
        return stranger.leader();
    }

    private static KestrelClient pinnedTo(UUID history, List<String> addresses) {
        return KestrelClient.builder(addresses)
                .history(history)
                .timeout(PATIENCE)
                .build();
    }

    static NodeSpec listeningAt(String grpc, NodeSpec spec) {
        return new NodeSpec(
                spec.id(),
                spec.dataDir(),
                grpc,
                spec.http(),
                spec.peer(),
                spec.advertisedPeer(),
                spec.prefix(),
                spec.jvmFlags(),
                spec.mainClass(),
                spec.arguments());
    }
}
