package io.kestrel.lab.cli.tickets;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.cli.common.Address;
import io.kestrel.cli.common.CommandFailure;
import io.kestrel.cli.common.ExitCode;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.PortCheck;
import io.kestrel.cli.local.ClusterOptions;
import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.LocalCluster;
import io.kestrel.cli.remote.ClientSecurity;
import io.kestrel.cli.remote.ConnectOptions;
import io.kestrel.client.Credentials;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.AddressList;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import io.kestrel.stadium.TicketsApp;
import io.kestrel.stadium.ViewDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "tickets",
        sortOptions = false,
        description = {
            "Open a seat map in the browser, buy a seat, and watch a rush.",
            "It starts three nodes in a temporary folder and an embedded database, and removes them on Ctrl-C."
        },
        footer = """

        Examples:
          kestrel tickets
          kestrel tickets --database 'jdbc:postgresql://localhost/shop?user=ada'
          kestrel tickets --connect 127.0.0.1:50051""")
public final class TicketsCommand implements Callable<Integer> {
    @Option(names = "--port", paramLabel = "N", description = "Of the page, on 127.0.0.1. Default: any free one.")
    int port;

    @Option(
            names = "--database",
            paramLabel = "JDBC_URL",
            defaultValue = "${env:KESTREL_TICKETS_DATABASE}",
            description = "PostgreSQL, for the view. Default: $KESTREL_TICKETS_DATABASE, else a temporary SQLite file.")
    @Nullable
    String database;

    // It does not default to $KESTREL_CONNECT, which may name a cluster that should never see a rush.
    @Option(
            names = {"-c", "--connect"},
            paramLabel = "[ID@]HOST:PORT",
            split = ",",
            description = "Use this cluster instead of starting one. The sales stay in its log for good.")
    @Nullable
    List<String> connect;

    @Mixin
    ClientSecurity security = new ClientSecurity();

    @Mixin
    Output output = new Output();

    /** Newest first. */
    private final Deque<AutoCloseable> cleanUps = new ArrayDeque<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        String url = database == null || database.isEmpty() ? null : database;
        if (port < 0 || port > 65_535) throw CommandFailure.invalid("--port must be from 0 to 65535.");
        if (port != 0) PortCheck.requireFree(Address.parse("127.0.0.1:" + port), "Choose another with --port.");
        for (String chatty : List.of("com.zaxxer.hikari", "io.kestrel.views"))
            System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log." + chatty, "warn");
        if (url != null) requireReachable(url);

        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
        KestrelClient client = closedAtExit(connect == null ? startCluster() : connectTo(connect));
        // The client learns the log's id from its first answer.
        client.read(Read.of(Selection.latest(Query.ALL)));
        ViewDatabase tables = url == null
                ? inATemporaryFile()
                : createSchema(url, client.history().orElseThrow());
        if (url != null && connect == null) closedAtExit(tables::dropSchema);
        closedAtExit(tables);
        TicketsApp app = closedAtExit(new TicketsApp(client, connect == null, tables.pool(), port));

        if (url != null) output.note("The view's table is " + tables.schema() + ".tickets.");
        output.result(
                () -> "\nOpen " + app.url() + " to buy a seat. Ctrl-C stops it.",
                () -> JsonNodeFactory.instance.objectNode().put("url", app.url()));
        new CountDownLatch(1).await();
        return ExitCode.OK;
    }

    private KestrelClient startCluster() throws IOException {
        output.note("Starting three nodes ...");
        LocalCluster cluster = spawnNodes();
        cluster.found();
        cluster.awaitReady();
        output.note("Their files are in %s, and their console is at http://%s/"
                .formatted(cluster.dir(), cluster.nodes().getFirst().spec().http()));
        return KestrelClient.builder(cluster.addressList()).build();
    }

    /** Ctrl-C waits for this, or a node could be started in a folder that has just been deleted. */
    private synchronized LocalCluster spawnNodes() throws IOException {
        Path dir = Files.createTempDirectory("kestrel-tickets-");
        closedAtExit(() -> Folders.delete(dir));
        LocalCluster cluster =
                closedAtExit(LocalCluster.prepare(ClusterOptions.in(dir).light()));
        cluster.startAll();
        return cluster;
    }

    private KestrelClient connectTo(List<String> given) {
        AddressList list = ConnectOptions.parse(given);
        Credentials credentials = security.credentials(list.addresses());
        ConnectOptions.requireOneCluster(list, credentials);
        return KestrelClient.builder(given).credentials(credentials).build();
    }

    /** Before the nodes are started, so that a mistake costs no wait. The URL is not repeated: it may hold a password. */
    private static void requireReachable(String url) {
        try {
            // The driver of SQLite would make a file, in which there can be no schema.
            if (!url.startsWith("jdbc:postgresql:")) throw new SQLException("that URL is not one of PostgreSQL");
            DriverManager.getConnection(url).close();
        } catch (SQLException e) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "Cannot open the database: "
                            + String.valueOf(e.getMessage()).replace(url, "that URL")
                            + "\nGive --database as jdbc:postgresql://HOST/DATABASE?user=NAME&password=SECRET.");
        }
    }

    private synchronized ViewDatabase inATemporaryFile() throws IOException {
        Path dir = Files.createTempDirectory("kestrel-tickets-view-");
        closedAtExit(() -> Folders.delete(dir));
        return ViewDatabase.inFolder(dir);
    }

    private static ViewDatabase createSchema(String url, UUID history) {
        try {
            return ViewDatabase.onPostgres(url, history);
        } catch (SQLException e) {
            throw new CommandFailure(
                    ExitCode.FAILED,
                    "Cannot create a schema for the view: " + e.getMessage() + "\nUse a database that this user owns.");
        }
    }

    private synchronized <T extends AutoCloseable> T closedAtExit(T resource) {
        cleanUps.push(resource);
        return resource;
    }

    private synchronized void stop() {
        while (!cleanUps.isEmpty()) {
            try {
                cleanUps.pop().close();
            } catch (Exception e) {
                output.note("Could not clean up everything: " + e.getMessage());
            }
        }
    }
}
