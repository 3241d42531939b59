package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which history the position of {@code --after} belongs to. */
final class HistoryOption {
    @Option(
            names = "--history",
            paramLabel = "ID",
            description =
                    "The history that --after belongs to. A position that a vouch or a restore may have lost is then refused.")
    @Nullable
    UUID given;

    @Nullable
    UUID of(boolean hasAfter) {
        if (given != null && !hasAfter) throw CommandFailure.invalid("--history means nothing without --after.");
        return given;
    }
}
