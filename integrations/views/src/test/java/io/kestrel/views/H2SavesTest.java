package io.kestrel.views;

import static io.kestrel.views.TestCluster.PATIENCE;
import static io.kestrel.views.TestCluster.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.h2.engine.IsolationLevel;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.db.Store;
import org.h2.mvstore.tx.Transaction;
import org.h2.mvstore.tx.TransactionMap;
import org.h2.mvstore.tx.TransactionStore;
import org.h2.mvstore.type.StringDataType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whenever H2 saves, a crash leaves whole transactions. */
class H2SavesTest {
    @TempDir
    Path folder;

    private Connection connection;
    private Store file;
    private MVStore store;
    private SlowSaves saves;

    @BeforeEach
    void open() throws SQLException {
        connection = connect("file" + SlowSaves.NO_OTHER_SAVES);
        file = SlowSaves.storeOf(connection);
        store = file.getMvStore();
        H2Saves.makeAtomic(connection);
        execute("CREATE TABLE early (id INTEGER PRIMARY KEY, n BIGINT) AS VALUES (0, 0), (1, 0)");
        saves = SlowSaves.in(connection);
        execute("CREATE TABLE late (id INTEGER PRIMARY KEY, n BIGINT) AS VALUES (0, 0), (1, 0)");
        execute("CREATE INDEX ON late (n); CREATE TABLE log (id BIGINT GENERATED ALWAYS AS IDENTITY)");
    }

    @AfterEach
    void close() throws SQLException {
        if (!store.isClosed()) connection.close();
    }

    @Test
    void aTransactionInTheMiddleOfASaveIsWholeOrMissing() throws Exception {
        saves.crashInASave(image(), () -> execute("BEGIN;" + counting(0) + "; COMMIT"));

        requireWhole("image");
        assertThat(requireWhole("file")).isOne();
    }

    /** As an undo log is, when more transactions are open than ever before. */
    @Test
    void aMapThatIsMadeAsASaveBeginsIsInIt() {
        saves.saveWith("tryLock", () -> store.openMap("new").put("key", "value"));
        SlowSaves.copy(store, image());

        try (MVStore crashed = MVStore.open(image().toString())) {
            assertThat(crashed.openMap("new").get("key")).isEqualTo("value");
        }
    }

    @Test
    void aSaveInARollbackUndoesNoOtherCommitBeforeACrashOrAfterIt() throws Exception {
        TransactionStore transactions = SlowSaves.storeOf(connection).getTransactionStore();
        commit(transactions, "first");
        Thread saver = Thread.ofPlatform().unstarted(store::commit);
        // It is told once it has given the row up, and while it still has the undo record.
        TransactionStore.RollbackListener overtaken = (_, _, _, _) -> {
            if (saver.getState() != Thread.State.NEW) return;
            commit(transactions, "second");
            saver.start();
            while (saver.isAlive() && saver.getState() != Thread.State.TIMED_WAITING) Thread.onSpinWait();
        };
        Transaction undone = transactions.begin(overtaken, 0, 0, IsolationLevel.READ_COMMITTED);
        rows(undone).put("key", "undone");

        undone.rollback();
        assertThat(saver.join(PATIENCE)).isTrue();
        SlowSaves.copy(store, image());

        assertThat(rows(transactions.begin()).get("key")).isEqualTo("second");
        try (Connection crashed = connect("image")) {
            assertThat(rows(SlowSaves.storeOf(crashed).getTransactionStore().begin())
                            .get("key"))
                    .isEqualTo("second");
        }
    }

    /** A save cannot wait for ever, and H2 then repeats the step. */
    @Test
    void aRollbackThatStandsStillThroughASaveUndoesNoOtherCommit() throws Exception {
        TransactionStore transactions = SlowSaves.storeOf(connection).getTransactionStore();
        WatchedRows rows = WatchedRows.in(store);
        connection.setAutoCommit(false);
        execute("UPDATE early SET n = 1");
        SessionLocal session =
                (SessionLocal) connection.unwrap(JdbcConnection.class).getSession();
        session.getTransaction().openMapX(rows).put("key", "undone");
        // By then it has given the row up, and still has the undo record.
        rows.afterNextChange.set(() -> CompletableFuture.runAsync(
                        () -> {
                            Transaction other = transactions.begin();
                            other.openMapX(rows).put("key", "second");
                            other.commit();
                            store.commit();
                        },
                        Thread.ofPlatform()::start)
                .join());

        connection.rollback();

        assertThat(transactions.begin().openMapX(rows).get("key")).isEqualTo("second");
        assertThat(requireWhole("file")).isZero();
    }

    /** That is how {@code ABORT_SESSION} rolls back. */
    @Test
    void norDoesOneWhoseSessionIsNotLocked() throws Exception {
        TransactionStore transactions = SlowSaves.storeOf(connection).getTransactionStore();
        AtomicBoolean once = new AtomicBoolean();
        TransactionStore.RollbackListener overtaken = (_, _, _, _) -> {
            if (once.getAndSet(true)) return;
            commit(transactions, "second");
            CompletableFuture.runAsync(store::commit, Thread.ofPlatform()::start)
                    .join();
        };
        Transaction undone = transactions.begin(overtaken, 0, 0, IsolationLevel.READ_COMMITTED);
        rows(undone).put("key", "undone");

        undone.rollback();

        assertThat(rows(transactions.begin()).get("key")).isEqualTo("second");
    }

    /** The save finds nothing stale, and the other writer comes just before the step is repeated. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesOneThatStillOwnsItsRowAtTheSave(boolean aborted) throws Exception {
        WatchedRows rows = WatchedRows.in(store);
        try (Connection undone = connect("file")) {
            undone.setAutoCommit(false);
            new Sql(undone).execute("UPDATE early SET n = 1");
            sessionOf(undone).getTransaction().openMapX(rows).put("key", "undone");
            rows.beforeNextChange.set(() -> onAnotherThread(store::commit));
            rows.afterNextChange.set(() -> onAnotherThread(() -> commit(rows, "second")));

            if (aborted) execute("CALL ABORT_SESSION(" + sessionOf(undone).getId() + ")");
            else undone.rollback();
        }

        assertThat(transactions().begin().openMapX(rows).get("key")).isEqualTo("second");
        assertThat(requireWhole("file")).isZero();
    }

    /** The save has to end, and the writer's undo record is of a row that another has changed. */
    @Test
    void aCrashWhileAWriterStandsStillUndoesNoOtherCommit() throws Exception {
        WatchedRows rows = WatchedRows.in(store);
        commit(rows, "first");
        Transaction slow = transactions().begin();
        slow.openMapX(rows).put("earlier", "slow");
        rows.inNextChange.set(() -> onAnotherThread(() -> {
            commit(rows, "second");
            store.commit();
            SlowSaves.copy(store, image());
        }));

        slow.openMapX(rows).put("key", "slow");
        slow.rollback();

        assertThat(transactions().begin().openMapX(rows)).containsExactly(entry("key", "second"));
        try (MVStore crashed = MVStore.open(image().toString())) {
            WatchedRows recovered = WatchedRows.in(crashed);
            TransactionStore recovery = new TransactionStore(crashed);
            recovery.init();
            recovery.endLeftoverTransactions();
            assertThat(recovery.begin().openMapX(recovered)).containsExactly(entry("key", "second"));
        }
    }

    /** The save needs that log, so neither would end if the rollback waited for the save. */
    @Test
    void aRollbackThatHoldsItsUndoLogDoesNotWaitForASaveForWantOfMemory() throws Exception {
        Transaction undone = transactions().begin();
        rows(undone).put("key", "undone");
        MVMap<Object, Object> log = store.openMap(TransactionStore.UNDO_LOG_NAME_PREFIX + "." + undone.getId());
        Thread rollback = Thread.ofPlatform().daemon().unstarted(undone::rollback);
        int tooMuch = 2 * store.getAutoCommitMemory();

        saves.saveWith("tryLock", () -> {
            // A rollback that meets the lock of its log takes it next.
            whileLocked(log, () -> {
                rollback.start();
                eventually().until(() -> isIn(rollback, "lockRoot"));
                store.registerUnsavedMemory(tooMuch);
            });
            eventually().until(() -> !rollback.isAlive());
        });

        assertThat(rows(transactions().begin())).isEmpty();
    }

    /** The file would have an undo record for a row that another has changed. */
    @Test
    void aCrashAfterAnOutwaitedRollbackUndoesNoOtherCommit() throws Exception {
        TransactionStore transactions = SlowSaves.storeOf(connection).getTransactionStore();
        AtomicBoolean once = new AtomicBoolean();
        TransactionStore.RollbackListener overtaken = (_, _, _, _) -> {
            if (once.getAndSet(true)) return;
            commit(transactions, "second");
            CompletableFuture.runAsync(store::commit, Thread.ofPlatform()::start)
                    .join();
            SlowSaves.copy(store, image());
        };
        Transaction undone = transactions.begin(overtaken, 0, 0, IsolationLevel.READ_COMMITTED);
        rows(undone).put("key", "undone");

        undone.rollback();

        try (Connection crashed = connect("image")) {
            Transaction reader =
                    SlowSaves.storeOf(crashed).getTransactionStore().begin();
            assertThat(rows(reader).get("key")).isEqualTo("second");
        }
    }

    @Test
    void aSecondCopyOfTheClassLeavesTheFirstInPlace() throws Exception {
        Field maps = MVStore.class.getDeclaredField("maps");
        maps.setAccessible(true);
        Object first = maps.get(store);
        URL[] classes = {H2Saves.class.getProtectionDomain().getCodeSource().getLocation()};
        ClassLoader shared = new ClassLoader(getClass().getClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                if (name.startsWith("io.kestrel.views.")) throw new ClassNotFoundException(name);
                return super.loadClass(name, resolve);
            }
        };

        try (URLClassLoader other = new URLClassLoader(classes, shared)) {
            Method makeAtomic =
                    other.loadClass(H2Saves.class.getName()).getDeclaredMethod("makeAtomic", Connection.class);
            makeAtomic.setAccessible(true);
            makeAtomic.invoke(null, connection);
        }

        assertThat(maps.get(store)).isSameAs(first);
    }

    @Test
    void aSaveThatFailsLeavesNoWriterWaiting() {
        MVMap<String, String> other = store.openMap("other");

        assertThatThrownBy(() -> saves.saveWith("setWriteVersion", () -> {
                    throw new OutOfMemoryError("planted");
                }))
                .hasStackTraceContaining("planted");

        assertThat(other.getRoot().isLockedByCurrentThread()).isFalse();
    }

    /** With no delay each commit saves, also that of an identity column's sequence, under H2's other locks. */
    @Tag("slow")
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void writersThatCompeteAndRollBackLeaveWholeTransactions(int writeDelay) throws Exception {
        execute("SET WRITE_DELAY " + writeDelay);
        AtomicBoolean done = new AtomicBoolean();
        List<Future<Long>> writers = new ArrayList<>();
        ExecutorService threads =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
        try {
            for (int i = 0; i < 4; i++) writers.add(threads.submit(() -> writeUntil(done)));
            for (int crash = 0; crash < 40; crash++) {
                CompletableFuture.runAsync(() -> execute("CHECKPOINT"), threads).get(PATIENCE.toSeconds(), SECONDS);
                SlowSaves.copy(store, image());
                requireWhole("image");
            }
        } finally {
            done.set(true);
            threads.shutdown();
        }
        long commits = 0;
        for (Future<Long> writer : writers) commits += writer.get(PATIENCE.toSeconds(), SECONDS);
        assertThat(requireWhole("file")).isPositive().isEqualTo(commits);
    }

    private long writeUntil(AtomicBoolean done) throws SQLException {
        Random random = new Random();
        long commits = 0;
        try (Connection own = connect("file")) {
            own.setAutoCommit(false);
            while (!done.get()) {
                try {
                    new Sql(own).execute(counting(random.nextInt(2)));
                    if (random.nextInt(4) > 0) {
                        own.commit();
                        commits++;
                    }
                } catch (SQLTransientException busy) {
                    // It is rolled back too.
                }
                own.rollback();
            }
        }
        return commits;
    }

    private static String counting(int id) {
        return "UPDATE early SET n = n + 1 WHERE id = %d; UPDATE late SET n = n + 1 WHERE id = %d; INSERT INTO log DEFAULT VALUES"
                .formatted(id, id);
    }

    /** Returns the number of commits. */
    private long requireWhole(String name) throws SQLException {
        try (Connection opened = connect(name + ";MAX_COMPACT_TIME=0")) {
            Sql sql = new Sql(opened);
            List<Long> counts = sql.query("""
                    SELECT SUM(n) FROM early UNION ALL SELECT SUM(n) FROM late USE INDEX ()
                    UNION ALL SELECT SUM(n) FROM late WHERE n >= 0 UNION ALL SELECT COUNT(*) FROM log""", row -> row.getLong(1));
            assertThat(counts).containsOnly(counts.getFirst());
            assertThat(sql.update("UPDATE late SET n = n")).as("free rows").isEqualTo(2);
            return counts.getFirst();
        }
    }

    private static void commit(TransactionStore transactions, String value) {
        Transaction transaction = transactions.begin();
        rows(transaction).put("key", value);
        transaction.commit();
    }

    private void commit(WatchedRows rows, String value) {
        Transaction transaction = transactions().begin();
        transaction.openMapX(rows).put("key", value);
        transaction.commit();
    }

    private TransactionStore transactions() {
        return file.getTransactionStore();
    }

    private static SessionLocal sessionOf(Connection connection) throws SQLException {
        return (SessionLocal) connection.unwrap(JdbcConnection.class).getSession();
    }

    private static void onAnotherThread(Runnable work) {
        CompletableFuture.runAsync(work, Thread.ofPlatform()::start).join();
    }

    private static boolean isIn(Thread thread, String method) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(method));
    }

    /** H2 locks a root once a change has had to be repeated a few times. */
    private static void whileLocked(MVMap<Object, Object> map, Runnable work) {
        map.operate(0L, null, new MVMap.DecisionMaker<>() {
            @Override
            public MVMap.Decision decide(Object existing, Object provided) {
                if (!map.getRoot().isLockedByCurrentThread()) return MVMap.Decision.REPEAT;
                work.run();
                return MVMap.Decision.ABORT;
            }
        });
    }

    private static TransactionMap<String, String> rows(Transaction transaction) {
        return transaction.openMap("rows", StringDataType.INSTANCE, StringDataType.INSTANCE);
    }

    private Path image() {
        return folder.resolve("image.mv.db");
    }

    private Connection connect(String name) throws SQLException {
        return DriverManager.getConnection("jdbc:h2:" + folder + "/" + name);
    }

    private void execute(String statement) {
        try {
            new Sql(connection).execute(statement);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }
}
