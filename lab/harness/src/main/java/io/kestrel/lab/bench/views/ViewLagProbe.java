package io.kestrel.lab.bench.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.lab.bench.measure.Pacer;
import io.kestrel.lab.bench.measure.Waits;
import io.kestrel.model.Query;
import io.kestrel.model.Read;
import io.kestrel.model.Selection;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Measures lag from outside, as a reader meets it: every few milliseconds it notes the end of the log, and then how long it is
 * until every partition's checkpoint has passed that.
 */
final class ViewLagProbe implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofMillis(5);

    private record Sample(long position, long atNanos, Waits waits) {}

    private final KestrelClient client;
    private final Connection connection;
    private final Queue<Sample> pending = new ArrayDeque<>();
    private final CompletableFuture<Void> thread;
    private volatile @Nullable Waits recording;
    private volatile long position;
    private volatile boolean closed;

    ViewLagProbe(KestrelClient client, String databaseUrl) throws SQLException {
        this.client = client;
        connection = DriverManager.getConnection(databaseUrl);
        thread = CompletableFuture.runAsync(
                this::run, Thread.ofPlatform().daemon().name("bench-view-lag")::start);
    }

    /** Where samples that begin from now on are counted, or null for nowhere. */
    void recordInto(@Nullable Waits waits) {
        recording = waits;
    }

    long position() {
        if (thread.isCompletedExceptionally()) thread.join();
        return position;
    }

    static long head(KestrelClient client) {
        return client.read(Read.of(Selection.latest(Query.ALL))).head().value();
    }

    @Override
    public void close() throws SQLException {
        closed = true;
        try (connection) {
            thread.join();
        }
    }

    private void run() {
        try (Statement statement = connection.createStatement()) {
            while (!closed) {
                sample();
                settle(statement);
                Pacer.sleep(PERIOD);
            }
            settle(statement);
            pending.forEach(sample -> sample.waits().neverAnswered(1));
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The clock starts before the read, so a slow read counts against the view. */
    private void sample() {
        Waits waits = recording;
        if (waits == null) return;
        long nowNanos = System.nanoTime();
        pending.add(new Sample(head(client), nowNanos, waits));
    }

    private void settle(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("SELECT MIN(log_position) FROM kestrel_view_checkpoints")) {
            position = row.next() ? row.getLong(1) : 0;
        }
        while (!pending.isEmpty() && pending.element().position() <= position) {
            Sample sample = pending.remove();
            sample.waits().answered(System.nanoTime() - sample.atNanos());
        }
    }
}
