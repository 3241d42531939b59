package io.kestrel.cli.process;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A runner in a process of its own, which takes and gives lines of JSON. */
final class ProcessRunner implements Runner {
    private final Process process;
    private final Writer input;
    private final Map<Long, Consumer<JsonNode>> callers = new ConcurrentHashMap<>();

    ProcessRunner(List<String> command, Path folder) {
        try {
            process = new ProcessBuilder(command).directory(folder.toFile()).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        input = process.outputWriter(StandardCharsets.UTF_8);
        Thread.ofPlatform().daemon().start(this::readReplies);
        Thread.ofPlatform().daemon().start(() -> process.errorReader().lines().forEach(System.err::println));
    }

    @Override
    public synchronized void send(JsonNode command, Consumer<JsonNode> replies) {
        callers.put(command.get("id").asLong(), replies);
        try {
            input.write(command + "\n");
            input.flush();
        } catch (IOException e) {
            throw new UncheckedIOException("The runner has ended.", e);
        }
    }

    private void readReplies() {
        String ending = "the runner ended";
        try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                JsonNode reply = JSON.readTree(line);
                Objects.requireNonNull(callers.get(reply.path("id").asLong()), line)
                        .accept(reply);
            }
        } catch (IOException | RuntimeException e) {
            ending = "the runner broke the protocol: " + e;
        }
        JsonNode error = JSON.createObjectNode().put("answer", "error").put("message", ending);
        callers.values().forEach(caller -> caller.accept(error));
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException alreadyEnded) {
            // It is killed below in any case.
        }
        process.onExit().completeOnTimeout(process, 1, TimeUnit.SECONDS).join();
        process.toHandle().destroyForcibly();
    }
}
