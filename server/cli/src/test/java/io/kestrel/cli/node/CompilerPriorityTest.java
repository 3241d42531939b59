package io.kestrel.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
    /** Prints the name and the nice value of each compiler thread. */
    static final class Child {
        static void main() throws IOException {
            CompilerPriority.lowerIfAsked();
            try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
                for (Path thread : threads) {
                    String stat = Files.readString(thread.resolve("stat"));
                    if (stat.contains(" Compiler"))
                        System.out.println(stat.substring(stat.indexOf('(') + 1).substring(0, 3) + nice(stat));
                }
            }
        }
    }

    @Test
    void onFewCoresOnlyTheOptimisingCompilerGivesWay() throws IOException {
        List<String> command = new ArrayList<>(List.of(NodeSpec.java()));
        command.addAll(JvmFlags.forSpeed(1000));
        command.addAll(List.of("-cp", NodeSpec.classPath(), Child.class.getName()));
        int own = nice(Files.readString(Path.of("/proc/thread-self/stat")));

        List<String> threads = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .start()
                .inputReader()
                .lines()
                .toList();

        assertThat(threads).filteredOn(("C1 " + own)::equals).hasSize(4);
        assertThat(threads).filteredOn(("C2 " + Math.min(19, own + 7))::equals).hasSize(8);
    }

    private static int nice(String stat) {
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
