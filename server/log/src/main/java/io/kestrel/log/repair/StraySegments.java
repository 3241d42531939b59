package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Quarantine;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Another log's files that have come under their own names. Such a name seems to end the segment before it, and says that the
 * events go on at a position where they do not. So the file cannot be repaired, and must go.
 */
final class StraySegments {
    private static final Logger LOG = LoggerFactory.getLogger(StraySegments.class);

    private final SegmentCatalog catalog;
    private final DamageList damage;

    StraySegments(SegmentCatalog catalog, DamageList damage) {
        this.catalog = catalog;
        this.damage = damage;
    }

    /**
     * Sets aside those that claim to begin with the next entry, and returns whether there were any. Only other replicas can
     * condemn the last file.
     *
     * @param own an entry that was known to be this log's after so many truncations
     */
    boolean setAsideAfter(Fingerprint own, long truncations) {
        if (own.index() == 0) return false;
        Segment right = Segment.after(own);
        catalog.rewriting.lock();
        try {
            if (catalog.truncations() != truncations) return false;
            List<Segment> all = catalog.segments();
            List<Segment> strays = all.subList(0, all.size() - 1).stream()
                    .filter(segment -> segment.firstIndex() == right.firstIndex() && !segment.equals(right))
                    .toList();
            for (Segment stray : strays) setAside(stray);
            return !strays.isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot repair the log in " + catalog.directory, e);
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private void setAside(Segment stray) throws IOException {
        Path file = stray.file(catalog.directory);
        Files.deleteIfExists(stray.offsetIndex(catalog.directory));
        if (Files.exists(file))
            LOG.warn("{} is no part of this log, and is now {}", file, new Quarantine(catalog.directory).move(file));
        catalog.remove(stray);
        catalog.files.forget(stray);
        damage.remove(stray.firstIndex());
    }
}
