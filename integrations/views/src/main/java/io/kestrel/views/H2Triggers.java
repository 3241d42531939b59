package io.kestrel.views;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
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
 * can prevent that. This is the only class that reaches into H2, and the change itself is still H2's own DDL.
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

    /** H2 drops a copy. The trigger itself stays whole, for the statements that have it already. */
    static void drop(Sql sql, String schemaName, String name, String statement) throws SQLException {
        prepare(sql, session -> {
            Schema schema = session.getDatabase().getSchema(schemaName);
            TriggerObject trigger = schema.findTrigger(name);
            if (trigger == null) return;
            Table table = trigger.getTable();
            TriggerObject copy = new TriggerObject(schema, trigger.getId(), name, table);
            copy.setBefore(trigger.isBefore());
            copy.setTypeMask(trigger.getTypeMask());
            copy.setTriggerClassName(trigger.getTriggerClassName(), true);
            useSnapshots(table).retire(trigger, copy);
            schema.remove(trigger);
            schema.add(copy);
        });
        sql.execute(statement);
    }

    /** Under the lock that other DDL takes. If H2 is not as expected, a statement that fails is better than a missing guard. */
    private static void prepare(Sql sql, Preparation preparation) throws SQLException {
        try {
            if (!sql.connection().isWrapperFor(JdbcConnection.class))
                throw new ReflectiveOperationException("the connection cannot be unwrapped");
            SessionLocal session =
                    (SessionLocal) sql.connection().unwrap(JdbcConnection.class).getSession();
            boolean wasLocked = session.getDatabase().lockMeta(session);
            try {
                preparation.run(session);
            } finally {
                if (!wasLocked) session.getDatabase().unlockMeta(session);
            }
        } catch (DbException e) {
            throw e.getSQLException();
        } catch (ReflectiveOperationException | RuntimeException | LinkageError e) {
            LOG.warn("Statements that are under way in H2 may fail as a table's guard comes or goes: {}", e.toString());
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
