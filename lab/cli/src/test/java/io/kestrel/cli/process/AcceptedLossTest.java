package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AppendResult;
import io.kestrel.model.Position;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Accepting a loss begins a new history, and the old one's voters, read replicas and clients are kept out of it. */
class AcceptedLossTest extends RealProcessTest {
    @Test
    void whatWasGivenUpNeverPassesForTheNewHistory() {
        start(options(3).replicas(1));
        KestrelClient oldClient = client();
        committed(oldClient.append(sale("A1", "ada")));
        UUID old = oldClient.history().orElseThrow();
        logOfEveryNode();
        LocalNode givenUp = cluster.leader();
        List<LocalNode> rest = cluster.voters().stream()
                .filter(voter -> !voter.equals(givenUp))
                .toList();
        LocalNode stale = rest.getFirst();
        LocalNode wiped = rest.getLast();
        LocalNode replica = cluster.replicas().getFirst();
        stale.stop();
        Position lost = committed(at(givenUp).settle(sale("A2", "ada"))).last();
        givenUp.pause();
        wiped.kill();
        wiped.wipe();
        rest.forEach(LocalNode::start);
        rest.forEach(voter -> voter.await("the history", status -> old.equals(status.history())));

        CommandRun.of("member", "vouch", "--connect", stale.spec().grpc()).succeeded();
        CommandRun.of(
                        "member",
                        "vouch",
                        "--accept-loss",
                        "--connect",
                        wiped.spec().grpc())
                .succeeded();
        rest.forEach(voter -> voter.await("a new history", status -> status.ready() && !old.equals(status.history())));
        givenUp.resume();

        assertThat(at(givenUp).tryOnce(sale("A3", "eve"))).matches(answer -> !Direct.isFinal(answer));
        assertThat(givenUp.awaitExit()).isNotZero();
        assertThat(givenUp.output()).contains("which an operator gave up", "Keep this folder");
        assertThat(CommandRun.of("verify", "--data", givenUp.dataDir().toString())
                        .out())
                .contains("head " + lost);
        assertThat(kestrel("verify").endedWith(ExitCode.FAILED).out()).contains(givenUp.id() + ": NOT SOUND");
        replica.await(
                "saying why it is not ready",
                status ->
                        !status.ready() && String.valueOf(status.waitingFor()).contains("its voters now have history"));
        assertThat(oldClient.append(sale("A2", "bo"))).isInstanceOf(AppendResult.Invalid.class);

        for (LocalNode node : List.of(givenUp, replica)) {
            node.kill();
            node.wipe();
            node.start();
        }
        assertThat(committed(client().append(sale("A2", "bo"))).last()).isEqualTo(lost);
        assertThat(logOfEveryNode()).hasSize(2);
    }
}
