package io.kestrel.suite;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A job's process, which is ended if it hangs. */
final class RunningJob {
    /** @param mishap what went wrong with the process itself, or else empty */
    record Outcome(Job job, Duration took, String mishap) {}

    final Job job;

    private final Path log;
    private final Path report;
    private final Process process;
    private final long began = System.nanoTime();
    private long reportedBytes;
    private long progressedAt = began;

    /** @param seals where its nodes keep their seals, apart from those of other jobs */
    RunningJob(Job job, Cores cores, Path output, Optional<Path> seals) throws IOException {
        this.job = job;
        log = job.log(output);
        report = Files.createFile(Job.report(output, job.name()).file());
        var builder = new ProcessBuilder(cores.confine(job.command()))
                .directory(job.folder().toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()));
        seals.ifPresent(folder -> builder.environment().put("RUNTIME_DIRECTORY", folder.toString()));
        process = builder.start();
        process.getOutputStream().close();
    }

    /** Empty while it runs. It hangs if no test has ended for {@code patience}. */
    Optional<Outcome> poll(Duration patience) throws IOException, InterruptedException {
        long now = System.nanoTime();
        Duration took = Duration.ofNanos(now - began);
        if (!process.isAlive()) {
            int status = process.exitValue();
            return Optional.of(new Outcome(job, took, status == 0 ? "" : "its process exited with " + status));
        }
        long bytes = Files.size(report);
        if (bytes != reportedBytes) progressedAt = now;
        reportedBytes = bytes;
        if (now - progressedAt < patience.toNanos()) return Optional.empty();
        logThreads();
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().waitFor();
        descendants.forEach(ProcessHandle::destroyForcibly);
        return Optional.of(new Outcome(job, took, "it hung: no test ended for " + patience.toSeconds() + " s"));
    }

    private void logThreads() throws IOException, InterruptedException {
        Process dump = new ProcessBuilder(MavenModule.jdkTool("jcmd"), "" + process.pid(), "Thread.print")
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
        if (!dump.waitFor(20, TimeUnit.SECONDS)) dump.destroyForcibly();
    }
}
