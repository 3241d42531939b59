package io.kestrel.node.heal;

import io.kestrel.index.EventIndex;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an index from being rebuilt without end. A leader whose index had lost a key may have committed that key again. An index
 * holds a key once, so none has the digest of such a log. If one that was made afresh misses the digest by just as much as the
 * one before it did, the fault is the log's, since no two accidents are alike.
 */
final class KnownMismatches {
    private static final Logger LOG = LoggerFactory.getLogger(KnownMismatches.class);

    /** In the index's folder, so that it outlasts a restart and goes with the index. Its loss costs one rebuild. */
    private static final String NOTE = "excused";

    private final Map<Long, WeakReference<EventIndex>> firstFoundIn = new HashMap<>();
    private final Incidents incidents;

    KnownMismatches(Incidents incidents) {
        this.incidents = incidents;
    }

    /** @param mismatch the log's digest less the index's */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean isTheLogs(long mismatch, EventIndex index) {
        Path note = index.database().folder().resolve(NOTE);
        if (!isNoted(mismatch, note)) {
            EventIndex first = firstFoundIn
                    .computeIfAbsent(mismatch, _ -> new WeakReference<>(index))
                    .get();
            if (first == index) return false;
            note(mismatch, note);
        }
        incidents.report(
                "The rebuilt index differs from the log just as the old one did, so it is kept. The log probably holds an idempotency key twice.");
        return true;
    }

    private static boolean isNoted(long mismatch, Path note) {
        try (InputStream in = Files.newInputStream(note)) {
            return Arrays.equals(in.readNBytes(Long.BYTES), bytesOf(mismatch));
        } catch (IOException _) {
            return false;
        }
    }

    private static void note(long mismatch, Path note) {
        try {
            Disk.writeOnce(() -> Files.write(note, bytesOf(mismatch)));
        } catch (IOException e) {
            LOG.debug("Could not write {}", note, e);
        }
    }

    private static byte[] bytesOf(long mismatch) {
        return ByteBuffer.allocate(Long.BYTES).putLong(mismatch).array();
    }
}
