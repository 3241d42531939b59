package io.kestrel.postgres;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** One server, in a temporary folder and on a free loopback port. Closing it, or the end of this process, deletes it. */
public final class PostgresServer implements AutoCloseable {
    private static final String SETTINGS = """
            listen_addresses = '127.0.0.1'
            unix_socket_directories = ''
            dynamic_shared_memory_type = mmap
            max_connections = 200
            """;

    private final PostgresPrograms programs;
    private final Path home;
    private final Path data;
    private final DatagramSocket claim = claimPort();
    private final int port = claim.getLocalPort();
    private int databases;
    private boolean closed;

    private PostgresServer(PostgresPrograms programs, Path home) {
        this.programs = programs;
        this.home = home;
        this.data = home.resolve("data");
    }

    /** Why a test that needs PostgreSQL is skipped here. In CI nothing is, so {@link #start} fails there instead. */
    public static Optional<String> reasonToSkip() {
        // Setting CI turns a skip into a failure, so that a green build has run these tests. Off so that a developer
        // need not install every tool. Set it wherever a build decides what lands, as .ci/run does. The gain was not
        // measured, and no journal entry covers it.
        if (System.getenv("CI") != null || PostgresPrograms.find().isPresent()) return Optional.empty();
        return Optional.of(PostgresPrograms.MISSING);
    }

    /** @param settings lines for {@code postgresql.conf} */
    public static PostgresServer start(String... settings) {
        PostgresPrograms programs =
                PostgresPrograms.find().orElseThrow(() -> new IllegalStateException(PostgresPrograms.MISSING));
        try {
            Path home = PostgresPrograms.giveToOwner(Files.createTempDirectory("kestrel-postgres-"));
            PostgresServer server = new PostgresServer(programs, home);
            Runtime.getRuntime().addShutdownHook(new Thread(server::close));
            server.run("initdb", "--auth=trust", "--username=kestrel", "--locale=C", "--encoding=UTF8", "--no-sync");
            String lines = SETTINGS + "port = " + server.port + "\n" + String.join("\n", settings) + "\n";
            Files.writeString(server.data.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
            server.restart();
            return server;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes an empty database, and returns its JDBC URL, which names the user too. */
    public synchronized String newDatabase() {
        String name = "db" + ++databases;
        try (Connection connection = DriverManager.getConnection(url("postgres"));
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE DATABASE " + name);
            return url(name);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Ends every process at once and with no checkpoint, so that the next start has to recover. */
    public void crash() {
        run("pg_ctl", "stop", "--mode=immediate");
    }

    /** Returns once it takes connections. */
    public void restart() {
        run("pg_ctl", "start", "--wait", "--timeout=120", "--log=" + home.resolve("server.log"));
    }

    @Override
    public synchronized void close() {
        if (closed) return;
        closed = true;
        if (Files.exists(data.resolve("postmaster.pid"))) crash();
        claim.close();
        try (Stream<Path> files = Files.walk(home)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String url(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=kestrel&sslmode=disable";
    }

    private void run(String program, String... arguments) {
        ProcessBuilder command = PostgresPrograms.asOwner(programs.resolve(program), "-D", data);
        Stream.of(arguments).forEach(command.command()::add);
        Path output = home.resolve("command.log");
        command.directory(home.toFile()).redirectErrorStream(true).redirectOutput(output.toFile());
        try {
            if (command.start().onExit().join().exitValue() == 0) return;
            Path log = home.resolve("server.log");
            throw new IllegalStateException(program + " failed:\n" + Files.readString(output)
                    + (Files.exists(log) ? Files.readString(log) : ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Below the range of outgoing connections, one of which could take the port while the server is down. Holding the UDP
     * port of the same number keeps other servers away meanwhile.
     */
    private static DatagramSocket claimPort() {
        for (int attempt = 1; ; attempt++) {
            int port = ThreadLocalRandom.current().nextInt(5_500, 8_000);
            DatagramSocket claim = null;
            try {
                claim = new DatagramSocket(port, InetAddress.getLoopbackAddress());
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
                return claim;
            } catch (IOException taken) {
                if (claim != null) claim.close();
                if (attempt == 100) throw new UncheckedIOException(taken);
            }
        }
    }
}
