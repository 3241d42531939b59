package io.kestrel.cli.process;

import static org.junit.jupiter.api.Assumptions.abort;

import io.kestrel.postgres.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The one way to skip a test for a tool that this machine lacks, so that none is skipped in silence, or in CI at all. */
record Skips(Path folder, boolean inCi) {
    /**
     * {@code ./kestrel test} ends by printing the files in this folder.
     *
     * <p>Setting CI turns a skip into a failure, so that a green build has run these tests. Off so that a developer
     * need not install every tool. Set it wherever a build decides what lands, as .ci/run does. The gain was not
     * measured, and no journal entry covers it.
     */
    static final Skips HERE = new Skips(Path.of("target/skipped"), System.getenv("CI") != null);

    /** Never returns. Tests that lack the same tool leave one reason between them. */
    void forLackOf(String tool, String reason) {
        if (inCi) throw new AssertionError("In CI nothing is skipped. " + reason);
        try {
            Files.writeString(Files.createDirectories(folder).resolve(tool + ".txt"), reason + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        abort(reason);
    }

    void unlessThereIsPostgres() {
        PostgresServer.reasonToSkip()
                .ifPresent(why -> forLackOf("postgres", "No test ran on PostgreSQL, those of views included. " + why));
    }
}
