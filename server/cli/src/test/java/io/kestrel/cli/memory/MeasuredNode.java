package io.kestrel.cli.memory;

import io.kestrel.cli.credentials.Secrets;
import io.kestrel.cli.local.JvmFlags;
import io.kestrel.gateway.access.Grant;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts a {@link MeasuredNodeMain}, and asks it what it holds. */
final class MeasuredNode implements AutoCloseable {
    /** @param calls how many requests have passed the gateway */
    record Reading(long calls, long chargedBytes, long heapBytes, long bufferBytes, long libraryBytes) {
        long liveBytes() {
            return heapBytes + bufferBytes + libraryBytes;
        }

        Reading since(Reading earlier) {
            return new Reading(
                    calls - earlier.calls,
                    chargedBytes - earlier.chargedBytes,
                    heapBytes - earlier.heapBytes,
                    bufferBytes - earlier.bufferBytes,
                    libraryBytes - earlier.libraryBytes);
        }
    }

    /** Null if it serves anyone, in the clear. */
    final @Nullable Secrets secrets;

    final int grpcPort;
    final int httpPort;
    private final Process process;
    private final Path log;

    MeasuredNode(Path dir, boolean secured) throws IOException {
        secrets = secured ? Secrets.openOrCreate(dir.resolve("secrets")) : null;
        log = dir.resolve("node.log");
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx2g",
                "-Xmn64m",
                "-XX:ActiveProcessorCount=2",
                "-XX:TieredStopAtLevel=1",
                "-Xlog:disable",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"));
        command.addAll(JvmFlags.required());
        command.addAll(LiveMemory.FLAGS);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), MeasuredNodeMain.class.getName()));
        command.add(dir.resolve("data").toString());
        if (secrets != null) {
            secrets.issue("test", "n1", List.of("127.0.0.1"), Secrets.USUAL_LIFE);
            command.add(secrets.dir().toString());
        }
        process = new ProcessBuilder(command).redirectError(log.toFile()).start();
        long[] ports = readNumbers();
        grpcPort = (int) ports[0];
        httpPort = (int) ports[1];
    }

    String authorization() {
        return secrets == null ? "none" : "Bearer " + secrets.secret(Grant.ADMIN);
    }

    void stall() {
        ask("stall");
    }

    void resume() {
        ask("resume");
    }

    /** Only the calls and the charge. */
    Reading glance() {
        return ask("glance");
    }

    Reading measure() {
        return ask("measure");
    }

    /** Not while it is stalled, since its status then waits for the clock. */
    long storedEvents() {
        return numbersFor("head")[0];
    }

    private Reading ask(String command) {
        long[] numbers = numbersFor(command);
        return new Reading(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]);
    }

    private long[] numbersFor(String command) {
        try {
            process.outputWriter().append(command).append('\n').flush();
            return readNumbers();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long[] readNumbers() throws IOException {
        String line = process.inputReader().readLine();
        if (line == null) throw new IOException("The node has stopped: " + Files.readString(log));
        return Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
