package io.kestrel.node.config;

import io.kestrel.archive.store.ArchiveLocation;
import java.time.Duration;

/**
 * Where the cluster keeps its archive. Voters write it, and any node may catch up from it.
 *
 * @param interval within which what is new in the log begins to go up
 * @param checkpointInterval between uploads of the index
 */
public record ArchiveOptions(ArchiveLocation location, Duration interval, Duration checkpointInterval) {
    public static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(5);
    public static final Duration DEFAULT_CHECKPOINT_INTERVAL = Duration.ofHours(1);
}
