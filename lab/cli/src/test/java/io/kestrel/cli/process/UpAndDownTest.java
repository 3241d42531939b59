package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.LocalNode;
import io.kestrel.cli.local.NodeHttp;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.RunningNodes;
import io.kestrel.model.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code up} and {@code down}, and scripts that break the cluster in between. */
class UpAndDownTest extends RealProcessTest {
    @AfterEach
    void leaveNothingRunning() {
        ClusterFile.readFrom(dir)
                .ifPresent(file -> new RunningNodes(dir, file).list().forEach(ProcessHandle::destroyForcibly));
    }

    @Test
    void aClusterIsFoundedStoppedAndResumed() {
        assertThat(inDir("up", "--detach", "--base-port", "0").succeeded().out())
                .contains("ready");
        inDir("append", "SeatSold").succeeded();
        assertThat(inDir("up", "--detach").endedWith(ExitCode.FAILED).err()).contains("running already");

        assertThat(inDir("down").succeeded().out()).contains("3 nodes");
        assertThat(inDir("up", "--nodes", "5").endedWith(ExitCode.INVALID).err())
                .contains("has 3 nodes");
        inDir("up", "--detach").succeeded();

        assertThat(inDir("read").succeeded().out()).contains("SeatSold");
    }

    @Test
    void aRelativePathInASettingBeginsWhereUpIsRun() throws IOException {
        Path shell = Files.createDirectories(dir.resolve("shell"));
        Path archive = Files.createDirectory(shell.resolve("archive"));
        Terminal terminal = closedAfterwards(new Terminal(shell));
        terminal.export("KESTREL_ARCHIVE", "archive");
        terminal.export("KESTREL_AOT", "off");

        terminal.run("kestrel up --detach --nodes 1 --base-port 0 --dir ..");

        inDir("append", "SeatSold", "--timeout", "120").succeeded();
        await("the archive", () -> !ArchiveFixture.filesIn(archive, "/ends/0").isEmpty());
    }

    @Test
    void aClusterThatHasLostAMemberIsResumed() {
        inDir("up", "--detach", "--nodes", "4", "--base-port", "0").succeeded();
        inDir("member", "remove", "n3", "--timeout", "120").succeeded();
        inDir("down").succeeded();

        inDir("up", "--detach").succeeded();

        inDir("append", "SeatSold", "--timeout", "120").succeeded();
    }

    @Test
    void aRemovedVoterIsKnownThoughTheLeaderIsNotInTheFolder() throws IOException {
        start(3);
        LocalNode outside = cluster.addNode();
        List<String> command = outside.command();
        cluster.discard(outside);
        run(command, dir.resolve("outside.log"));
        var http = new NodeHttp(outside.spec().http());
        await("it to answer", () -> http.status().isPresent());
        kestrel("member", "replace", "n3", "n4", outside.spec().peer(), "--timeout", "120")
                .succeeded();
        await("it to lead", () -> kestrel("member", "transfer-leader", "n4").exitCode() == ExitCode.OK);

        cluster.awaitMembers(PATIENCE);
    }

    @Test
    void downEndsANodeThatAScriptRestartedAndSparesAStrangerWithItsOldPid() throws IOException {
        inDir("up", "--detach", "--nodes", "1", "--base-port", "0").succeeded();
        ClusterFile.Node node = ClusterFile.readFrom(dir).orElseThrow().nodes().getFirst();
        assertThat(node.command()).as("a first try takes little memory").doesNotContain("-XX:+AlwaysPreTouch");
        ProcessHandle first = ProcessHandle.of(node.pid()).orElseThrow();
        first.destroyForcibly();
        await("its end", () -> !first.isAlive());
        Process restarted = run(node.command(), dir.resolve("restarted.log"));
        await(
                "ready again",
                () -> new NodeHttp(node.http())
                        .status()
                        .filter(NodeStatus::ready)
                        .isPresent());
        Process stranger = run(List.of("sleep", "600"), dir.resolve("stranger.log"));
        Path file = dir.resolve(ClusterFile.NAME);
        Files.writeString(
                file, Files.readString(file).replace("\"pid\" : " + node.pid(), "\"pid\" : " + stranger.pid()));

        inDir("down").succeeded();

        assertThat(restarted.onExit()).succeedsWithin(PATIENCE);
        assertThat(stranger.isAlive()).isTrue();
    }

    @Test
    void theNodesOfAForegroundUpEndWithItEvenIfItIsKilled() throws IOException {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(JvmFlags.light());
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
        command.addAll(List.of("up", "--nodes", "1", "--base-port", "0", "--dir", dir.toString()));
        Process up = closedAfterwards(new Child(
                        new ProcessBuilder(command).redirectErrorStream(true).start()))
                .process();
        assertThat(up.inputReader().lines().anyMatch("ready"::equals)).isTrue();
        var running = new RunningNodes(dir, ClusterFile.readFrom(dir).orElseThrow());
        assertThat(running.list()).hasSize(1);

        up.destroyForcibly();

        await("no orphans", () -> running.list().isEmpty());
    }

    @Test
    void aTakenPortStopsUpBeforeAnythingIsWritten() throws IOException {
        try (var squatter = new ServerSocket(FreePorts.claim(), 1, InetAddress.getLoopbackAddress())) {
            String port = Integer.toString(squatter.getLocalPort());
            assertThat(inDir("up", "--base-port", port)
                            .endedWith(ExitCode.FAILED)
                            .err())
                    .contains(port, "--base-port");
        }
        assertThat(dir).isEmptyDirectory();
    }

    private record Child(Process process) implements AutoCloseable {
        @Override
        public void close() {
            Processes.kill(process);
        }
    }

    private Process run(List<String> command, Path log) throws IOException {
        return closedAfterwards(new Child(new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start()))
                .process();
    }

    private CommandRun inDir(String... arguments) {
        return CommandRun.of(Stream.concat(Stream.of(arguments), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new));
    }
}
