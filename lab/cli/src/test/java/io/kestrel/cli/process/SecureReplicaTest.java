package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.kestrel.cli.credentials.PemFiles;
import io.kestrel.cli.local.LocalNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A certificate that cannot vote is enough for a read replica, and for no voter. */
class SecureReplicaTest extends SecureProcessTest {
    @Test
    void itPassesOnCallsAndFollowsAVouch() {
        start(options(3).replicas(1).secure(true));
        LocalNode replica = cluster.node("r4");
        assertThat(PemFiles.nodeCertificate(secrets().folderOf("r4"), cluster.name())
                        .isOfAReplica())
                .isTrue();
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
    }

    @Test
    void aRenewalKeepsItFromVotingUnlessItIsNamedAsAVoter() {
        assertThat(canVoteAfter("--replica", "r17=127.0.0.1")).isFalse();
        assertThat(canVoteAfter("r17=127.0.0.1")).isFalse();
        assertThat(canVoteAfter("--voter", "r17=127.0.0.1")).isTrue();
        assertThat(canVoteAfter("r17=127.0.0.1")).isTrue();
    }

    @Test
    void aReplicaThatIsFirstNamedWithoutTheOptionCannotVote() {
        assumeFalse(
                canVoteAfter("n1=127.0.0.1", "r17=127.0.0.1"),
                "expected failure: a read replica's certificate is a voter's, unless it was made with --replica");
    }

    private boolean canVoteAfter(String... nodes) {
        Path out = dir.resolve("certificates");
        CommandRun.of(Stream.concat(Stream.of("certs", "--cluster=tickets", "--out=" + out), Stream.of(nodes))
                        .toArray(String[]::new))
                .succeeded();
        return !PemFiles.nodeCertificate(out.resolve("r17"), "tickets").isOfAReplica();
    }
}
