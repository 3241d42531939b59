package io.kestrel.views;

import io.kestrel.client.KestrelClient;
import io.kestrel.client.Traces;
import io.kestrel.model.Limits;
import io.kestrel.model.Query;
import io.kestrel.model.StoredEvent;
import io.kestrel.model.ViewReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/**
 * The definition of a read view: which events it follows, and what each does to its tables. It is immutable and does
 * nothing until it is {@linkplain #start started}.
 *
 * <p>Each event takes effect exactly once, because the view's checkpoint commits in the handler's transaction. The handler
 * itself may run more than once for an event, so it must change nothing outside that transaction.
 */
public final class View {
    /** With the version added, it still fits in PostgreSQL's 63 characters, which it would silently be cut to. */
    private static final Pattern TABLE_NAME = Pattern.compile("[a-z][a-z0-9_]{0,47}");

    /** Applies one event. */
    @FunctionalInterface
    public interface EventHandler {
        void handle(StoredEvent event, ViewTransaction sql) throws Exception;
    }

    /** Applies consecutive events of one partition, oldest first. There is at least one. */
    @FunctionalInterface
    public interface BatchHandler {
        void handle(List<StoredEvent> events, ViewTransaction sql) throws Exception;

        /** For a framework that wraps each call of the application's handler: whether that takes one event at a time. */
        default boolean takesSingleEvents() {
            return false;
        }
    }

    private record EachEvent(EventHandler handler) implements BatchHandler {
        @Override
        @SuppressWarnings("try")
        public void handle(List<StoredEvent> events, ViewTransaction sql) throws Exception {
            for (StoredEvent event : events) {
                try (Traces.Scope ignored = Traces.resume(event)) {
                    handler.handle(event, sql);
                }
            }
        }

        @Override
        public boolean takesSingleEvents() {
            return true;
        }
    }

    /** Runs in the transaction that makes a version live. */
    @FunctionalInterface
    public interface SwitchHandler {
        void handle(ViewTransaction sql) throws Exception;
    }

    private final Builder settings;
    private final BatchHandler handler;

    private View(Builder settings, BatchHandler handler) {
        this.settings = settings;
        this.handler = handler;
    }

    /** @param name unique among the views of one cluster and of one database */
    public static Builder named(String name, Query query) {
        ViewReport.requireName(name);
        Limits.validate(query);
        return new Builder(name, query);
    }

    /**
     * Creates the tables if this version is new, and keeps them up to date in the background. Every process that starts the
     * same view on the same database takes a share of its partitions. Kestrel need not be reachable yet.
     *
     * @param database should be a pool, with a connection for each partition and three more
     * @throws ViewException if the database cannot be reached, is neither PostgreSQL nor an SQLite file, or knows this
     *     version with another definition
     */
    public RunningView start(KestrelClient client, DataSource database) {
        return RunningView.start(this, client, database);
    }

    public String name() {
        return settings.name;
    }

    public int version() {
        return settings.version;
    }

    public Query query() {
        return settings.query;
    }

    /** With {@link #toBuilder}, this lets a framework wrap the handler. */
    public BatchHandler handler() {
        return handler;
    }

    public Builder toBuilder() {
        return settings.copy();
    }

    Partitioning partitioning() {
        return settings.partitioning;
    }

    /** The columns of each table, by the name that readers use. */
    Map<String, String> tables() {
        return Collections.unmodifiableMap(settings.tables);
    }

    List<String> setUp() {
        return Collections.unmodifiableList(settings.setUp);
    }

    int batchSize() {
        return settings.batchSize;
    }

    FailurePolicy onFailure() {
        return settings.onFailure;
    }

    Duration lease() {
        return settings.lease;
    }

    boolean switchesByItself() {
        return settings.switchesByItself;
    }

    SwitchHandler onSwitch() {
        return settings.onSwitch;
    }

    @Override
    public String toString() {
        return "view " + name() + " (version " + version() + ")";
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) throw new IllegalArgumentException(otherwise);
    }

    /** Everything but the handler is optional. Giving the handler ends the definition. */
    public static final class Builder {
        private final String name;
        private final Query query;
        private final Map<String, String> tables = new LinkedHashMap<>();
        private final List<String> setUp = new ArrayList<>();
        private int version = 1;
        private Partitioning partitioning = Partitioning.NONE;
        private int batchSize = 1_000;
        private FailurePolicy onFailure = FailurePolicy.stop();
        private Duration lease = Duration.ofSeconds(5);
        private boolean switchesByItself = true;
        private SwitchHandler onSwitch = sql -> {};

        private Builder(String name, Query query) {
            this.name = name;
            this.query = query;
        }

        /**
         * A table of which each version has its own copy. The handler writes to it as <code>{table}</code>. Readers select
         * from {@code table}, an SQL view of the live version's copy. A trigger refuses each change of it
         * that is not in the view's transaction.
         *
         * @param columns what stands between the brackets of {@code CREATE TABLE}
         */
        public Builder table(String table, String columns) {
            require(
                    TABLE_NAME.matcher(table).matches(),
                    "a table's name is up to 48 small letters, digits and _ but got " + table);
            require(tables.putIfAbsent(table, columns) == null, "the table " + table + " is given twice");
            return this;
        }

        /** A statement to run when a version is new, after its tables are made, such as {@code CREATE INDEX}. */
        public Builder setUp(String statement) {
            setUp.add(statement);
            return this;
        }

        /** A higher version is built from the start of the log, beside the live one, which it then replaces. The default is 1. */
        public Builder version(int number) {
            require(number >= 1, "versions count from 1");
            version = number;
            return this;
        }

        /**
         * Splits the work by the tag that begins with {@code tagPrefix}. Events with the same such tag keep their order, and
         * others may be handled at the same time. An event with none goes to the first partition, and one with several fails.
         *
         * <p>This lets several threads and instances share a view. Off because it gives up the order between tags. Turn
         * it on if one thread cannot keep up. Four partitions rebuilt a view at 119,876 and 150,775 events a second,
         * but the gain over one was not measured. See journal/views.md.
         */
        public Builder partitionedBy(String tagPrefix, int partitions) {
            require(!tagPrefix.isEmpty(), "give the start of the tag that keeps order, such as \"seat:\"");
            require(partitions >= 1 && partitions <= 256, "a view has 1 to 256 partitions");
            partitioning = new Partitioning(tagPrefix, partitions);
            return this;
        }

        /** The most events in one transaction. The default is 1,000. No event waits for a batch to fill. */
        public Builder batchSize(int mostEvents) {
            require(mostEvents >= 1, "a batch holds at least one event");
            batchSize = mostEvents;
            return this;
        }

        /** What to do with an event that keeps failing. The default is {@link FailurePolicy#stop()}. */
        public Builder onFailure(FailurePolicy policy) {
            onFailure = policy;
            return this;
        }

        /** How long this instance may be silent before others take its partitions. The default is 5 seconds. */
        public Builder lease(Duration silence) {
            require(silence.toMillis() >= 100, "a lease lasts at least 100 ms");
            lease = silence;
            return this;
        }

        /**
         * A new version then goes live only by {@link RunningView#switchOver}, and not as soon as it has caught up.
         *
         * <p>That lets you check a version before readers see it; the gain has no figure. Off because a deployment then
         * needs one more step. Turn it on if readers must change together with the tables. No journal entry covers the
         * option; journal/views.md covers the switch itself.
         */
        public Builder switchOverManually() {
            switchesByItself = false;
            return this;
        }

        /** For tables that you manage yourself: point their readers at this version. It must be safe to repeat. */
        public Builder onSwitch(SwitchHandler step) {
            onSwitch = step;
            return this;
        }

        public View onEvent(EventHandler handler) {
            return onBatch(new EachEvent(handler));
        }

        /** For a handler that sums up a batch before it writes. */
        public View onBatch(BatchHandler handler) {
            return new View(copy(), handler);
        }

        private Builder copy() {
            Builder copy = new Builder(name, query);
            copy.tables.putAll(tables);
            copy.setUp.addAll(setUp);
            copy.version = version;
            copy.partitioning = partitioning;
            copy.batchSize = batchSize;
            copy.onFailure = onFailure;
            copy.lease = lease;
            copy.switchesByItself = switchesByItself;
            copy.onSwitch = onSwitch;
            return copy;
        }
    }
}
