package io.kestrel.views;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;
import org.h2.api.ErrorCode;
import org.h2.command.Parser;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.message.DbException;
import org.h2.schema.Schema;
import org.h2.schema.TriggerObject;
import org.h2.table.Table;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and drops triggers on tables that are in use. H2 changes a table's list of triggers under the statements that are going
 * through it, and empties a dropped trigger while it fires, so that those statements fail. They hold no lock by then, so no SQL
 * can prevent that. This is the only class that reaches into H2.
 */
final class H2Triggers {
    private static final Logger LOG = LoggerFactory.getLogger(H2Triggers.class);

    @FunctionalInterface
    private interface Preparation {
        void run(SessionLocal session) throws ReflectiveOperationException;
    }

    /** H2 asks for an {@code ArrayList}. A statement goes through the triggers that this had when it asked. */
    private static final class SnapshotList extends ArrayList<TriggerObject> {
        private static final long serialVersionUID = 1;

        /** DDL sees it like any other, but no statement fires it. */
        private transient @Nullable TriggerObject leaving;

        synchronized void retire(TriggerObject trigger, TriggerObject copy) {
            leaving = copy;
            replaceAll(each -> each.equals(trigger) ? copy : each);
        }

        @Override
        public synchronized boolean add(TriggerObject trigger) {
            return super.add(trigger);
        }

        @Override
        public synchronized boolean remove(Object trigger) {
            return super.remove(trigger);
        }

        @Override
        public synchronized Iterator<TriggerObject> iterator() {
            List<TriggerObject> firing = new ArrayList<>(this);
            firing.remove(leaving);
            return firing.iterator();
        }
    }

    private H2Triggers() {}

    /** The table is named as in SQL. */
    static void create(Sql sql, String table, String statement) throws SQLException {
        prepare(sql, session -> useSnapshots(new Parser(session).parseTableName(table)));
        sql.execute(statement);
    }

    /** For a statement that H2 would leave half done if it had to wait for other DDL in vain. It must be repeatable. */
    static void executeUnderTheLock(Sql sql, String statement) throws SQLException {
        if (!prepare(sql, session -> session.prepare(statement).update())) sql.execute(statement);
    }

    /**
     * Drops the triggers of this name, from one schema or, given null, from any. It fails if ALTER TABLE is at work on one.
     * Returns false if H2 is not as expected, and the caller must drop them.
     */
    static boolean drop(Sql sql, @Nullable String schemaName, String name) throws SQLException {
        return prepare(sql, session -> {
            // H2 renames under this monitor alone.
            synchronized (session.getDatabase()) {
                for (Schema schema : session.getDatabase().getAllSchemas()) {
                    if (schemaName != null && !schemaName.equals(schema.getName())) continue;
                    if (isBeingCopied(schema, name)) throw DbException.get(ErrorCode.LOCK_TIMEOUT_1, name);
                    TriggerObject trigger = schema.findTrigger(name);
                    if (trigger != null) drop(session, trigger);
                }
            }
        });
    }

    /**
     * ALTER TABLE makes a copy of the table, copies the triggers under longer names, drops the table, and renames the copies. It
     * holds no lock between those steps, but it cannot take the first while we hold the lock of DDL.
     */
    private static boolean isBeingCopied(Schema schema, String name) {
        TriggerObject trigger = schema.findTrigger(name);
        if (trigger == null)
            return schema.getAllTriggers().stream()
                    .anyMatch(each -> each.getName().endsWith("_" + name));
        String original = trigger.getTable().getName();
        return schema.getAllTablesAndViews(null).stream()
                .anyMatch(table -> table.getName().matches(Pattern.quote(original) + "_COPY_\\d+_\\d+"));
    }

    /** H2 drops a copy. The trigger itself stays whole, for the statements that have it already. */
    private static void drop(SessionLocal session, TriggerObject trigger) throws ReflectiveOperationException {
        Schema schema = trigger.getSchema();
        Table table = trigger.getTable();
        SnapshotList triggers = useSnapshots(table);
        TriggerObject copy = new TriggerObject(schema, trigger.getId(), trigger.getName(), table);
        copy.setBefore(trigger.isBefore());
        copy.setTypeMask(trigger.getTypeMask());
        copy.setTriggerClassName(trigger.getTriggerClassName(), true);
        // First, since it fails while a renaming is not committed. H2 would by then have forgotten a trigger that its
        // file has.
        session.getDatabase().removeMeta(session, trigger.getId());
        triggers.retire(trigger, copy);
        schema.remove(trigger);
        schema.add(copy);
        session.getDatabase().removeSchemaObject(session, copy);
    }

    /** Under the lock that other DDL takes, and it commits as DDL does. If H2 is not as expected, a statement that fails is better than a missing guard. */
    private static boolean prepare(Sql sql, Preparation preparation) throws SQLException {
        try {
            if (!sql.connection().isWrapperFor(JdbcConnection.class))
                throw new ReflectiveOperationException("the connection cannot be unwrapped");
            SessionLocal session =
                    (SessionLocal) sql.connection().unwrap(JdbcConnection.class).getSession();
            session.commit(true);
            session.getDatabase().lockMeta(session);
            try {
                preparation.run(session);
                session.commit(true);
                return true;
            } finally {
                if (session.hasPendingTransaction()) session.rollback();
                session.getDatabase().unlockMeta(session);
            }
        } catch (DbException e) {
            throw e.getSQLException();
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            LOG.warn("Statements that are under way in H2 may fail as a table's guard comes or goes: {}", e.toString());
            return false;
        }
    }

    /** The old list is never changed again. */
    private static SnapshotList useSnapshots(Table table) throws ReflectiveOperationException {
        List<TriggerObject> triggers = table.getTriggers();
        if (triggers instanceof SnapshotList already) return already;
        SnapshotList replacement = new SnapshotList();
        if (triggers != null) replacement.addAll(triggers);
        Field field = Table.class.getDeclaredField("triggers");
        field.setAccessible(true);
        // The field is not volatile, and no statement may find the list empty.
        VarHandle.releaseFence();
        field.set(table, replacement);
        return replacement;
    }
}
