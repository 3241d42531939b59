package io.kestrel.views;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.mvstore.MVMap;
import org.h2.mvstore.MVStore;
import org.h2.mvstore.RootReference;
import org.h2.mvstore.db.Store;
import org.h2.mvstore.tx.Transaction;
import org.h2.mvstore.tx.TransactionStore;
import org.h2.mvstore.type.DataType;
import org.h2.value.VersionedValue;
import org.jspecify.annotations.Nullable;

/**
 * Makes each version that H2 saves show the database at one instant, from which it recovers whole transactions.
 *
 * <p>H2 keeps each table, index and undo log in a map. To save, {@code MVStore.collectChangedMapRoots} takes their roots one after
 * another while transactions go on. This takes the place of the store's list of maps, and holds H2's own lock of every root for
 * as long as that method goes through the list. No file is written meanwhile. Only this and {@link H2UndoKeys} reach into H2.
 */
final class H2Saves extends ConcurrentHashMap<Integer, MVMap<?, ?>> {
    private static final long serialVersionUID = 1;

    private static final Class<?> UNDO_RECORD = find(() -> Class.forName("org.h2.mvstore.tx.Record"));
    private static final Field MAPS = open(() -> MVStore.class.getDeclaredField("maps"));
    private static final Field MOST_UNSAVED = open(() -> MVStore.class.getDeclaredField("autoCommitMemory"));
    private static final Field CREATE_VERSION = open(() -> MVMap.class.getDeclaredField("createVersion"));
    private static final Field KEY_TYPE = open(() -> MVMap.class.getDeclaredField("keyType"));
    private static final Method TRY_LOCK = open(() -> RootReference.class.getDeclaredMethod("tryLock", int.class));
    private static final Method UNLOCK = open(() -> MVMap.class.getDeclaredMethod("unlockRoot"));
    private static final Method SWAP_ROOT =
            open(() -> MVMap.class.getDeclaredMethod("compareAndSetRoot", RootReference.class, RootReference.class));
    private static final Field MAP_ID = open(() -> UNDO_RECORD.getDeclaredField("mapId"));
    private static final Field KEY = open(() -> UNDO_RECORD.getDeclaredField("key"));
    private static final Field OLD_VALUE = open(() -> UNDO_RECORD.getDeclaredField("oldValue"));
    private static final Field UNDO_LOGS = open(() -> TransactionStore.class.getDeclaredField("undoLogs"));
    private static final Field SESSION = open(() -> Transaction.class.getDeclaredField("listener"));

    /** It names no map, so nothing is undone by it. Only its place in a log, and not this value, marks a commit. */
    private static final Object BLANK_RECORD =
            find(() -> open(() -> UNDO_RECORD.getDeclaredField("COMMIT_MARKER")).get(null));

    /** A rollback restores no row in a map that is closed. */
    private static final MVMap<?, ?> CLOSED = closedMap();

    /** An operation's id has that of its transaction above these bits. */
    static final int LOG_ID_BITS = 40;

    private static final int SPINS = 1_000;
    private static final long PAUSE_NANOS = 200_000;

    /** At least a tenth of a second. The rollback may itself be waiting for this save, which then goes on. */
    private static final int MOST_PAUSES_FOR_A_ROLLBACK = 500;

    /** At least a second in all. The writer may itself be waiting for this save, which then blanks its stale record. */
    private static final int MOST_PAUSES_FOR_A_RECORD = 5_000;

    @FunctionalInterface
    private interface Reflection<T> {
        T run() throws ReflectiveOperationException;
    }

    private enum Locking {
        DONE,
        BUSY,
        ROLLING_BACK
    }

    private record Lock(RootReference<?, ?> before, RootReference<?, ?> after) {}

    private final transient MVStore store;
    private final transient TransactionStore transactions;
    private final int mostUnsavedBytes;

    /** H2's own list stays in use, since another thread may be adding to it as this takes its place. */
    private final transient ConcurrentHashMap<Integer, MVMap<?, ?>> maps;

    /** Used only under the store's lock for saves, by the thread that is {@link #saver}. */
    private final transient Map<MVMap<?, ?>, Lock> locked = new LinkedHashMap<>();

    private transient volatile @Nullable Thread saver;

    /** From before a save touches the undo log of a rollback, until a later save finds no rollback. */
    private transient volatile boolean hasOutwaitedRollbacks;

    private H2Saves(Store file) {
        store = file.getMvStore();
        transactions = file.getTransactionStore();
        mostUnsavedBytes = store.getAutoCommitMemory();
        maps = mapsOf(store);
    }

    /** It lasts until H2 closes the file. The connection must be to a file that this process has open. */
    static void makeAtomic(Connection connection) throws SQLException {
        Store file = fileOf(connection);
        MVStore store = file.getMvStore();
        if (isAtomic(store)) return;
        // Under the lock for saves, so that none is under way.
        store.executeFilestoreOperation(() -> {
            if (!isAtomic(store)) set(MAPS, store, new H2Saves(file));
        });
    }

    /** By name, since another application in this process may have its own copy of this class. */
    private static boolean isAtomic(MVStore store) {
        return mapsOf(store).getClass().getSimpleName().equals(H2Saves.class.getSimpleName());
    }

    /** Puts all that has committed on the disk. {@code CHECKPOINT SYNC} would take an administrator's rights. */
    static void save(Connection connection) throws SQLException {
        MVStore store = fileOf(connection).getMvStore();
        store.commit();
        // There is nothing to save if a save in the background has it all, but that may still be writing.
        store.executeFilestoreOperation(() -> {});
        store.sync();
    }

    private static Store fileOf(Connection connection) throws SQLException {
        SessionLocal session =
                (SessionLocal) connection.unwrap(JdbcConnection.class).getSession();
        return session.getDatabase().getStore();
    }

    @Override
    public Collection<MVMap<?, ?>> values() {
        // A save that has failed goes on to close the store, which asks for the maps again.
        if (Thread.currentThread().equals(saver)) unlockAll();
        boolean saving = StackWalker.getInstance()
                .walk(frames -> frames.skip(1).findFirst())
                .filter(caller -> caller.getMethodName().equals("collectChangedMapRoots"))
                .isPresent();
        if (!saving) return maps.values();
        return new AbstractCollection<>() {
            @Override
            public Iterator<MVMap<?, ?>> iterator() {
                return atOneInstant();
            }

            @Override
            public int size() {
                return maps.size();
            }
        };
    }

    private Iterator<MVMap<?, ?>> atOneInstant() {
        // A rollback that meets a lock goes on to hold its undo log. If it then waited for a save, for want of memory,
        // no save could end.
        set(MOST_UNSAVED, store, 0);
        lockAll();
        long version = store.getCurrentVersion();
        for (MVMap<?, ?> map : locked.keySet()) {
            // H2 would leave out a map that was made since the save began, though it may be the undo log of rows that
            // it saves.
            if ((Long) get(CREATE_VERSION, map) >= version) set(CREATE_VERSION, map, version - 1);
        }
        Iterator<MVMap<?, ?>> each = List.copyOf(locked.keySet()).iterator();
        return new Iterator<>() {
            private int id;

            @Override
            public boolean hasNext() {
                if (each.hasNext()) return true;
                unlockAll();
                for (int pauses = 0; pauses < MOST_PAUSES_FOR_A_ROLLBACK && isRollingBack(); pauses++)
                    LockSupport.parkNanos(PAUSE_NANOS);
                set(MOST_UNSAVED, store, mostUnsavedBytes);
                return false;
            }

            @Override
            public MVMap<?, ?> next() {
                MVMap<?, ?> map = each.next();
                id = map.getId();
                return map;
            }

            @Override
            public void remove() {
                maps.remove(id);
            }
        };
    }

    /** A writer may hold one root and wait for another, in either order. So this never waits while it holds any. */
    private void lockAll() {
        for (int pauses = 0; ; ) {
            saver = Thread.currentThread();
            boolean mindRollbacks = pauses < MOST_PAUSES_FOR_A_ROLLBACK;
            if (!mindRollbacks) hasOutwaitedRollbacks = true;
            Locking outcome = tryLockAll(mindRollbacks);
            if (mindRollbacks && outcome == Locking.DONE) hasOutwaitedRollbacks = false;
            if (outcome == Locking.DONE) {
                List<MVMap<?, ?>> stale = locked.keySet().stream()
                        .filter(this::endsInAStaleRecord)
                        .toList();
                if (stale.isEmpty()) return;
                if (pauses >= MOST_PAUSES_FOR_A_RECORD) {
                    stale.forEach(H2Saves::blankLastRecord);
                    return;
                }
            }
            if (outcome != Locking.BUSY) pauses++;
            undoLocks();
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    /**
     * A rollback repeats its step if the root of its undo log changes meanwhile, though another writer may have the row by then. It
     * cannot restore a row while the tables are locked, so those come first. Maps that are made meanwhile take another round.
     */
    private Locking tryLockAll(boolean mindRollbacks) {
        while (true) {
            List<MVMap<?, ?>> rest = new ArrayList<>(maps.values());
            rest.removeAll(locked.keySet());
            for (MVMap<?, ?> map : rest) if (!isUndoLog(map) && !tryLock(map)) return Locking.BUSY;
            if (mindRollbacks && isRollingBack()) return Locking.ROLLING_BACK;
            if (rest.isEmpty()) return Locking.DONE;
            for (MVMap<?, ?> map : rest) if (isUndoLog(map) && !mindRollbacks) watchRollbacksOf(map);
            for (MVMap<?, ?> map : rest) if (isUndoLog(map) && !tryLock(map)) return Locking.BUSY;
        }
    }

    /** Before its root changes, so that a step which is repeated for that change is seen. */
    @SuppressWarnings("unchecked")
    private void watchRollbacksOf(MVMap<?, ?> log) {
        DataType<Long> keys = (DataType<Long>) log.getKeyType();
        if (!(keys instanceof H2UndoKeys))
            set(KEY_TYPE, log, new H2UndoKeys(keys, transactions, () -> hasOutwaitedRollbacks));
    }

    private boolean tryLock(MVMap<?, ?> map) {
        for (int spins = 0; spins < SPINS; spins++) {
            RootReference<?, ?> before = map.getRoot();
            if (find(() -> TRY_LOCK.invoke(before, 1)) instanceof RootReference<?, ?> after) {
                locked.put(map, new Lock(before, after));
                return true;
            }
            Thread.onSpinWait();
        }
        return false;
    }

    private boolean isRollingBack() {
        return transactions.getOpenTransactions().stream()
                .anyMatch(transaction -> transaction.getStatus() > Transaction.STATUS_COMMITTED);
    }

    /** Each undo log that is unchanged gets its very root back, before any table is free. */
    private void undoLocks() {
        locked.entrySet().removeIf(each -> isUndoLog(each.getKey()) && putBack(each.getKey(), each.getValue()));
        unlockAll();
    }

    private static boolean putBack(MVMap<?, ?> map, Lock lock) {
        return (Boolean) find(() -> SWAP_ROOT.invoke(map, lock.after(), lock.before()));
    }

    private void unlockAll() {
        for (MVMap<?, ?> map : locked.keySet()) find(() -> UNLOCK.invoke(map));
        locked.clear();
        saver = null;
    }

    /**
     * A writer logs a row's old value before it owns the row, and takes the record back if another has come first. A rollback
     * gives the row up before the record. Recovery would put that old value over what the other has committed.
     */
    @SuppressWarnings("ReferenceEquality")
    private boolean endsInAStaleRecord(MVMap<?, ?> log) {
        if (!isUndoLog(log) || !(log.lastKey() instanceof Long operation)) return false;
        Object last = log.get(operation);
        if (last == null) return false;
        // The record of a commit names no map.
        MVMap<?, ?> table = maps.get(get(MAP_ID, last));
        if (table == null || table.isClosed()) return false;
        VersionedValue<?> row = (VersionedValue<?>) table.get(get(KEY, last));
        return !isOwned(row, operation) && row != get(OLD_VALUE, last);
    }

    /** Its writer has no more use for it, but will take the last record away, so one must stay in its place. */
    @SuppressWarnings("unchecked")
    private static void blankLastRecord(MVMap<?, ?> log) {
        // H2 gives up one hold of the lock after a change, even one that it has not taken itself.
        find(() -> TRY_LOCK.invoke(log.getRoot(), 1));
        ((MVMap<Object, Object>) log).put(log.lastKey(), BLANK_RECORD);
    }

    private static boolean isOwned(@Nullable VersionedValue<?> row, long operation) {
        return row != null && row.getOperationId() >>> LOG_ID_BITS == operation >>> LOG_ID_BITS;
    }

    /**
     * A rollback that a save has outwaited repeats its step, for which it asks for the table again. It has given the row up by
     * then, and must leave it alone. A row that it does own stays its own until this very thread gives it up.
     */
    private boolean isRepeatingARollback(MVMap<?, ?> table) {
        for (Transaction transaction : transactions.getOpenTransactions()) {
            if (transaction.getStatus() <= Transaction.STATUS_COMMITTED) continue;
            MVMap<?, ?> log = ((MVMap<?, ?>[]) get(UNDO_LOGS, transactions))[transaction.getId()];
            if (!isOfThisThread(transaction, log)) continue;
            // First, since to read an undo log H2 asks for tables too.
            if (!isAskedByARollback()) return false;
            if (!(log.lastKey() instanceof Long operation)) continue;
            Object last = log.get(operation);
            if (last == null || !get(MAP_ID, last).equals(table.getId())) continue;
            return !isOwned((VersionedValue<?>) table.get(get(KEY, last)), operation);
        }
        return false;
    }

    private static boolean isOfThisThread(Transaction transaction, MVMap<?, ?> log) {
        if (get(SESSION, transaction) instanceof SessionLocal session && session.isLockedByCurrentThread()) return true;
        return log.getKeyType() instanceof H2UndoKeys keys && keys.isRolledBackByThisThread(transaction);
    }

    /** The step calls {@code TransactionStore.openMap}, and that {@code MVStore.getMap}. */
    private static boolean isAskedByARollback() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .dropWhile(H2Saves.class.getName()::equals)
                        .limit(3)
                        .anyMatch(name -> name.endsWith(".RollbackDecisionMaker")));
    }

    private static MVMap<?, ?> closedMap() {
        try (MVStore inMemory = MVStore.open(null)) {
            return inMemory.openMap("closed");
        }
    }

    private static boolean isUndoLog(MVMap<?, ?> map) {
        return UNDO_RECORD.equals(map.getValueType().getClass().getEnclosingClass());
    }

    // These are the only other methods that the store calls.

    @Override
    public @Nullable MVMap<?, ?> get(Object id) {
        MVMap<?, ?> map = maps.get(id);
        return map != null && hasOutwaitedRollbacks && isRepeatingARollback(map) ? CLOSED : map;
    }

    @Override
    public @Nullable MVMap<?, ?> putIfAbsent(Integer id, MVMap<?, ?> map) {
        return maps.putIfAbsent(id, map);
    }

    @Override
    public @Nullable MVMap<?, ?> remove(Object id) {
        return maps.remove(id);
    }

    @Override
    public void clear() {
        maps.clear();
    }

    @SuppressWarnings("unchecked")
    private static ConcurrentHashMap<Integer, MVMap<?, ?>> mapsOf(MVStore store) {
        return (ConcurrentHashMap<Integer, MVMap<?, ?>>) get(MAPS, store);
    }

    private static Object get(Field field, Object of) {
        return find(() -> field.get(of));
    }

    private static void set(Field field, Object of, Object value) {
        find(() -> {
            field.set(of, value);
            return true;
        });
    }

    private static <T extends AccessibleObject> T open(Reflection<T> member) {
        T found = find(member);
        found.setAccessible(true);
        return found;
    }

    private static <T> T find(Reflection<T> reflection) {
        try {
            return reflection.run();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("H2 is not as expected", e);
        }
    }
}
