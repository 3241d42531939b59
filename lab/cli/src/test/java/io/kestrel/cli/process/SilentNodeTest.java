package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.LocalNode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A command whose node goes silent, and closes no connection, does not wait for it for days. */
class SilentNodeTest extends RealProcessTest {
    @Test
    void aChangeOfMembersIsAskedAgain() {
        start(1);
        var proxy = closedAfterwards(new ClientProxy());
        String id = cluster.leader().id();
        proxy.before(cluster.leader().spec());
        ClientProxy.Fault fault = proxy.once(ClientProxy.Effect.LOSE_REPLY, "no-such-voter");

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(
                () -> CommandRun.of("member", "remove", "no-such-voter", "--connect", proxy.addressOf(id)),
                Thread::startVirtualThread);

        await("the command to end", run::isDone);
        assertThat(fault.nodes()).containsExactly(id);
        assertThat(run.join().exitCode()).isNotEqualTo(ExitCode.OK);
        assertThat(run.join().err()).contains("there is no voter no-such-voter");
    }

    @Test
    void aLongTimeoutIsNotSpentOnTheVoterThatIsToBeRemoved() {
        start(4);
        LocalNode frozen = cluster.followers().getFirst();
        frozen.pause();

        CompletableFuture<CommandRun> run = CompletableFuture.supplyAsync(
                () -> kestrel("member", "remove", frozen.id(), "--timeout", "3600"), Thread::startVirtualThread);

        await("the command to end", run::isDone);
        run.join().succeeded();
    }
}
