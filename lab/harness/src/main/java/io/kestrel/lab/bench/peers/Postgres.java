package io.kestrel.lab.bench.peers;

import static io.kestrel.postgres.PostgresPrograms.AS_ROOT;
import static io.kestrel.postgres.PostgresPrograms.OWNER;
import static io.kestrel.postgres.PostgresPrograms.asOwner;

import io.kestrel.cli.common.ClusterException;
import io.kestrel.cli.local.Folders;
import io.kestrel.lab.bench.Child;
import io.kestrel.lab.bench.measure.Meter;
import io.kestrel.lab.bench.spread.Peer;
import io.kestrel.lab.bench.spread.Shop;
import io.kestrel.postgres.PostgresPrograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;

/** A PostgreSQL primary and two standbys. A commit waits for either standby, which is a majority as in Kestrel. */
public final class Postgres implements Peer {
    private static final String SETTINGS = """
            listen_addresses = '127.0.0.1'
            unix_socket_directories = ''
            dynamic_shared_memory_type = mmap
            fsync = on
            synchronous_commit = on
            synchronous_standby_names = 'ANY 1 (pg1, pg2)'
            commit_delay = 1000
            max_connections = 300
            shared_buffers = %sMB
            wal_buffers = 64MB
            wal_keep_size = 512MB
            max_wal_size = 8GB
            checkpoint_timeout = 30min
            jit = off
            # The tables start empty; keep cached plans on the indexes.
            plan_cache_mode = force_generic_plan
            enable_seqscan = off
            enable_bitmapscan = off
            """;

    @Override
    public String name() {
        return "postgres";
    }

    @Override
    public boolean replicated() {
        return true;
    }

    @Override
    public Optional<String> missing() {
        return PostgresPrograms.find().isPresent() ? Optional.empty() : Optional.of("Try 'apt install postgresql'.");
    }

    @Override
    public Shop open(Path folder, Meter meter) {
        return PeerShop.open(folder, meter, servers -> {
            try {
                return start(servers, PostgresPrograms.find().orElseThrow());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static PostgresStore start(Servers servers, PostgresPrograms programs) throws IOException {
        Path home = home(servers);
        Path first = home.resolve("pg0");
        servers.runToEnd(
                "initdb",
                asOwner(programs.resolve("initdb"), "--auth=trust", "--username=bench", "--locale=C", "-D", first));
        long bufferMib = Math.clamp(Runtime.getRuntime().maxMemory() >> 22, 128, 4096);
        configure(first, SETTINGS.formatted(bufferMib));
        int port = servers.port();
        for (String standby : List.of("pg1", "pg2")) {
            servers.runToEnd("copy", asOwner("cp", "-a", first, home.resolve(standby)));
            servers.runToEnd("copy", asOwner("touch", home.resolve(standby).resolve("standby.signal")));
            configure(
                    home.resolve(standby),
                    "primary_conninfo = 'host=127.0.0.1 port=%s user=bench application_name=%s'\n"
                            .formatted(port, standby));
        }
        Child primary = serve(servers, programs, first, port);
        serve(servers, programs, home.resolve("pg1"), servers.port());
        serve(servers, programs, home.resolve("pg2"), servers.port());
        servers.await(primary, () -> PostgresStore.hasTwoStandbys(port));
        var store = new PostgresStore(port);
        servers.onClose(store::close);
        return store;
    }

    private static Child serve(Servers servers, PostgresPrograms programs, Path data, int port) {
        Child server = servers.start(
                data.getFileName().toString(), asOwner(programs.resolve("postgres"), "-D", data, "-p", port));
        // A server that is simply killed leaves its shared memory behind.
        servers.onClose(
                () -> servers.start("stop", asOwner(programs.resolve("pg_ctl"), "stop", "--mode=immediate", "-D", data))
                        .process()
                        .onExit()
                        .join());
        return server;
    }

    /** PostgreSQL will not run as root, and its own user may be unable to reach a folder of root's. */
    private static Path home(Servers servers) throws IOException {
        Path home = Files.createDirectories(servers.folder());
        if (!AS_ROOT) return home;
        Files.setPosixFilePermissions(home.getParent(), PosixFilePermissions.fromString("rwx--x--x"));
        if (asOwner("test", "-x", home).start().onExit().join().exitValue() != 0) {
            Path elsewhere = Files.createTempDirectory("kestrel-postgres-");
            servers.onClose(() -> Folders.delete(elsewhere));
            if (!Files.getFileStore(elsewhere).equals(Files.getFileStore(home))) {
                throw new ClusterException("The user " + OWNER + " cannot reach " + home + ". Choose another --dir.");
            }
            home = elsewhere;
        }
        return PostgresPrograms.giveToOwner(home);
    }

    private static void configure(Path data, String lines) throws IOException {
        Files.writeString(data.resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
    }
}
