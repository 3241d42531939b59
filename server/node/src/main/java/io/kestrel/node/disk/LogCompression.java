package io.kestrel.node.disk;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.log.SegmentCompressor.Outcome;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.log.segment.Segment;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.work.ReadThrottle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which segments are compressed, and when: old ones, oldest first, while the node is quiet or short of space. Only those
 * of small batches, or of formats 1 to 3, gain by it.
 */
final class LogCompression {
    private static final Logger LOG = LoggerFactory.getLogger(LogCompression.class);

    /** Whatever their age, the last two finished segments stay plain: subscribers and followers that lag read those. */
    private static final int NEWEST_LEFT_PLAIN = 2;

    private static final long BYTES_PER_SECOND = 256 << 20;
    /** It works for at most half of the time. */
    private static final int REST_FACTOR = 1;

    private static final Duration SHORTEST_REST = Duration.ofSeconds(1);
    private static final Duration LONGEST_REST = Duration.ofMinutes(1);

    private final NodeConfig config;
    private final LogOptions.Compression options;
    private final SegmentLog log;
    private final LongSupplier committedIndex;
    private final BooleanSupplier allowed;
    private final BooleanSupplier shortOfSpace;
    private final QuietDetector quiet;

    /** Spares a look into each file at each pass. A repair makes a file plain again, and so empties this. */
    private final Set<Segment> knownCompact = new HashSet<>();

    private long repairsSeen;
    private final AtomicLong segments = new AtomicLong();
    private final AtomicLong savedBytes = new AtomicLong();

    /** @param allowed as soon as this is false, work is given up */
    LogCompression(
            NodeConfig config,
            SegmentLog log,
            LongSupplier committedIndex,
            BooleanSupplier allowed,
            BooleanSupplier shortOfSpace) {
        this.config = config;
        this.log = log;
        this.committedIndex = committedIndex;
        this.allowed = allowed;
        this.shortOfSpace = shortOfSpace;
        options = config.size().log().compression();
        quiet = new QuietDetector(
                options.quietEventsPerSecond(), () -> log.head().position(), System::nanoTime);
    }

    /** Returns how many nanoseconds to rest. */
    long turn() {
        try {
            if (mayWork() && folderShutsOutOlderReleases()) pass();
        } catch (CancellationException notNow) {
            LOG.debug("Compression will go on later");
        } catch (IOException e) {
            return restAfter(e);
        } catch (UncheckedIOException e) {
            return restAfter(Objects.requireNonNull(e.getCause()));
        }
        return Math.clamp(
                TimeUnit.NANOSECONDS.convert(options.after()) / 10, SHORTEST_REST.toNanos(), LONGEST_REST.toNanos());
    }

    /** Counted since the node started. */
    Map<String, Object> details() {
        return Map.of("segments", segments.get(), "savedBytes", savedBytes.get());
    }

    private boolean mayWork() {
        return (quiet.isQuiet() || shortOfSpace.getAsBoolean()) && allowed.getAsBoolean();
    }

    /** They would take a compressed segment for a damaged one. What counts is the format that has reached the disk. */
    private boolean folderShutsOutOlderReleases() {
        return FormatFile.inspect(config.folder(), EntryFormat.NEWEST).format() >= EntryFormat.COMPRESSED_SEGMENTS;
    }

    private void pass() throws IOException {
        long repairs = log.repair().repairedSegments();
        if (repairs != repairsSeen) knownCompact.clear();
        repairsSeen = repairs;
        var throttle = new ReadThrottle(() -> BYTES_PER_SECOND, () -> REST_FACTOR, () -> !mayWork());
        List<Segment> finished = log.compressor().finishedBy(committedIndex.getAsLong());
        for (Segment segment : finished.subList(0, Math.max(0, finished.size() - NEWEST_LEFT_PLAIN))) {
            if (knownCompact.contains(segment) || !isOldEnough(segment)) continue;
            throttle.accept(0);
            if (log.compressor().isCompact(segment, throttle)) {
                knownCompact.add(segment);
                continue;
            }
            Outcome outcome = log.compressor().compress(segment, throttle);
            if (!(outcome instanceof Outcome.Declined)) knownCompact.add(segment);
            if (outcome instanceof Outcome.Compressed(long plainBytes, long storedBytes)) {
                savedBytes.addAndGet(Math.max(0, plainBytes - storedBytes));
                segments.incrementAndGet();
            }
        }
    }

    /** By its file and not by its events, so that what has just been repaired or fetched is left alone for a while. */
    private boolean isOldEnough(Segment segment) throws IOException {
        if (options.after().isZero() || shortOfSpace.getAsBoolean()) return true;
        try {
            return Files.getLastModifiedTime(segment.file(config.folder().resolve("log")))
                    .toInstant()
                    .isBefore(Instant.now().minus(options.after()));
        } catch (NoSuchFileException leftToTheScrubber) {
            return false;
        }
    }

    private long restAfter(IOException failure) {
        if (Disk.hasFailed(failure))
            throw new UncheckedIOException("cannot compress the log in " + config.folder(), failure);
        if (Disk.isFull(failure)) return SHORTEST_REST.toNanos();
        LOG.warn("The log cannot be compressed for now: {}", failure.toString());
        return LONGEST_REST.toNanos();
    }
}
