package io.kestrel.cli.process;

import static org.assertj.core.api.Assumptions.assumeThat;

import io.kestrel.lab.cluster.LocalNode;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What a node does to its own process as it starts. */
@EnabledOnOs(OS.LINUX)
class SharedMachineTest extends RealProcessTest {
    private static final int HEAP_MIB = 400;
    private static final String USUAL_POLICY = "0";
    /** In a thread's {@code stat}, counted from the field after its name. */
    private static final int POLICY_FIELD = 38;

    @Test
    void noThreadOfAReadyNodeIsLeftAtIdlePriority() {
        start(options(1).customise(spec -> spec.plusJvmFlags("-Dkestrel.sharesCores=true")));
        LocalNode node = cluster.leader();

        await("the usual priority", () -> policiesOf(node).equals(List.of(USUAL_POLICY)));
    }

    @Test
    void anIdleNodeComesToHaveItsWholeHeapInMemory() {
        assumeThat(Version.parse(System.getProperty("os.version"))).isGreaterThan(Version.parse("5.14"));
        start(options(1)
                .customise(spec -> spec.plusJvmFlags(
                        "-Dkestrel.touchHeap=true",
                        "-XX:-UseSerialGC",
                        "-XX:+UseG1GC",
                        "-Xshare:off",
                        "-Xms" + HEAP_MIB + "m",
                        "-Xmx" + HEAP_MIB + "m")));
        LocalNode node = cluster.leader();

        await("the whole heap", () -> residentKibOf(node) > HEAP_MIB << 10);
    }

    private static List<String> policiesOf(LocalNode node) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + node.pid() + "/task"))) {
            return threads.map(thread -> read(thread.resolve("stat")))
                    .filter(stat -> !stat.isEmpty())
                    .map(stat -> stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD])
                    .distinct()
                    .toList();
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static long residentKibOf(LocalNode node) {
        return Long.parseLong(
                read(Path.of("/proc/" + node.pid() + "/status")).replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1"));
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException threadHasEnded) {
            return "";
        }
    }
}
