package io.kestrel.views;

import io.kestrel.model.UnavailableException;
import java.io.IOException;
import java.nio.file.FileSystemException;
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

    /** H2's own states: a damaged file, a lost connection, no memory, and a read-only, closed or locked database. */
    private static final List<String> PASSING_ON_H2 =
            List.of("90030", "90067", "90108", "90097", "90098", "90121", "90135");

    /** Syntax errors, unknown names, missing rights, an unknown schema, a wrong number of columns, a spent sequence. */
    private static final List<String> MISSING = List.of("42", "3F", "21S", "2200H");

    /** H2's own states: a missing right, schema, function, sequence, domain or class, an invalid view, a spent sequence. */
    private static final List<String> MISSING_ON_H2 = List.of(
            "90096", "90040", "90134", "90079", "90022", "90077", "90132", "90036", "90120", "90043", "90086", "90139",
            "90109", "90006");

    private static final int MOST_CAUSES = 20;

    private Failures() {}

    static Blame blame(Throwable failure) {
        Blame blame = Blame.EVENT;
        for (Throwable cause : causes(failure)) {
            if (cause instanceof UnavailableException || cause instanceof TransactionEndedException)
                return Blame.OUTAGE;
            if (isOfH2sFiles(cause)) return Blame.OUTAGE;
            if (cause instanceof Error || cause instanceof BlockedException) blame = Blame.DEPLOYMENT;
            if (!(cause instanceof SQLException sql)) continue;
            String state = sql.getSQLState() == null ? "" : sql.getSQLState();
            if (sql instanceof SQLTransientException
                    // H2 could not create a file.
                    || sql.getCause() instanceof FileSystemException
                    || sql instanceof SQLRecoverableException
                    || PASSING.stream().anyMatch(state::startsWith)
                    || PASSING_ON_H2.contains(state)) return Blame.OUTAGE;
            if (MISSING.stream().anyMatch(state::startsWith) || MISSING_ON_H2.contains(state)) blame = Blame.DEPLOYMENT;
        }
        return blame;
    }

    /** H2 gives these its general state. A parameter's broken stream is not wrapped so. By name, as H2 may be absent. */
    private static boolean isOfH2sFiles(Throwable failure) {
        return failure.getClass().getName().equals("org.h2.mvstore.MVStoreException")
                && failure.getCause() instanceof IOException;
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
