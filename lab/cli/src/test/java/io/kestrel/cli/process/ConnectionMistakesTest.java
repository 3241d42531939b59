package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.credentials.Secrets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each way of not reaching a node gets a message of its own. */
class ConnectionMistakesTest extends SecureProcessTest {
    @Test
    void withANodeThatUsesTls() {
        startSecure(1);
        String grpc = first().spec().grpc();
        String ours = " --ca " + secrets().authority();
        String theirs = " --ca " + Secrets.openOrCreate(dir.resolve("other")).authority();

        assertThat(complaint("status -c " + grpc)).contains("uses TLS. Give the cluster's ca.pem");
        assertThat(complaint("status -c " + grpc + theirs)).contains("not signed by");
        assertThat(complaint("status -c " + first().spec().http() + ours)).contains("is an HTTP port");

        first().stop();
        assertThat(complaint("status -c " + grpc + ours)).contains("Nothing listens at " + grpc);

        secrets().issue(cluster.name(), first().id(), List.of("elsewhere.example"), Secrets.USUAL_LIFE);
        cluster.startAll();
        await(
                "the wrong name to be explained",
                () -> complaint("status -c " + grpc + ours)
                        .contains("does not name 127.0.0.1. Connect by a name that it has: elsewhere.example"));
    }

    @Test
    void withANodeInTheClear() {
        start(options(1));
        String authority = " --ca " + Secrets.openOrCreate(dir.resolve("other")).authority();

        assertThat(complaint("status -c " + first().spec().grpc() + authority)).contains("does not use TLS");
        assertThat(complaint("status -c " + first().spec().peer())).contains("does not answer in gRPC");
        for (String command : List.of("status", "read", "append SeatSold", "rule list"))
            assertThat(complaint(command + " -c " + first().spec().http())).contains("is an HTTP port");
    }

    private static String complaint(String command) {
        CommandRun run = CommandRun.of((command + " --timeout 1").split(" "));
        assertThat(run.exitCode()).as("the exit code of %s", run).isIn(ExitCode.UNAVAILABLE, ExitCode.UNKNOWN);
        return run.err();
    }
}
