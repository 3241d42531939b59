package io.kestrel.cli.node;

import static io.kestrel.cli.node.NodeOptions.atLeast;

import io.kestrel.archive.store.ArchiveLocation;
import io.kestrel.node.config.ArchiveOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What an operator says about the archive. */
final class ArchiveSettings {
    // Gains a backup that follows the log, from which nodes can also catch up. Off because it needs a place. Turn it on
    // for any cluster whose events matter. Into a folder, at 12,000 appends a second, it took about 3% more processor
    // time, and no cost in latency showed. It was not measured at the full rate. See journal/archive.md.
    @Option(
            names = "--archive",
            paramLabel = "PLACE",
            description = "Keep a continuous backup there, and catch up from it: " + ArchiveLocation.FORMS
                    + ". The same on every node.")
    @Nullable
    ArchiveLocation location;

    @Option(
            names = "--archive-interval-ms",
            paramLabel = "MILLIS",
            description = "How soon what is new in the log goes into the archive. Default: ${DEFAULT-VALUE}.")
    int intervalMillis = (int) ArchiveOptions.DEFAULT_INTERVAL.toMillis();

    @Option(
            names = "--archive-checkpoint-seconds",
            paramLabel = "SECONDS",
            description = "How often a checkpoint of the index does. Default: ${DEFAULT-VALUE}.")
    int checkpointSeconds = (int) ArchiveOptions.DEFAULT_CHECKPOINT_INTERVAL.toSeconds();

    @Nullable
    ArchiveOptions options() {
        if (location == null) return null;
        return new ArchiveOptions(
                location,
                Duration.ofMillis(atLeast(100, "--archive-interval-ms", intervalMillis)),
                Duration.ofSeconds(atLeast(1, "--archive-checkpoint-seconds", checkpointSeconds)));
    }
}
