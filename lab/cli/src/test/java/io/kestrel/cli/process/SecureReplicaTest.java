package io.kestrel.cli.process;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.consensus.peer.CertificateRole;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.model.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A certificate that cannot vote is enough for a read replica, and for no voter. */
class SecureReplicaTest extends SecureProcessTest {
    private static final List<String> HERE = List.of("127.0.0.1");

    @Test
    void itPassesOnCallsAndFollowsAVouch() {
        start(options(3).replicas(1).secure(true));
        LocalNode replica = cluster.node("r4");
        assertThat(PemFiles.nodeCertificate(secrets().folderOf("r4"), cluster.name())
                        .role())
                .isEqualTo(CertificateRole.REPLICA);
        committed(at(replica).settle(sale("A1", "ada")));
        logOfEveryNode();
        UUID before = replica.awaitReady().history();

        cluster.voters().forEach(LocalNode::kill);
        cluster.voters().forEach(LocalNode::loseSeal);
        List<LocalNode> returning = cluster.voters().subList(0, 2);
        returning.forEach(LocalNode::start);
        for (LocalNode voter : returning)
            voter.await(
                    "it to ask for a vouch",
                    status -> String.valueOf(status.waitingFor()).contains("vouch"));
        kestrel("member", "vouch", "--all", "--timeout", "120").succeeded();

        replica.await("the new history", status -> status.ready() && !Objects.equals(before, status.history()));
        committed(at(replica).settle(sale("A2", "bo")));
        assertThat(logOfEveryNode()).hasSize(2);
    }

    @Test
    void aVoterDoesNotStartWithIt() {
        startSecure(1);
        first().stop();
        CommandRun.of(
                        "certs",
                        "--cluster",
                        cluster.name(),
                        "--out",
                        secrets().dir().toString(),
                        "--replica",
                        "n1=127.0.0.1")
                .succeeded();

        assertThat(PromotionFixture.refusalOf(first())).contains("is a read replica's");
        first().reconfigure(spec -> spec.plusArguments("--spare", "--replica-of", spec.peer()));
        assertThat(PromotionFixture.refusalOf(first())).as("nor does a spare").contains("is a read replica's");
    }

    @Test
    void aRenewalKeepsItFromVotingUnlessItIsNamedAsAVoter() {
        assertThat(canVoteAfter("--replica", "r17=127.0.0.1")).isFalse();
        assertThat(canVoteAfter("r17=127.0.0.1")).isFalse();
        assertThat(canVoteAfter("--voter", "r17=127.0.0.1")).isTrue();
        assertThat(canVoteAfter("r17=127.0.0.1")).isTrue();
    }

    @Test
    void aNameWithNoRoleYetGetsNoCertificate() {
        Path out = dir.resolve("certificates");
        assertThat(certs("--voter", "n1=127.0.0.1").succeeded().out()).contains("can vote");
        new Secrets(out).issue("tickets", CertificateRole.NONE, "old", HERE, Secrets.USUAL_LIFE);

        for (String name : List.of("r17", "old")) {
            assertThat(certs("n1=127.0.0.1", name + "=127.0.0.1")
                            .endedWith(ExitCode.INVALID)
                            .err())
                    .contains(name + " has no certificate", "--voter", "--replica");
            assertThat(new Secrets(out).roleOf(name)).isEqualTo(CertificateRole.NONE);
        }
    }

    @Test
    void noClusterIsFoundedByAVoterWithNoRole() {
        cluster = closedAfterwards(LocalCluster.prepare(options(1).secure(true)));
        issue(first(), CertificateRole.NONE);
        cluster.startAll();
        first().await("it to answer", _ -> true);

        assertThat(kestrel("init").endedWith(ExitCode.INVALID).err()).contains("certificate of n1", "certs --voter");
        assertThat(first().status().orElseThrow().history()).isNull();
    }

    @Test
    void theFormatMovesOnceEveryVoterShowsItsRoleAndVotingThenNeedsIt() {
        cluster = closedAfterwards(LocalCluster.prepare(options(3).replicas(1).secure(true)));
        cluster.nodes().forEach(node -> issue(node, CertificateRole.NONE));
        Map<LocalNode, NodeSpec> unheld = cluster.voters().stream().collect(toMap(node -> node, LocalNode::spec));
        cluster.voters().forEach(node -> node.reconfigure(spec -> spec.plusArguments("--max-entry-format", "5")));
        cluster.startAll();
        cluster.found();
        cluster.stopAll();
        unheld.forEach((node, spec) -> node.reconfigure(_ -> spec));
        cluster.startAll();
        cluster.awaitReady();
        Buyers buyers = startBuyers();
        LocalNode last = cluster.followers().getFirst();

        cluster.voters().stream()
                .filter(node -> !node.equals(last))
                .forEach(node -> issue(node, CertificateRole.VOTER));
        await("the status to name only the last voter", () -> {
            String status = kestrel("status").out();
            return cluster.voters().stream()
                    .allMatch(node -> status.contains("certificate of " + node.id()) == node.equals(last));
        });
        buyers.awaitMoreSales();
        assertThat(formatOf(cluster.leader().awaitReady())).isEqualTo(EntryFormat.EXTENDED_RECORDS);

        issue(last, CertificateRole.VOTER);
        cluster.nodes().forEach(node -> node.await("format 6", status -> formatOf(status) >= EntryFormat.ELAPSED_TIME));

        issue(last, CertificateRole.NONE);
        last.await("it to keep its role", status -> status.details().toString().contains("keeps the one that it has"));
        last.stop();
        last.start();
        last.await(
                "it to say why it is not ready",
                status -> String.valueOf(status.waitingFor()).contains("certs --voter"));
        buyers.awaitMoreSales();
        assertThat(last.status().orElseThrow().ready()).isFalse();

        cluster.renewCertificatesWithNoRole();
        last.awaitReady();
        assertThat(secrets().roleOf("r4")).isEqualTo(CertificateRole.REPLICA);
        audit(buyers);
    }

    private void issue(LocalNode node, CertificateRole role) {
        secrets().issue(cluster.name(), role, node.id(), HERE, Secrets.USUAL_LIFE);
    }

    private static int formatOf(NodeStatus status) {
        return status.details().get("entryFormat") instanceof Number format ? format.intValue() : 0;
    }

    private boolean canVoteAfter(String... nodes) {
        certs(nodes).succeeded();
        return new Secrets(dir.resolve("certificates")).roleOf("r17") == CertificateRole.VOTER;
    }

    private CommandRun certs(String... nodes) {
        Stream<String> command = Stream.of("certs", "--cluster=tickets", "--out=" + dir.resolve("certificates"));
        return CommandRun.of(Stream.concat(command, Stream.of(nodes)).toArray(String[]::new));
    }
}
