package io.kestrel.index.tags;

import io.kestrel.index.encoding.ContentDigest;

/** The stretch of the log that a {@link Run} summarizes. It also names the file, so writing a run twice leaves one. */
public record Span(Boundary after, Boundary through) {
    static final String SUFFIX = ".tags";

    long fingerprint() {
        return ContentDigest.join(after.fingerprint(), through.fingerprint());
    }

    String fileName() {
        return after.position() + "-" + through.position() + "-" + Long.toUnsignedString(fingerprint()) + SUFFIX;
    }
}
