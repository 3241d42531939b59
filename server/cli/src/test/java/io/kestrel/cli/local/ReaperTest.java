package io.kestrel.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ReaperTest {
    @Test
    void aNodeEndsWithAParentThatIsKilledAsItStartsIt(@TempDir Path dir) throws IOException {
        Process parent = new ProcessBuilder(
                        NodeSpec.java(), "-cp", NodeSpec.classPath(), Parent.class.getName(), dir.toString())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var output = parent.inputReader()) {
            long pid = output.lines()
                    .filter(line -> line.matches("\\d+"))
                    .mapToLong(Long::parseLong)
                    .findFirst()
                    .orElseThrow();
            ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
            try {
                Processes.kill(parent);

                Waiting.untilTrue(Waiting.TIMEOUT, () -> Processes.hasEnded(node), () -> "the node has outlived it");
            } finally {
                node.destroyForcibly();
            }
        } finally {
            Processes.kill(parent);
        }
    }

    @Test
    void aProcessGetsItsArgumentsAsTheyAreAndKeepsItsId() throws IOException {
        Process process = Reaper.start(new ProcessBuilder("sh", "-c", "cat; echo $$ \"$0\"; exit 3", "a  'b' $c *"));

        assertThat(process.inputReader().lines().toList()).containsExactly(process.pid() + " a  'b' $c *");
        assertThat(process.onExit().join().exitValue()).isEqualTo(3);
    }

    /** Prints the id of a node's process, and keeps it from the reaper until its own input ends. */
    static final class Parent {
        @SuppressWarnings("LockOnNonEnclosingClassLiteral") // No other way stops it between the two steps.
        public static void main(String[] arguments) throws IOException {
            LocalNode node = LocalCluster.prepare(ClusterOptions.in(Path.of(arguments[0])))
                    .nodes()
                    .getFirst();
            // Unlike a node, it cannot end for a reason of its own, such as a taken port.
            node.reconfigure(spec -> spec.withPrefix("sh", "-c", "exec sleep 600"));
            synchronized (Reaper.class) {
                Thread starter = Thread.ofPlatform().daemon().start(node::start);
                ProcessHandle child = Waiting.until(
                        Waiting.TIMEOUT,
                        () -> isAtTheReaper(starter)
                                ? ProcessHandle.current().children().findAny()
                                : Optional.<ProcessHandle>empty(),
                        () -> "the node was not started");
                System.out.println(child.pid());
                System.in.readAllBytes();
                Runtime.getRuntime().halt(0);
            }
        }

        private static boolean isAtTheReaper(Thread thread) {
            StackTraceElement[] stack = thread.getStackTrace();
            return stack.length > 0
                    && stack[0].getClassName().equals(Reaper.class.getName())
                    && stack[0].getMethodName().equals("watch");
        }
    }
}
