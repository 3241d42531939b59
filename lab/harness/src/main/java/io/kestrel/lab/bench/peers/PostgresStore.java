package io.kestrel.lab.bench.peers;

import io.kestrel.lab.bench.spread.Purchase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;

/** The purchase over JDBC, on a pool of connections. Each statement is its own transaction; see schema.sql. */
final class PostgresStore implements PeerStore, AutoCloseable {
    /** More gave little more throughput, and a p99 above the limit. */
    private static final int CONNECTIONS = 128;

    private final int port;
    private final Queue<Connection> idle = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newFixedThreadPool(
            CONNECTIONS, Thread.ofPlatform().name("bench-postgres-", 0).daemon().factory());

    PostgresStore(int port) throws IOException {
        this.port = port;
        try (InputStream schema = PostgresStore.class.getResourceAsStream("schema.sql");
                Connection connection = connect(port);
                Statement statement = connection.createStatement()) {
            statement.execute(new String(schema.readAllBytes(), StandardCharsets.UTF_8));
            for (int i = 0; i < CONNECTIONS; i++) idle.add(connect(port));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    static boolean hasTwoStandbys(int port) {
        try (Connection connection = connect(port);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'")) {
            return rows.next() && rows.getInt(1) == 2;
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public CompletableFuture<Attempt> attempt(Purchase purchase) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Connection connection = idle.remove();
                    try {
                        return attempt(connection, purchase);
                    } catch (SQLException e) {
                        throw new CompletionException(e);
                    } finally {
                        idle.add(connection);
                    }
                },
                threads);
    }

    @Override
    public void scan(BiConsumer<String, String> sales) {
        if (!hasTwoStandbys(port)) throw new IllegalStateException("a standby was lost during the run");
        try (Connection connection = connect(port);
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT tags[1], tags[2] FROM events")) {
            while (rows.next()) sales.accept(rows.getString(1), rows.getString(2));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        for (Connection connection : idle) {
            try {
                connection.close();
            } catch (SQLException e) {
                // The server is stopped next, which ends the connection too.
            }
        }
    }

    private static Attempt attempt(Connection connection, Purchase purchase) throws SQLException {
        String[] tags = {purchase.seatTag(), purchase.fanTag()};
        long[] lastPositions = new long[tags.length];
        int[] nths = {1, 1};
        try (PreparedStatement read = connection.prepareStatement(
                "SELECT i, l.pos, l.nth FROM unnest(?::text[]) WITH ORDINALITY t (tag, i), latest(tag) l")) {
            read.setObject(1, tags);
            try (ResultSet rows = read.executeQuery()) {
                while (rows.next()) {
                    lastPositions[rows.getInt(1) - 1] = rows.getLong(2);
                    nths[rows.getInt(1) - 1] = rows.getInt(3) + 1;
                }
            }
        }
        if (nths[0] > 1 || nths[1] > Purchase.TICKETS_PER_FAN) return Attempt.REFUSED;
        try (PreparedStatement append = connection.prepareStatement("SELECT append(?, ?, ?, ?, ?)")) {
            append.setObject(1, tags);
            append.setObject(2, nths);
            append.setObject(3, lastPositions);
            append.setString(4, purchase.showTag());
            append.setBytes(5, purchase.data().sharedArray());
            try (ResultSet rows = append.executeQuery()) {
                return rows.next() && rows.getLong(1) > 0 ? Attempt.SOLD : Attempt.CONFLICT;
            }
        }
    }

    private static Connection connect(int port) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://" + Servers.HOST + ":" + port
                + "/postgres?user=bench&prepareThreshold=1&sslmode=disable");
    }
}
