package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.local.LocalNode;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node that must not start says why, and leaves other people's files alone. */
class StartupRefusalTest extends RealProcessTest {
    @Test
    void aTakenPortIsNamed() throws IOException {
        cluster = closedAfterwards(LocalCluster.prepare(options(1)));
        LocalNode node = cluster.node("n1");

        for (String address :
                List.of(node.spec().grpc(), node.spec().http(), node.spec().peer())) {
            try (var squatter = new ServerSocket()) {
                squatter.bind(Address.parse(address).resolve());
                assertThat(refusalOf(node)).contains(address);
            }
        }
    }

    @Test
    void aDataFolderInUseIsLeftToItsNode() throws IOException {
        start(1);
        LocalNode intruder = anotherCluster(1).node("n1");
        Files.createDirectories(dir.resolve("other"));
        Files.createSymbolicLink(intruder.dataDir(), cluster.node("n1").dataDir());
        List<String> sameNode = cluster.node("n1").command();

        assertThat(refusalOf(intruder)).isNotBlank();
        Process twin = new ProcessBuilder(onOtherPorts(sameNode, intruder))
                .redirectErrorStream(true)
                .start();
        closedAfterwards(twin::destroyForcibly);
        assertThat(new String(twin.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("in use")
                .doesNotContain("\tat ");
        assertThat(twin.onExit().join().exitValue()).isEqualTo(ExitCode.FAILED);

        committed(client().append(sale("A1", "ada")));
    }

    @Test
    void theDiskOfAnotherClusterIsRejectedUntouched() throws IOException {
        start(1);
        committed(client().append(sale("A1", "ada")));
        cluster.killAll();
        LocalNode stranger = anotherCluster(1).node("n1");
        Files.createDirectories(dir.resolve("other"));
        Folders.copy(cluster.node("n1").dataDir(), stranger.dataDir());
        Map<Path, String> before = contents(stranger.dataDir());

        assertThat(refusalOf(stranger)).contains(cluster.name());

        assertThat(contents(stranger.dataDir())).isEqualTo(before);
    }

    @Test
    void theDiskOfAnotherNodeIsRejectedUntouched() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        cluster.killAll();
        LocalNode n2 = cluster.node("n2");
        Folders.copy(cluster.node("n1").dataDir(), n2.dataDir());
        Map<Path, String> before = contents(n2.dataDir());

        assertThat(refusalOf(n2)).contains("n1");

        assertThat(contents(n2.dataDir())).isEqualTo(before);
    }

    @Test
    void theDiskOfAnEarlierClusterOfTheSameNameIsRejectedUntouched() throws IOException {
        start(3);
        committed(client().append(sale("A1", "ada")));
        cluster.killAll();
        LocalNode n3 = cluster.node("n3");
        Path earlier = dir.resolve("earlier");
        Folders.copy(n3.dataDir(), earlier);
        cluster.nodes().forEach(LocalNode::wipe);
        cluster.startAll();
        cluster.nodes().forEach(node -> node.await("listening", _ -> true));
        kestrel("init").succeeded();
        cluster.awaitReady();
        n3.kill();
        Folders.copy(earlier, n3.dataDir());
        Map<Path, String> before = contents(n3.dataDir());

        assertThat(refusalOf(n3)).contains("history");

        assertThat(contents(n3.dataDir())).isEqualTo(before);
        assertThat(logOfEveryNode()).isEmpty();
    }

    private LocalCluster anotherCluster(int nodes) {
        return closedAfterwards(LocalCluster.prepare(
                ClusterOptions.in(dir.resolve("other")).nodes(nodes).light()));
    }

    private List<String> onOtherPorts(List<String> command, LocalNode other) {
        var own = cluster.node("n1").spec();
        return command.stream()
                .map(word -> word.replace(own.grpc(), other.spec().grpc())
                        .replace(own.http(), other.spec().http())
                        .replace(own.peer(), other.spec().peer()))
                .toList();
    }

    private static String refusalOf(LocalNode node) {
        node.start();
        assertThat(node.awaitExit()).as(node.output()).isEqualTo(ExitCode.FAILED);
        assertThat(node.output()).doesNotContain("\tat ");
        return node.output();
    }

    private static Map<Path, String> contents(Path folder) throws IOException {
        Map<Path, String> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                contents.put(
                        folder.relativize(file),
                        Files.size(file) + " bytes, hash " + Arrays.hashCode(Files.readAllBytes(file)));
            }
        }
        return contents;
    }
}
