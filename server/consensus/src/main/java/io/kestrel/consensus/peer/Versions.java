package io.kestrel.consensus.peer;

import io.kestrel.log.batch.EntryFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.OptionalInt;

/**
 * What a node can speak and read. A release that changes a peer message raises its newest protocol, and keeps the one
 * before it in range, so that neighbouring releases run side by side.
 *
 * @param release for people; nothing is decided by it
 * @param newestFormat of log entries
 */
public record Versions(String release, int oldestProtocol, int newestProtocol, int newestFormat) {
    public static final int PROTOCOL = 6;

    /** The newest that the previous release speaks, and the oldest that this one does. */
    public static final int PREVIOUS_PROTOCOL = 5;

    public static final Versions CURRENT = new Versions(readRelease(), PREVIOUS_PROTOCOL, PROTOCOL, EntryFormat.NEWEST);

    /** The builds that spoke protocol 1 said no more about themselves. */
    static final Versions BEFORE_RANGES = new Versions("unknown", 1, 1, EntryFormat.OLDEST);

    /** Keeps the cluster from moving past this format, so that a node can still go back to its previous release. */
    public Versions readingUpTo(int format) {
        return new Versions(release, oldestProtocol, newestProtocol, Math.min(newestFormat, format));
    }

    /** The newest that both speak. Each side works it out alone, and they get the same. */
    public OptionalInt protocolWith(Versions peer) {
        int newest = Math.min(newestProtocol, peer.newestProtocol);
        return newest >= Math.max(oldestProtocol, peer.oldestProtocol) ? OptionalInt.of(newest) : OptionalInt.empty();
    }

    /** The version of the build is not enough to tell releases apart. */
    private static String readRelease() {
        try (InputStream in = Objects.requireNonNull(Versions.class.getResourceAsStream("release.txt"))) {
            String version = new String(in.readAllBytes(), StandardCharsets.UTF_8).strip();
            return "%s+p%s.f%s".formatted(version, PROTOCOL, EntryFormat.NEWEST);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
