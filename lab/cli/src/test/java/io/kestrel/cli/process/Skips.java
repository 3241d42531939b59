package io.kestrel.cli.process;

import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.postgres.PostgresServer;

/** The one way to skip a test for a tool that this machine lacks, so that none is skipped in silence, or in CI at all. */
record Skips(boolean inCi) {
    /**
     * Setting CI turns a skip into a failure, so that a green build has run these tests. Off so that a developer
     * need not install every tool. Set it wherever a build decides what lands, as .ci/run does. The gain was not
     * measured, and no journal entry covers it.
     */
    static final Skips HERE = new Skips(System.getenv("CI") != null);

    /** Never returns. {@code ./kestrel test} ends by printing the reason. */
    void because(String reason) {
        if (inCi) throw new AssertionError("In CI nothing is skipped. " + reason);
        abort(reason);
    }

    void unlessThereIsPostgres() {
        PostgresServer.reasonToSkip()
                .ifPresent(why -> because("No test ran on PostgreSQL, those of views included. " + why));
    }
}
