package io.kestrel.lab.bench.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.lab.bench.views.TicketViews.Step;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * The yardstick: the view's statements, partitions and full batches, sent from memory through bare JDBC. It has no log to
 * read, and no checkpoint or lease to keep.
 */
final class PlainWrites {
    private PlainWrites() {}

    /** Into an empty database. Returns how many seconds that took. */
    static double write(List<Step> steps, String url) throws SQLException {
        try (Connection connection = DriverManager.getConnection(url);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE seats (" + TicketViews.SEATS + ")");
            statement.execute("CREATE TABLE sales (" + TicketViews.SALES + ")");
        }
        List<List<Step>> partitions = Stream.<List<Step>>generate(ArrayList::new)
                .limit(TicketViews.PARTITIONS)
                .toList();
        for (Step step : steps) partitions.get(partitionOf(step)).add(step);

        long startNanos = System.nanoTime();
        partitions.stream()
                .map(own -> CompletableFuture.runAsync(() -> writePartition(own, url), Thread.ofPlatform()::start))
                .toList()
                .forEach(CompletableFuture::join);
        return (System.nanoTime() - startNanos) / 1e9;
    }

    private static int partitionOf(Step step) {
        var hash = new CRC32();
        hash.update(("show:" + step.show()).getBytes(UTF_8));
        return (int) (hash.getValue() % TicketViews.PARTITIONS);
    }

    private static void writePartition(List<Step> steps, String url) {
        try (Connection connection = DriverManager.getConnection(url)) {
            connection.setAutoCommit(false);
            Map<String, PreparedStatement> prepared = new LinkedHashMap<>();
            for (int from = 0; from < steps.size(); from += TicketViews.BATCH_EVENTS) {
                List<Step> batch = steps.subList(from, Math.min(steps.size(), from + TicketViews.BATCH_EVENTS));
                TicketViews.write(batch, (text, arguments) -> {
                    PreparedStatement statement = prepared.get(text);
                    if (statement == null) {
                        statement = connection.prepareStatement(text.replaceAll("[{}]", ""));
                        prepared.put(text, statement);
                    }
                    for (int i = 0; i < arguments.length; i++) statement.setObject(i + 1, arguments[i]);
                    statement.addBatch();
                });
                for (PreparedStatement statement : prepared.values()) statement.executeBatch();
                connection.commit();
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
