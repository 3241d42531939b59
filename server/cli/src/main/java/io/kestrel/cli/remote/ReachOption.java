package io.kestrel.cli.remote;

import io.kestrel.client.KestrelClient;
import io.kestrel.model.Consistency;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Says how far a read must reach. */
final class ReachOption {
    // Saves the round in which the leader confirms a fresh read, and works without a majority. Off because the answer
    // may miss acknowledged appends. Use it for displays, or with a position that you know. The gain was not measured,
    // and no journal entry covers it.
    @Option(
            names = "--at-least",
            paramLabel = "CURSOR",
            description = "Accept an answer that lags, if it reaches this cursor. 0 accepts any.")
    @Nullable
    Long atLeast;

    Consistency in(KestrelClient client, HistoryOption history) {
        return atLeast == null ? Consistency.FRESH : Consistency.atLeast(history.position(client, atLeast));
    }
}
