package io.kestrel.node.archive;

import io.kestrel.archive.ArchiveException;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.node.config.ArchiveOptions;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How current the archive is, as this voter sees it. It never waits for the archive, so a stalled one shows as a lag that grows. */
public final class ArchiveHealth {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveHealth.class);
    /** Time enough for a change of leader, or a few slow uploads. */
    private static final int INTERVALS_BEFORE_A_WARNING = 12;

    enum Part {
        LOG("log"),
        INDEX("index checkpoints"),
        DELETIONS("deletions of needless objects");

        private final String words;

        Part(String words) {
            this.words = words;
        }
    }

    private final ArchiveOptions options;
    private final InstantSource clock;
    private final Supplier<ChainHead> committed;
    private final Map<Part, String> failures = new EnumMap<>(Part.class);
    private ChainHead archived = ChainHead.EMPTY;
    private long completeUntilMillis;
    private boolean uploads;

    ArchiveHealth(ArchiveOptions options, InstantSource clock, Supplier<ChainHead> committed) {
        this.options = options;
        this.clock = clock;
        this.committed = committed;
        completeUntilMillis = clock.millis();
    }

    /** @param nextMillis the time of the first batch that the archive lacks, which may lie ahead of this clock */
    synchronized void onBehind(ChainHead end, long nextMillis) {
        long known = Math.min(nextMillis, clock.millis());
        completeUntilMillis = end.equals(archived) ? Math.min(completeUntilMillis, known) : known;
        archived = end;
    }

    synchronized void onCurrent(ChainHead end) {
        archived = end;
        completeUntilMillis = clock.millis();
    }

    synchronized void setUploads(boolean now) {
        uploads = now;
    }

    synchronized boolean uploads() {
        return uploads;
    }

    void onSuccess(Part part) {
        if (forget(part)) LOG.info("The archive in {} takes the {} again.", options.location(), part.words);
    }

    void onFailure(Part part, Throwable failure) {
        String warning = "The archive in %s cannot be kept current with the %s: %s"
                .formatted(options.location(), part.words, ArchiveException.explain(failure));
        if (remember(part, warning)) LOG.warn("{}", warning);
    }

    public List<String> warnings() {
        long lagMillis = lagMillis(committed.get());
        List<String> warnings = failures();
        if (lagMillis > INTERVALS_BEFORE_A_WARNING * options.interval().toMillis())
            warnings.add("The archive in %s is %,d s behind.".formatted(options.location(), lagMillis / 1000));
        return warnings;
    }

    public Map<String, Object> details() {
        ChainHead head = committed.get();
        Map<String, Object> details = new LinkedHashMap<>();
        details.put("location", options.location().toString());
        synchronized (this) {
            details.put("position", archived.position());
            details.put("lagMs", lagMillis(head));
            details.put("uploads", uploads);
            details.put("failures", failures());
        }
        return details;
    }

    /** The age of the oldest commit that the archive is not known to have. It is 0 only if there is none. */
    private synchronized long lagMillis(ChainHead head) {
        return archived.isBefore(head) ? Math.max(1, clock.millis() - completeUntilMillis) : 0;
    }

    private synchronized List<String> failures() {
        return new ArrayList<>(failures.values());
    }

    private synchronized boolean remember(Part part, String warning) {
        return failures.put(part, warning) == null;
    }

    private synchronized boolean forget(Part part) {
        return failures.remove(part) != null;
    }
}
