package io.kestrel.index.tags;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.IndexCheckpoint;

/** Where a {@link Run} begins or ends. The fingerprint covers the log's hash chain, so no run of another history fits. */
public record Boundary(long position, long fingerprint) {
    public static Boundary of(IndexCheckpoint checkpoint) {
        return new Boundary(checkpoint.through(), ContentDigest.ofBytes(checkpoint.encode()));
    }
}
