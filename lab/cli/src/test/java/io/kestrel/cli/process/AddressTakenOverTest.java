package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.LocalCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An address passes to another cluster while an operator's command runs, as when a balancer or a name is switched. */
class AddressTakenOverTest extends RealProcessTest {
    private final ClientProxy proxy = closedAfterwards(new ClientProxy());
    private String stranger = "";

    @BeforeEach
    void startBoth() {
        start(options(1).customise(proxy::before));
        stranger = closedAfterwards(LocalCluster.start(
                        ClusterOptions.in(dir.resolve("stranger")).nodes(1).light()))
                .leader()
                .spec()
                .grpc();
    }

    @Test
    void betweenTheQuestionWhoIsThereAndTheRequest() throws Exception {
        String named = cluster.leader().awaitReady().history() + "@" + proxy.addressOf("n1");
        for (String command : List.of("member transfer-leader n1", "member vouch n1 --accept-loss", "verify")) {
            proxy.redirect("n1", cluster.leader().spec().grpc());
            CompletableFuture<CommandRun> run;
            // The command waits for this address, until it is closed.
            try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
                run = begin(command + " --connect " + named + ",127.0.0.1:" + silent.getLocalPort());
                try (Socket _ = silent.accept()) {
                    Thread.sleep(1_000);
                    proxy.redirect("n1", stranger);
                }
            }
            assertThat(run.join().exitCode())
                    .as(command + ": " + run.join().out())
                    .isNotEqualTo(ExitCode.OK);
        }
    }

    @Test
    void betweenTwoAttempts() {
        ClientProxy.Fault first = proxy.once(ClientProxy.Effect.DELAY_REQUEST, "n1");
        var run = begin("member transfer-leader n1 --timeout 60 --connect " + proxy.addressOf("n1"));
        await("the first attempt", () -> !first.nodes().isEmpty());

        proxy.redirect("n1", stranger);

        assertThat(run.join().endedWith(ExitCode.INVALID).err()).contains("is of another cluster");
    }

    private static CompletableFuture<CommandRun> begin(String command) {
        return CompletableFuture.supplyAsync(() -> CommandRun.of(command.split(" ")), Thread::startVirtualThread);
    }
}
