package io.kestrel.lab.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The scenarios that take {@code --hosts}, with a process for each of four machines: two for the voters, two for the load. */
@Tag("slow")
class BenchHostsTest {
    /** The one at which the machines meet, and three for each of up to five nodes. */
    private static final int PORTS = 1 + 3 * 5;

    private int machines = 4;

    @TempDir
    Path folder;

    private final int port = FreePorts.claimConsecutive(PORTS);
    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void endAll() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        for (int i = 0; i < PORTS; i++) FreePorts.release(port + i);
    }

    @Test
    void theOnSalesLoadIsSharedOutAndAddedUp() throws IOException {
        JsonNode result = bench("onsale --servers 7 --warm-up 2 --seconds 5");

        assertThat(result.get("committedPerSecond").asDouble())
                .as("each has only half of 240")
                .isBetween(1.0, 1.6 * 240);
        assertThat(result.get("hotRefused").asInt())
                .as("the rest of both halves of the crowd")
                .isEqualTo(80);
        assertThat(result.get("hotSold").asInt()).isEqualTo(20);
        assertThat(result.get("cores").fieldNames())
                .toIterable()
                .containsExactly("driver0", "driver1", "driver2", "driver3", "n1", "n2", "n3");
        assertThat(List.of("subscriberLagP99Ms", "worstP99Ms", "logBytesPerEvent", "floorP99Ms"))
                .allSatisfy(field ->
                        assertThat(result.get(field).asDouble()).as(field).isPositive());
        assertThat(report(machines - 1).get("floorP99Ms")).isEqualTo(result.get("floorP99Ms"));
    }

    @Test
    void aFrozenLeaderPausesTheCommitsOfEveryMachine() throws IOException {
        JsonNode result = bench("failover --faults pause --times 2 --warm-up 1");

        assertThat(result.get("gapsMs").get("pause"))
                .hasSize(2)
                .allSatisfy(gap -> assertThat(gap.asDouble())
                        .as("no election can begin sooner than this")
                        .isGreaterThan(100));
    }

    @Test
    void theOtherZonesCarryOnWithoutTheLeaders() throws IOException {
        machines = 5;
        JsonNode result = bench("failover --nodes 5 --zones a,b,c,a,b --faults zone --times 1 --warm-up 1");

        assertThat(result.get("longestGapMs").get("zone").asDouble()).isGreaterThan(100);
        assertThat(result.get("survivorsPerSecond").asDouble())
                .as("more than one machine's half of 240")
                .isGreaterThan(150);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void eachVotersMachineWritesTheSameAgedHistory() throws IOException {
        JsonNode result = bench("history --aged --no-floor --warm-up 1 --seconds 2");

        assertThat(result.get("diskReadBytesPerAppend")).hasSize(3);
        assertThat(result.get("votesSeconds").asDouble()).isPositive();
    }

    @Test
    void aVoterCatchesUpFromAnotherMachine() throws IOException {
        JsonNode result = bench("catchup --warm-up 1 --seconds 1");

        assertThat(result.get("behind").asLong()).isGreaterThan(40_000);
        assertThat(result.get("readsOfReturningNode").get("right").asLong()).isPositive();
    }

    @Test
    void machinesWithOtherOptionsAllRefuse() throws IOException {
        for (int host = 0; host < machines; host++) start(host, "onsale --seed 1 --seconds " + (host == 2 ? 9 : 1));

        for (int host = 0; host < machines; host++) {
            assertThat(processes.get(host).onExit().join().exitValue()).isNotZero();
            assertThat(folder.resolve(host + ".err")).content().contains("different options");
        }
    }

    /** Returns the first machine's report, once every machine has given the same waits. */
    private JsonNode bench(String words) throws IOException {
        long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
        for (int host = 0; host < machines; host++) start(host, words + " --seed " + seed);
        processes.forEach(process -> process.onExit().join());
        var output = new StringBuilder();
        for (int host = 0; host < machines; host++)
            output.append(Files.readString(folder.resolve(host + ".err")))
                    .append(Files.readString(folder.resolve(host + ".json")));
        assertThat(processes).as("%s", output).allMatch(process -> process.exitValue() == 0);

        JsonNode first = report(0);
        assertThat(first.get("audit").asText()).isEqualTo("ok");
        assertThat(first.get("unanswered").asInt()).as("%s", first).isZero();
        assertThat(first.get("machines").asInt()).isEqualTo(machines);
        for (int host = 1; host < machines; host++)
            assertThat(report(host).get("p99Ms")).isNotNull().isEqualTo(first.get("p99Ms"));
        return first;
    }

    private JsonNode report(int host) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(host + ".json").toFile());
    }

    private void start(int host, String words) throws IOException {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.light());
        command.addAll(List.of("-cp", NodeSpec.classPath(), NodeSpec.MAIN_CLASS));
        command.addAll(
                List.of(("bench " + words + " --hosts 127.0.0.1" + ",127.0.0.1".repeat(machines - 1) + " --voter-hosts "
                                + (machines - 2) + " --scale 0.002 --json --base-port " + port + " --host " + host)
                        .split(" ")));
        processes.add(new ProcessBuilder(command)
                .directory(
                        Files.createDirectory(folder.resolve("machine" + host)).toFile())
                .redirectOutput(folder.resolve(host + ".json").toFile())
                .redirectError(folder.resolve(host + ".err").toFile())
                .start());
    }
}
