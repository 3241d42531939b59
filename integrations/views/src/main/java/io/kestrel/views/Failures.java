package io.kestrel.views;

import io.kestrel.model.UnavailableException;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells an event that cannot be applied from a database that is in trouble. Only the first may be parked. */
final class Failures {
    enum Blame {
        /** The database or the cluster is in trouble, which should pass by itself. */
        OUTAGE,
        /** A missing table, right or class, or no room to park. It would fail good events too, and needs a person. */
        DEPLOYMENT,
        EVENT
    }

    /** SQLSTATEs: connection, read-only standby, rollback, resources, lock, shutdown, I/O, and H2's lock timeout. */
    private static final List<String> PASSING = List.of("08", "25006", "25P03", "40", "53", "55P03", "57", "58", "HYT");

    /** Syntax errors, unknown names and missing rights. */
    private static final String BAD_STATEMENT = "42";

    /** H2 cannot make a table's trigger, as when its class is gone. */
    private static final String BAD_TRIGGER = "90043";

    private static final int MOST_CAUSES = 20;

    private Failures() {}

    static Blame blame(Throwable failure) {
        Blame blame = Blame.EVENT;
        for (Throwable cause : causes(failure)) {
            if (cause instanceof UnavailableException) return Blame.OUTAGE;
            if (cause instanceof Error || cause instanceof BlockedException) blame = Blame.DEPLOYMENT;
            if (!(cause instanceof SQLException sql)) continue;
            String state = sql.getSQLState() == null ? "" : sql.getSQLState();
            if (sql instanceof SQLTransientException
                    || sql instanceof SQLRecoverableException
                    || PASSING.stream().anyMatch(state::startsWith)) return Blame.OUTAGE;
            if (state.startsWith(BAD_STATEMENT) || state.equals(BAD_TRIGGER)) blame = Blame.DEPLOYMENT;
        }
        return blame;
    }

    /** The first line of the innermost cause, which is where drivers put the database's own words. */
    static String describe(Throwable failure) {
        List<Throwable> causes = causes(failure);
        return causes.get(causes.size() - 1).toString().lines().findFirst().orElse("");
    }

    private static List<Throwable> causes(Throwable failure) {
        List<Throwable> causes = new ArrayList<>();
        for (Throwable next = failure; next != null && causes.size() < MOST_CAUSES; next = causeOf(next))
            causes.add(next);
        return causes;
    }

    /** H2 gives the failure of a batch no cause. */
    private static @Nullable Throwable causeOf(Throwable failure) {
        if (failure.getCause() == null && failure instanceof BatchUpdateException batch)
            return batch.getNextException();
        return failure.getCause();
    }
}
