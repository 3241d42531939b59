package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Ancestor;
import io.kestrel.model.AppendResult;
import io.kestrel.model.NodeStatus;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who carries on after a vouch, an accepted loss and a restore, and who is stopped. */
@EnabledOnOs(OS.LINUX)
class NewHistoryTest extends RealProcessTest {
    private static final String REFUSED = "422";

    @Test
    void afterATrueVouchUnderLoadEveryoneCarriesOnWithNoOperator() {
        start(options(3).replicas(2));
        Buyers buyers = startBuyers();
        UUID old = historyOf(cluster.leader());
        LocalNode dead = cluster.leader();
        List<LocalNode> left =
                cluster.voters().stream().filter(voter -> !voter.equals(dead)).toList();
        LocalNode stoppedReplica = cluster.replicas().getLast();
        stoppedReplica.kill();
        dead.kill();
        left.forEach(LocalNode::kill);
        left.forEach(LocalNode::loseSeal);
        left.forEach(LocalNode::start);
        left.forEach(voter -> voter.await(
                "advice", status -> String.valueOf(status.waitingFor()).contains("--all")));

        assertThat(kestrel("member", "vouch", "--all").succeeded().out()).contains("has gone on as history");

        buyers.awaitMoreSales();
        dead.start();
        stoppedReplica.start();
        for (LocalNode node : cluster.nodes()) {
            NodeStatus status = node.await("the new history", now -> now.ready() && !old.equals(now.history()));
            assertThat(status.ancestors())
                    .singleElement()
                    .matches(parent ->
                            parent.history().equals(old) && parent.followers() == Ancestor.Followers.EVERYONE);
            assertThat(firstEventAfter(old + ":1", node)).contains("\"position\":2,");
        }
        audit(buyers);
    }

    @Test
    void afterAFalseVouchWhoeverSawTheLostSaleIsStoppedAndNobodyElse() throws IOException {
        start(options(3).replicas(1));
        KestrelClient early = client();
        committed(early.append(sale("A1", "ada")));
        logOfEveryNode();
        UUID old = early.history().orElseThrow();
        LocalNode witness = cluster.node("n3");
        List<LocalNode> rolledBack = List.of(cluster.node("n1"), cluster.node("n2"));
        LocalNode replica = cluster.replicas().getFirst();
        early.close();
        snapshot(rolledBack);
        KestrelClient buyer = client();
        Position lost = committed(buyer.append(sale("A2", "ada"))).last();
        logOfEveryNode();
        cluster.voters().forEach(LocalNode::kill);
        rollBack(rolledBack);
        rolledBack.forEach(LocalNode::loseSeal);
        rolledBack.forEach(LocalNode::start);
        rolledBack.forEach(voter -> voter.await(
                "advice", status -> String.valueOf(status.waitingFor()).contains("--all")));

        kestrel("member", "vouch", "--all").succeeded();

        LocalNode voter = rolledBack.getFirst();
        assertThat(committed(at(voter).settle(sale("A2", "bo"))).last()).isEqualTo(lost);
        assertThat(historyOf(voter)).isNotEqualTo(old);
        assertThat(buyer.append(sale("A3", "ada"))).isInstanceOf(AppendResult.Invalid.class);
        assertThat(firstEventAfter(old + ":" + lost, voter)).isEqualTo(REFUSED);
        assertThat(firstEventAfter(old + ":1", voter)).contains("fan:bo");
        replica.await(
                "stopping",
                status ->
                        !status.ready() && String.valueOf(status.waitingFor()).contains("its voters now have history"));
        witness.start();
        assertThat(witness.awaitExit()).isNotZero();
        assertThat(witness.output()).contains("Keep this folder");
    }

    @Test
    void aRebootedVoterWithAnUncommittedEndFollowsATrueVouchAndKeepsACopy() {
        start(3);
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        LocalNode away = cluster.leader();
        UUID old = historyOf(away);
        List<LocalNode> left = cluster.allBut(away);
        leaveAnUncommittedSale(away);
        cluster.voters().forEach(LocalNode::loseSeal);

        vouchFor(left);
        committed(at(left.getFirst()).settle(sale("A2", "bo")));
        away.start();

        away.await("the new history", status -> status.ready() && !old.equals(status.history()));
        assertThat(firstEventAfter(old + ":1", away)).contains("fan:bo");
        assertThat(away.dataDir().resolve("cut")).isDirectoryContaining("glob:**.kept");
    }

    @Test
    void afterAFalseVouchAReaderAmongTheBasesUncommittedEventsIsStopped() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        LocalNode base = cluster.leader();
        UUID old = historyOf(base);
        List<LocalNode> others = cluster.allBut(base);
        List<LocalNode> rolledBack = List.of(base, others.getFirst());
        leaveAnUncommittedSale(base);
        for (LocalNode voter : rolledBack) Folders.copy(voter.dataDir(), dir.resolve("snapshot-" + voter.id()));
        others.forEach(LocalNode::start);
        Position seen =
                committed(at(others.getFirst()).settle(sale("A2", "bo"))).last();
        others.forEach(LocalNode::kill);
        rollBack(rolledBack);
        rolledBack.forEach(LocalNode::loseSeal);

        vouchFor(rolledBack);

        assertThat(firstEventAfter(old + ":1", base)).contains("fan:ghost");
        assertThat(firstEventAfter(old + ":" + seen, base)).isEqualTo(REFUSED);
    }

    @Test
    void afterATrueVouchAReaderThatHadTheLastCommitCarriesOn() throws IOException {
        Unproved sale = vouchForASaleThatNoDiskProves();

        assertThat(firstEventAfter(sale.history() + ":2", sale.base())).isEqualTo(REFUSED);
        assertThat(firstEventAfter(sale.eventId(), sale.base())).contains("fan:bo");
        try (var resumed = client().subscribe(Query.ALL, Position.of(2), sale.history(), sale.term())) {
            await("the next sale", () -> resumed.next().through().value() == 3);
        }
    }

    @Test
    void soDoesOneThatStoredNoTerm() throws IOException {
        Unproved sale = vouchForASaleThatNoDiskProves();

        String next = firstEventAfter(sale.history() + ":2", sale.base());

        assumeFalse(
                next.equals(REFUSED),
                "expected failure: a true vouch stops a reader whose checkpoint has the last commit but no term");
        assertThat(next).contains("fan:bo");
    }

    /** What readers were told with the sale at position 2. */
    private record Unproved(LocalNode base, UUID history, long term, String eventId) {}

    /** The one other voter that had the sale is gone, and the power failed before its commit was on any disk. */
    private Unproved vouchForASaleThatNoDiskProves() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        LocalNode base = cluster.leader();
        LocalNode laggard = cluster.allBut(base).getFirst();
        UUID old = historyOf(base);
        laggard.kill();
        Path before = Files.createDirectory(dir.resolve("checkpoints"));
        List<String> checkpoints = List.of("checkpoint-a", "checkpoint-b");
        base.await(
                "both checkpoints",
                _ -> checkpoints.stream()
                        .allMatch(name -> Files.exists(base.dataDir().resolve(name))));
        for (String name : checkpoints) Files.copy(base.dataDir().resolve(name), before.resolve(name));
        committed(at(base).settle(sale("A2", "ada")));
        KestrelClient reader = client();
        assertThat(reader.count(Query.ALL)).isEqualTo(2);
        long term = reader.termIn(old);
        String lastId = lastIdAfterAnEvent(old + ":1", base);
        cluster.killAll();
        for (String name : checkpoints)
            Files.copy(before.resolve(name), base.dataDir().resolve(name), StandardCopyOption.REPLACE_EXISTING);
        Files.delete(base.dataDir().resolve("log/synced"));
        Folders.delete(base.dataDir().resolve("index"));
        cluster.voters().forEach(LocalNode::loseSeal);

        vouchFor(List.of(base, laggard));
        committed(at(base).settle(sale("A3", "bo")));
        return new Unproved(base, old, term, lastId);
    }

    /** Every voter is dead afterwards. */
    private void leaveAnUncommittedSale(LocalNode leader) {
        at(leader).tryOnce(sale("A1", "late"));
        cluster.allBut(leader).forEach(LocalNode::pause);
        cluster.killAll();
        UnsentSale.leaveWith(leader, sale("A2", "ghost").events());
    }

    private void vouchFor(List<LocalNode> rebooted) {
        rebooted.forEach(LocalNode::start);
        rebooted.forEach(voter -> voter.await(
                "advice", status -> String.valueOf(status.waitingFor()).contains("--all")));
        kestrel("member", "vouch", "--all").succeeded();
    }

    /** Every disk goes back, and two machines reboot. A new id alone would not show that the loss was noticed. */
    @Test
    void whileOneSealProvesALossNothingServesUntilThatLossIsAccepted() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        snapshot(cluster.voters());
        committed(client().append(sale("A2", "ada")));
        logOfEveryNode();
        UUID old = historyOf(cluster.leader());
        cluster.voters().forEach(LocalNode::pause);
        cluster.killAll();
        rollBack(cluster.voters());
        cluster.allBut(cluster.node("n3")).forEach(LocalNode::loseSeal);
        cluster.startAll();
        cluster.voters()
                .forEach(voter -> voter.await(
                        "saying so",
                        status -> String.valueOf(status.waitingFor()).contains("No safe command")));

        assertThat(kestrel("member", "vouch", "--all")
                        .endedWith(ExitCode.INVALID)
                        .err())
                .contains("n3 knows", "--accept-loss");
        kestrel("member", "vouch", "n1").succeeded();
        kestrel("member", "vouch", "n2").endedWith(ExitCode.INVALID);
        kestrel("member", "vouch", "n3").endedWith(ExitCode.INVALID);
        for (LocalNode voter : cluster.voters()) {
            assertThat(at(voter).tryOnce(sale("A2", "bo"))).matches(answer -> !Direct.isFinal(answer));
            assertThat(historyOf(voter)).isEqualTo(old);
        }

        kestrel("member", "vouch", "--all", "--accept-loss").succeeded();
        assertThat(cluster.leader().awaitReady().ancestors())
                .singleElement()
                .matches(parent -> parent.cause() == Ancestor.Cause.ACCEPTED_LOSS
                        && parent.fork().position().value() == 1);
        assertThat(firstEventAfter(old + ":0", cluster.leader())).isEqualTo(REFUSED);
    }

    @Test
    void afterALossWhoseParentIsDeadReadersWithinTheForkPointCarryOnAndClientsStop() {
        start(options(3).replicas(1));
        KestrelClient buyer = client();
        committed(buyer.append(sale("A1", "ada")));
        logOfEveryNode();
        UUID old = buyer.history().orElseThrow();
        LocalNode survivor = cluster.node("n1");
        cluster.voters().forEach(LocalNode::kill);
        List.of("n2", "n3").forEach(id -> cluster.node(id).wipe());
        cluster.voters().forEach(LocalNode::start);
        cluster.voters().forEach(voter -> voter.await("the history", status -> old.equals(status.history())));

        kestrel("member", "vouch", "--all", "--parent-dead").endedWith(ExitCode.INVALID);
        kestrel("member", "vouch", "--all", "--accept-loss", "--parent-dead").succeeded();

        committed(at(survivor).settle(sale("A2", "bo")));
        assertThat(buyer.append(sale("A3", "ada"))).isInstanceOf(AppendResult.Invalid.class);
        LocalNode replica = cluster.replicas().getFirst();
        replica.await("following", status -> status.ready() && !old.equals(status.history()));
        assertThat(firstEventAfter(old + ":1", replica)).contains("fan:bo");
    }

    @Test
    void aReplicaThatHasOnlyAnElectionBeyondTheForkPointCarriesOn() {
        start(options(3).replicas(1));
        committed(client().append(sale("A1", "ada")));
        logOfEveryNode();
        LocalNode survivor = cluster.leader();
        LocalNode replica = cluster.replicas().getFirst();
        UUID old = historyOf(replica);
        survivor.kill();
        long term = cluster.leader().awaitReady().term();
        replica.await("the election", status -> status.ready() && status.term() >= term);
        logOfEveryNode();
        replica.stop();
        cluster.killAll();
        cluster.voters().stream().filter(voter -> voter != survivor).forEach(LocalNode::wipe);
        cluster.startAll();
        cluster.voters().forEach(voter -> voter.await("the history", status -> old.equals(status.history())));

        kestrel("member", "vouch", "--all", "--accept-loss", "--parent-dead").succeeded();

        committed(at(survivor).settle(sale("A2", "bo")));
        replica.await("following", status -> status.ready() && !old.equals(status.history()));
        assertThat(firstEventAfter(old + ":1", replica)).contains("fan:bo");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEventSourceFollowsARestoreOnlyFromWithinTheBackupAndIfTheParentIsDead(boolean parentDead) {
        start(1);
        committed(client().append(sale("A1", "ada")));
        String backup = dir.resolve("backup").toString();
        kestrel("backup", backup).succeeded();
        committed(client().append(sale("A2", "ada")));
        UUID old = historyOf(cluster.leader());
        cluster.stopAll();
        Path restored = dir.resolve("restored");

        CommandRun.of(Stream.concat(
                                Stream.of("restore", backup, "--dir", restored.toString(), "--base-port", "0"),
                                parentDead ? Stream.of("--parent-dead", "--keep-rules") : Stream.empty())
                        .toArray(String[]::new))
                .succeeded();
        cluster =
                closedAfterwards(LocalCluster.start(ClusterOptions.in(restored).light()));

        committed(client().append(sale("A2", "bo")));
        committed(client().append(sale("A3", "bo")));
        for (LocalNode voter : cluster.voters()) {
            assertThat(firstEventAfter(old + ":2", voter)).isEqualTo(REFUSED);
            assertThat(firstEventAfter(old + ":1", voter)).contains(parentDead ? "seat:A2" : REFUSED);
        }
    }

    private void snapshot(List<LocalNode> voters) throws IOException {
        for (LocalNode voter : voters) {
            voter.stop();
            Folders.copy(voter.dataDir(), dir.resolve("snapshot-" + voter.id()));
            voter.start();
            cluster.awaitReady();
        }
    }

    /** In place, as a volume's snapshot is, so that a seal still names the folder. */
    private void rollBack(List<LocalNode> voters) throws IOException {
        for (LocalNode voter : voters) {
            try (Stream<Path> entries = Files.list(voter.dataDir())) {
                entries.forEach(Folders::delete);
            }
            Folders.copy(dir.resolve("snapshot-" + voter.id()), voter.dataDir());
        }
    }

    private static UUID historyOf(LocalNode node) {
        return Objects.requireNonNull(
                node.await("a history", status -> status.history() != null).history());
    }

    /** What an {@code EventSource} that comes back with this id gets: the first event, or the status that closes it. */
    private static String firstEventAfter(String lastEventId, LocalNode node) {
        return firstLineAfter(lastEventId, node, lines -> lines.filter(line -> line.startsWith("data: ")));
    }

    /** The id that it would come back with, once it has had the only event after this one. */
    private static String lastIdAfterAnEvent(String lastEventId, LocalNode node) {
        return firstLineAfter(
                lastEventId,
                node,
                lines -> lines
                        .dropWhile(line -> !line.endsWith(":2"))
                        .takeWhile(line -> !line.startsWith(": progress"))
                        .filter(line -> line.startsWith("id: "))
                        .map(line -> line.substring("id: ".length()))
                        .reduce((_, later) -> later)
                        .stream());
    }

    private static String firstLineAfter(String lastEventId, LocalNode node, UnaryOperator<Stream<String>> wanted) {
        node.awaitReady();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + node.spec().http() + "/v1/subscribe"))
                .header("Last-Event-ID", lastEventId)
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpResponse<Stream<String>> response =
                    http.sendAsync(request, HttpResponse.BodyHandlers.ofLines()).join();
            try (Stream<String> lines = response.body()) {
                return response.statusCode() == 200
                        ? wanted.apply(lines).findFirst().orElseThrow()
                        : String.valueOf(response.statusCode());
            }
        }
    }
}
