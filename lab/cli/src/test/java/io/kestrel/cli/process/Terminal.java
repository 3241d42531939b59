package io.kestrel.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.Main;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;

/**
 * A shell for the commands in the documents. Their machines, 10.0.x.y, become loopback addresses, their ports become
 * free ones, and their folders lie in one of the test's.
 */
final class Terminal implements AutoCloseable {
    record Job(String command, Process process, Path outFile, Path errFile) {
        CommandRun awaitEnd() {
            if (process.isAlive())
                assertThat(process.onExit())
                        .as(() -> command + "\n" + output())
                        .succeedsWithin(RealProcessTest.PATIENCE);
            return new CommandRun(process.exitValue(), Guide.read(outFile), Guide.read(errFile));
        }

        Job awaitSaying(String words) {
            try {
                RealProcessTest.await(words, () -> says(words) || !process.isAlive());
            } catch (ConditionTimeoutException _) {
                // The assertion shows what it said instead.
            }
            assertThat(output()).as(command).contains(words);
            return this;
        }

        /** With SIGTERM. */
        CommandRun stop() {
            process.destroy();
            return awaitEnd();
        }

        private boolean says(String words) {
            return output().contains(words);
        }

        private String output() {
            return Guide.read(outFile) + Guide.read(errFile);
        }
    }

    private final Path dir;
    private final List<Integer> ports =
            Stream.generate(FreePorts::claim).limit(3).toList();
    private final Map<String, String> exported = new HashMap<>();
    private final List<Job> jobs = new ArrayList<>();

    Terminal(Path dir) throws IOException {
        this.dir = dir;
        Path launcher = Files.writeString(
                dir.resolve("kestrel"),
                "#!/bin/sh\nexec '%s/bin/java' %s -cp '%s' %s \"$@\"\n"
                        .formatted(
                                System.getProperty("java.home"),
                                String.join(" ", JvmFlags.light()),
                                NodeSpec.classPath(),
                                Main.class.getName()));
        assertThat(launcher.toFile().setExecutable(true)).isTrue();
    }

    /** The text as it is meant on this machine. */
    String localise(String text) {
        return text.replace("10.0.", "127.0.")
                .replace(":50051", ":" + ports.get(0))
                .replace(":50052", ":" + ports.get(1))
                .replace(":50053", ":" + ports.get(2))
                .replaceAll("/(etc/kestrel|var/lib/kestrel|backups)", "./$1");
    }

    void export(String variable, String value) {
        exported.put(variable, localise(value));
    }

    /** Returns its standard output, and fails unless it succeeds. */
    String run(String command) {
        return start(command).awaitEnd().succeeded().out();
    }

    Job start(String command) {
        Path out = dir.resolve("job" + jobs.size() + ".out");
        Path err = dir.resolve("job" + jobs.size() + ".err");
        var builder = new ProcessBuilder("sh", "-c", "exec " + localise(command))
                .directory(dir.toFile())
                .redirectOutput(out.toFile())
                .redirectError(err.toFile());
        builder.environment().keySet().retainAll(List.of("RUNTIME_DIRECTORY")); // the test looks for seals there
        builder.environment().put("PATH", dir + ":" + System.getenv("PATH"));
        builder.environment().putAll(exported);
        try {
            jobs.add(new Job(command, builder.start(), out, err));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Reaper.watch(jobs.getLast().process());
        return jobs.getLast();
    }

    @Override
    public void close() {
        for (Job job : jobs) Processes.kill(job.process());
        ports.forEach(FreePorts::release);
    }
}
