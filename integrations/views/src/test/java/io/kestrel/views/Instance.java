package io.kestrel.views;

import io.kestrel.cli.local.JvmFlags;
import io.kestrel.cli.local.NodeSpec;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Position;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** An instance of a view in a process of its own, which can be killed and frozen. */
record Instance(Process process, String id) implements AutoCloseable {
    static final int PARTITIONS = 4;

    static final Query QUERY = Query.ofTypes("Paid");

    /** {@code applied} has no unique key, so that it shows every effect, in the order in which they were made. */
    static View ledger(String databaseUrl) {
        String arrival =
                databaseUrl.startsWith("jdbc:sqlite:") ? "INTEGER PRIMARY KEY" : "BIGINT GENERATED ALWAYS AS IDENTITY";
        return View.named("ledger", QUERY)
                .table("applied", "arrival " + arrival + ", account VARCHAR, log_position BIGINT")
                .partitionedBy("account:", PARTITIONS)
                .lease(Duration.ofSeconds(2))
                .onFailure(FailurePolicy.park().withAttempts(1))
                .onBatch((events, sql) -> {
                    for (StoredEvent event : events) {
                        sql.update(
                                "INSERT INTO {applied} (account, log_position) VALUES (?, ?)",
                                event.tagValue("account:"),
                                event.position().value());
                    }
                    // Most faults then strike between the handler's writes and the commit.
                    sql.query("SELECT 1", row -> row.getInt(1));
                    Thread.sleep(30);
                });
    }

    static Instance start(String databaseUrl, List<String> nodes) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmFlags.light());
        command.addAll(List.of("-cp", NodeSpec.classPath(), Instance.class.getName(), databaseUrl));
        command.addAll(nodes);
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        Path.of("target/instances.log").toFile()))
                .start();
        Reaper.watch(process);
        String id = Objects.requireNonNull(process.inputReader().readLine(), "it failed: see target/instances.log");
        return new Instance(process, id);
    }

    public static void main(String[] arguments) throws InterruptedException {
        KestrelClient client = KestrelClient.builder(List.of(arguments).subList(1, arguments.length))
                .build();
        RunningView view =
                ledger(arguments[0]).start(client, TestDatabase.at(arguments[0]).pool());
        IO.println(view.instance());
        for (String line = IO.readln(); line != null; line = IO.readln())
            IO.println(view.await(Position.of(Long.parseLong(line)), TestCluster.PATIENCE));
    }

    /** Has the process wait for a position. */
    boolean reaches(Position position) throws IOException {
        process.outputWriter().append(position + "\n").flush();
        return Boolean.parseBoolean(process.inputReader().readLine());
    }

    void signal(String name) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                .start()
                .onExit()
                .join();
    }

    /** Returns once no thread of it runs, so that its files stand still. */
    void freeze() throws IOException {
        signal("STOP");
        Path threads = Path.of("/proc", String.valueOf(process.pid()), "task");
        while (Files.isDirectory(threads) && !areStopped(threads)) Thread.onSpinWait();
    }

    private static boolean areStopped(Path threads) throws IOException {
        try (Stream<Path> all = Files.list(threads)) {
            for (Path thread : all.toList()) {
                if (!Files.readString(thread.resolve("status")).contains("(stopped)")) return false;
            }
            return true;
        } catch (NoSuchFileException ended) {
            return false;
        }
    }

    /** Kills it. */
    @Override
    public void close() {
        Processes.kill(process);
    }
}
