package io.kestrel.node.tree;

import io.kestrel.consensus.wire.MalformedException;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a voter's {@link FleetPeak} and {@link KnownReplicas} while every voter is down. It has a thread, so that no status waits for the
 * disk.
 */
final class FleetPeakFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FleetPeakFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = 2 * Long.BYTES;

    private final CheckedFile file;
    private final FleetPeak peak;
    private final CheckedFile knownFile;
    private final KnownReplicas known;
    private final InstantSource clock;
    private final Loop loop;
    private FleetPeak.Count saved = new FleetPeak.Count(0, 0);
    private long savedChanges;

    FleetPeakFile(NodeConfig config, FleetPeak peak, KnownReplicas known) {
        this.peak = peak;
        this.known = known;
        file = new CheckedFile(config.folder().resolve("most-replicas"), FORMAT_VERSION);
        knownFile = new CheckedFile(config.folder().resolve("known-replicas"), FORMAT_VERSION);
        clock = config.clock();
        loop = new Loop("fleet-peak", this::saveAnyChange, config.onFatal());
    }

    void start() {
        unlessDamaged(
                file,
                () -> file.readIfShaped(bytes -> bytes.length == BYTES)
                        .map(ByteBuffer::wrap)
                        .ifPresent(this::restore));
        unlessDamaged(
                knownFile,
                () -> knownFile.read().ifPresent(bytes -> known.restore(bytes, System.nanoTime(), clock.millis())));
        savedChanges = known.changes();
        loop.start();
    }

    private static void unlessDamaged(CheckedFile file, Runnable reading) {
        try {
            reading.run();
        } catch (DamagedFileException | MalformedException _) {
            LOG.warn("{} is damaged, so a read replica that is down may not be missed. Check this disk.", file);
        }
    }

    private void restore(ByteBuffer in) {
        long most = in.getLong();
        long missedSinceMillis = in.getLong();
        long ageMillis = missedSinceMillis == 0 ? 0 : Math.max(0, clock.millis() - missedSinceMillis);
        peak.learn(most, TimeUnit.MILLISECONDS.toNanos(ageMillis), System.nanoTime());
    }

    private long saveAnyChange() {
        try {
            saveKnown();
            savePeak();
        } catch (UncheckedIOException failure) {
            if (Disk.hasFailed(failure)) throw failure;
            LOG.debug("Cannot save the read replicas yet", failure);
        }
        return Loop.UNTIL_SIGNALLED;
    }

    private void saveKnown() {
        long changes = known.changes();
        if (changes == savedChanges) return;
        knownFile.write(known.encode(System.nanoTime(), clock.millis()));
        savedChanges = changes;
    }

    private void savePeak() {
        FleetPeak.Count now = peak.count(System.nanoTime());
        boolean missesSome = now.missedNanos() > 0;
        if (now.most() == saved.most() && missesSome == (saved.missedNanos() > 0)) return;
        long missedSinceMillis = missesSome ? clock.millis() - TimeUnit.NANOSECONDS.toMillis(now.missedNanos()) : 0;
        file.write(ByteBuffer.allocate(BYTES)
                .putLong(now.most())
                .putLong(missedSinceMillis)
                .array());
        saved = now;
    }

    void onCounted() {
        loop.signal();
    }

    @Override
    public void close() {
        loop.close();
    }
}
