package io.kestrel.views;

import static io.kestrel.views.TestCluster.eventually;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.cli.local.Folders;
import io.kestrel.cli.local.FreePorts;
import io.kestrel.cli.local.Processes;
import io.kestrel.cli.local.Reaper;
import io.kestrel.postgres.PostgresPrograms;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.stream.Stream;

/** A pooler in transaction mode before one PostgreSQL server. It takes its sessions in rotation, so each transaction changes. */
record PgBouncer(Process process, Path home, int serverPort, int port) implements AutoCloseable {
    /** @param url of any database of the server */
    static PgBouncer startOrSkip(String url) throws IOException {
        Path program = Stream.of((System.getenv("PATH") + ":/usr/sbin").split(":"))
                .map(folder -> Path.of(folder, "pgbouncer"))
                .filter(Files::isExecutable)
                .findFirst()
                .orElse(Path.of("pgbouncer"));
        assumeTrue(
                program.isAbsolute() || System.getenv("CI") != null,
                "No view ran behind PgBouncer. Try 'apt install pgbouncer'.");
        Path home = PostgresPrograms.giveToOwner(Files.createTempDirectory("kestrel-pgbouncer-"));
        int serverPort = URI.create(url.substring("jdbc:".length())).getPort();
        int port = FreePorts.claim();
        Files.writeString(home.resolve("users"), "\"kestrel\" \"\"\n");
        Files.writeString(home.resolve("pgbouncer.ini"), """
                [databases]
                * = host=127.0.0.1 port=%d
                [pgbouncer]
                listen_addr = 127.0.0.1
                listen_port = %d
                unix_socket_dir =
                auth_type = trust
                auth_file = users
                pool_mode = transaction
                server_round_robin = 1
                server_idle_timeout = 10
                ignore_startup_parameters = extra_float_digits
                """.formatted(serverPort, port));
        Process process = PostgresPrograms.asOwner(program, "pgbouncer.ini")
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve("log").toFile())
                .start();
        Reaper.watch(process);
        PgBouncer started = new PgBouncer(process, home, serverPort, port);
        eventually()
                .ignoreExceptions()
                .untilAsserted(
                        () -> DriverManager.getConnection(started.before(url)).close());
        return started;
    }

    String before(String url) {
        return url.replace(":" + serverPort + "/", ":" + port + "/");
    }

    @Override
    public void close() {
        Processes.kill(process);
        FreePorts.release(port);
        Folders.delete(home);
    }
}
