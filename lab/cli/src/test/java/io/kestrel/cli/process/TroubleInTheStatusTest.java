package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.peer.Versions;
import io.kestrel.log.batch.EntryFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A restart hides no dead member, and no stuck one passes for ready. */
class TroubleInTheStatusTest extends RealProcessTest {
    @Test
    void aDeadVoterIsListedAsJsonThoughNobodyKnowsItsAddress() {
        start(3);
        cluster.stopAll();
        List<LocalNode> living = cluster.voters().subList(0, 2);
        living.forEach(LocalNode::start);
        living.forEach(LocalNode::awaitReady);

        JsonNode status = CommandRun.of(
                        "status",
                        "--json",
                        "--connect",
                        living.getFirst().spec().grpc(),
                        "--timeout",
                        "120")
                .json();

        assertThat(status.path("nodes"))
                .filteredOn(node -> node.path("node").asText().equals("n3"))
                .singleElement()
                .satisfies(
                        node -> assertThat(node.path("ready").asBoolean(true)).isFalse());
    }

    @Test
    void aDeadReplicaIsStillMissedOnceEveryVoterHasBeenRestarted() {
        start(options(3).replicas(1));
        for (LocalNode voter : cluster.voters()) awaitInTheTree(voter, "replicasLately", 1);
        cluster.node("r4").kill();
        for (LocalNode voter : cluster.voters()) awaitInTheTree(voter, "replicas", 0);

        for (LocalNode voter : cluster.voters()) {
            voter.stop();
            voter.start();
            awaitInTheTree(voter, "replicasLately", 1);
        }
    }

    @Test
    void aReplicaThatDiesWhileEveryVoterIsDownIsMissed() {
        start(options(1).replicas(1));
        LocalNode voter = cluster.node("n1");
        awaitInTheTree(voter, "replicasLately", 1);
        await("the count to be saved", () -> Files.exists(voter.dataDir().resolve("most-replicas")));
        cluster.killAll();

        voter.start();

        voter.awaitReady();
        assertThat(client().status().details().get("tree"))
                .isInstanceOfSatisfying(
                        Map.class,
                        tree -> assertThat(tree.get("replicasLately")).hasToString("1"));
    }

    @Test
    void aNodeThatCannotReadItsTokensIsNotCalledSilent() throws IOException {
        start(options(1).secure(true));
        Files.delete(cluster.secrets().orElseThrow().tokens().path());

        await(
                "it to refuse every token",
                () -> kestrel("status", "--timeout", "120").exitCode() != ExitCode.OK);

        assertThat(kestrel("status", "--timeout", "120")
                        .endedWith(ExitCode.UNAVAILABLE)
                        .err())
                .contains("cannot read its tokens")
                .doesNotContain("No node answers");
    }

    @Test
    void aReplicaThatHasBecomeTooOldIsNotReadyAndNamesTheReleaseThatItNeeds() throws IOException {
        String older = Integer.toString(EntryFormat.NEWEST - 1);
        Path settings = Files.writeString(dir.resolve("voter.conf"), "max-entry-format = " + older);
        start(options(1)
                .replicas(1)
                .customise(spec -> spec.id().equals("n1")
                        ? spec.plusArguments("--config", settings.toString())
                        : spec.plusArguments("--max-entry-format", older)));
        LocalNode voter = cluster.node("n1");
        LocalNode replica = cluster.node("r2");
        replica.awaitReady();
        voter.stop();
        replica.pause();
        Files.writeString(settings, "");
        voter.start();
        await(
                "the format to move",
                () -> FormatFile.inspect(voter.dataDir(), EntryFormat.NEWEST).format() == EntryFormat.NEWEST);

        replica.resume();

        String needed = "+p%d.f%d".formatted(Versions.CURRENT.newestProtocol(), EntryFormat.NEWEST);
        replica.await(
                "it to say so",
                status -> !status.ready() && String.valueOf(status.waitingFor()).contains(needed));
    }

    private static void awaitInTheTree(LocalNode voter, String figure, long count) {
        voter.await(
                figure + " to be " + count,
                status -> status.details().get("tree") instanceof Map<?, ?> tree
                        && tree.get(figure) instanceof Number number
                        && number.longValue() == count);
    }
}
