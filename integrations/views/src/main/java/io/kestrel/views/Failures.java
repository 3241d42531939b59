package io.kestrel.views;

import io.kestrel.model.UnavailableException;
import java.sql.SQLException;
import java.sql.SQLRecoverableException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells an event that cannot be applied from a database that is in trouble. Only the first may be parked. */
final class Failures {
    enum Blame {
        /** The database or the cluster is in trouble, which should pass by itself. */
        OUTAGE,
        /** A missing table, right or class, or no room to park. It would fail good events too, and needs a person. */
        DEPLOYMENT,
        EVENT
    }

    /** SQLSTATEs: connection, read-only standby, rollback, resources, lock, shutdown and I/O. */
    private static final List<String> PASSING = List.of("08", "25006", "25P03", "40", "53", "55P03", "57", "58");

    /** Syntax errors, unknown names, missing rights, an unknown schema, a spent sequence. */
    private static final List<String> MISSING = List.of("42", "3F", "2200H");

    /** SQLite has result codes in place of states. These are for a value that is too big, breaks a constraint or is no row id. */
    private static final Set<Integer> SQLITE_BAD_VALUE = Set.of(18, 19, 20);

    /** For a wrong statement, but also for a function that is given a wrong value. Each other code is of the file or its lock. */
    private static final int SQLITE_ERROR = 1;

    private static final Pattern SQLITE_BAD_ARGUMENT = Pattern.compile("malformed JSON|integer overflow");

    private static final int MOST_CAUSES = 20;

    private Failures() {}

    static Blame blame(Throwable failure) {
        Blame blame = Blame.EVENT;
        for (Throwable cause : causes(failure)) {
            if (cause instanceof UnavailableException || cause instanceof TransactionEndedException)
                return Blame.OUTAGE;
            if (cause instanceof Error || cause instanceof BlockedException) blame = Blame.DEPLOYMENT;
            if (!(cause instanceof SQLException sql)) continue;
            // By name, as that driver may be absent.
            if (sql.getClass().getName().equals("org.sqlite.SQLiteException")) {
                Blame own = blameOnSqlite(sql);
                if (own == Blame.OUTAGE) return own;
                if (own == Blame.DEPLOYMENT) blame = own;
            }
            String state = sql.getSQLState() == null ? "" : sql.getSQLState();
            if (sql instanceof SQLTransientException
                    || sql instanceof SQLRecoverableException
                    || PASSING.stream().anyMatch(state::startsWith)) return Blame.OUTAGE;
            if (MISSING.stream().anyMatch(state::startsWith)) blame = Blame.DEPLOYMENT;
        }
        return blame;
    }

    private static Blame blameOnSqlite(SQLException failure) {
        String message = String.valueOf(failure.getMessage());
        if (message.contains(Tables.FENCE_REFUSAL)) return Blame.DEPLOYMENT;
        if (SQLITE_BAD_VALUE.contains(failure.getErrorCode())) return Blame.EVENT;
        if (failure.getErrorCode() != SQLITE_ERROR) return Blame.OUTAGE;
        return SQLITE_BAD_ARGUMENT.matcher(message).find() ? Blame.EVENT : Blame.DEPLOYMENT;
    }

    /** The first line of the innermost cause, which is where drivers put the database's own words. */
    static String describe(Throwable failure) {
        List<Throwable> causes = causes(failure);
        return causes.get(causes.size() - 1).toString().lines().findFirst().orElse("");
    }

    private static List<Throwable> causes(Throwable failure) {
        List<Throwable> causes = new ArrayList<>();
        for (Throwable next = failure; next != null && causes.size() < MOST_CAUSES; next = next.getCause())
            causes.add(next);
        return causes;
    }
}
