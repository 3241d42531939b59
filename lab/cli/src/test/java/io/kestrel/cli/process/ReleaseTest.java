package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.ClusterFile;
import io.kestrel.cli.local.RunningNodes;
import io.kestrel.cli.local.TrainedClasses;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Makes the archive with the real launcher and Maven, from a clone of the sources, and uses it as an operator would. */
class ReleaseTest extends RealProcessTest {
    private static final Duration FOR_A_BUILD = Duration.ofMinutes(12);

    @AfterEach
    void leaveNothingRunning() {
        ClusterFile.readFrom(dir.resolve("data"))
                .ifPresent(file ->
                        new RunningNodes(dir.resolve("data"), file).list().forEach(ProcessHandle::destroyForcibly));
    }

    @Test
    @Timeout(value = 15, unit = TimeUnit.MINUTES)
    void aReleaseHoldsOnlyTheProductAndRunsACluster() throws IOException {
        Path release = makeAndUnpack();

        assertThat(classesIn(release))
                .contains("io/kestrel/cli/Main.class", "software/amazon/awssdk/services/sts/StsClient.class")
                .filteredOn(name -> name.matches(
                        "(io/kestrel/(lab|disks|tickets|stadium)|org/postgresql|org/sqlite|com/zaxxer)/.*"))
                .isEmpty();
        assertThat(release.resolve("api/kestrel/v1/store.proto")).isNotEmptyFile();
        assertThat(release.resolve("api/kestrel/v1/admin.proto")).isNotEmptyFile();
        assertThat(release.resolve("api/openapi.yaml")).isNotEmptyFile();
        assertThat(release.resolve("docs/tickets.png")).doesNotExist();
        assertThat(Links.brokenUnder(release)).isEmpty();

        String kestrel = release.resolve("kestrel").toString();
        run(kestrel, "up", "--detach", "--secure", "--base-port", "0").succeeded();
        keepOtherTestsOffItsPorts();
        List<String> sale = new Guide("README.md")
                .fenced("sh")
                .getFirst()
                .lines()
                .filter(line -> line.startsWith("./kestrel") && line.contains(" # "))
                .toList();
        assertThat(sale).anyMatch(line -> line.endsWith("Conflict"));
        for (String line : sale)
            assertThat(run("sh", "-c", release + "/" + line).out()).as(line).contains(line.split(" # ", 2)[1]);
        assertThat(run(kestrel, "down").succeeded().out()).contains("3 nodes");
        assertThat(Guide.read(dir.resolve("data/logs/n1.log"))).contains("It uses the ahead-of-time cache");
        assertThat(run(kestrel, "bench").endedWith(1).err()).contains("needs a checkout");

        assertNodesUseTheReleasesCacheUnlessItIsDamaged(release);
    }

    private void assertNodesUseTheReleasesCacheUnlessItIsDamaged(Path release) throws IOException {
        // With this mode a JVM that cannot use its cache does not start.
        String node = "KESTREL_JAVA_OPTS='-Xms128m -Xmx128m %s' " + release.resolve("kestrel") + " node --help";
        String insisting = node.formatted("-XX:AOTMode=on -Xlog:aot");
        Path cache = list(release.resolve("lib")).stream()
                .filter(file -> file.toString().endsWith(".aot"))
                .findAny()
                .orElseThrow();
        assertThat(run("sh", "-c", insisting).succeeded().out())
                .contains(cache.getFileName().toString());
        assertThat(run("sh", "-c", node.formatted("-XX:AOTMode=on -Xlog:aot+codecache*=debug"))
                        .succeeded()
                        .out())
                .as("machine code in the cache would crash on a processor that lacks its instructions")
                .doesNotContain("AOT code entries");

        assertThat(Files.readAllLines(TrainedClasses.beside(cache))).contains("io.kestrel.sequencer.Sequencer");

        byte[] bytes = Files.readAllBytes(cache);
        bytes[bytes.length / 3] ^= 1;
        Files.delete(cache);
        Files.write(cache, bytes);
        run("sh", "-c", insisting).endedWith(1);
        run("sh", "-c", node.formatted("")).succeeded();

        String kestrel = release.resolve("kestrel").toString();
        run(kestrel, "up", "--detach").succeeded();
        run(kestrel, "down").succeeded();
        assertThat(Guide.read(dir.resolve("data/logs/n1.log"))).contains("It has no ahead-of-time cache that fits");
    }

    /** The command that claimed them has ended, and the cluster will be down for a while. */
    private void keepOtherTestsOffItsPorts() throws IOException {
        List<Integer> ports = Pattern.compile("127\\.0\\.0\\.1:(\\d+)")
                .matcher(Guide.read(dir.resolve("data/cluster.json")))
                .results()
                .map(found -> Integer.valueOf(found.group(1)))
                .distinct()
                .toList();
        for (int port : ports) closedAfterwards(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    }

    private Path makeAndUnpack() throws IOException {
        run("git", "clone", SourceRepository.makeIn(dir), "checkout").succeeded();
        Path checkout = dir.resolve("checkout");
        run(checkout.resolve("kestrel").toString(), "dist").succeeded();
        assertThat(run(checkout.resolve("kestrel").toString(), "bench", "--help")
                        .succeeded()
                        .out())
                .as("the checkout keeps the lab's commands")
                .contains("onsale");
        run("sh", "-c", "tar -xzf checkout/target/kestrel-*.tar.gz && rm -r checkout")
                .succeeded();
        return dir.resolve("kestrel");
    }

    private static List<String> classesIn(Path release) throws IOException {
        Stream.Builder<String> names = Stream.builder();
        for (Path file : list(release.resolve("lib"))) {
            if (file.toString().matches(".*\\.aot(\\.classes)?")) continue;
            try (var jar = new JarFile(file.toFile())) {
                jar.stream().map(JarEntry::getName).forEach(names);
            }
        }
        return names.build().toList();
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        }
    }

    private CommandRun run(String... command) throws IOException {
        Path out = dir.resolve("out");
        Path err = dir.resolve("err");
        var builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("KESTREL_"));
        builder.environment().remove("RUNTIME_DIRECTORY"); // so that seals go where an operator's do
        builder.environment().put("KESTREL_JAVA_HOME", System.getProperty("java.home"));
        Process process = builder.start();
        closedAfterwards(process::destroyForcibly);
        assertThat(process.onExit()).as(String.join(" ", command)).succeedsWithin(FOR_A_BUILD);
        return new CommandRun(process.exitValue(), Guide.read(out), Guide.read(err));
    }
}
