package io.kestrel.cli.remote;

import io.kestrel.cli.common.CommandFailure;
import io.kestrel.client.KestrelClient;
import io.kestrel.model.Cursors;
import io.kestrel.model.Position;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says which history a command's numbers are positions of. Without it they are cursors. */
final class HistoryOption {
    @Option(
            names = "--history",
            paramLabel = "ID",
            description = "Take the numbers for positions of this history, and not for cursors.")
    @Nullable
    UUID given;

    Position position(KestrelClient client, long number) {
        Position plain = Position.of(number);
        return given == null || Cursors.isBeyondPositions(number) ? plain : client.positionIn(given, plain);
    }

    @Nullable
    UUID of(boolean hasAfter) {
        if (given != null && !hasAfter) throw CommandFailure.invalid("--history means nothing without --after.");
        return given;
    }
}
