package io.kestrel.node.tree;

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

/** Keeps a voter's {@link FleetPeak} while every voter is down. It has a thread, so that no status waits for the disk. */
final class FleetPeakFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FleetPeakFile.class);
    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = 2 * Long.BYTES;

    private final CheckedFile file;
    private final FleetPeak peak;
    private final InstantSource clock;
    private final Loop loop;
    private FleetPeak.Count saved = new FleetPeak.Count(0, 0);

    FleetPeakFile(NodeConfig config, FleetPeak peak) {
        this.peak = peak;
        file = new CheckedFile(config.folder().resolve("most-replicas"), FORMAT_VERSION);
        clock = config.clock();
        loop = new Loop("fleet-peak", this::saveAnyChange, config.onFatal());
    }

    void start() {
        try {
            file.readIfShaped(bytes -> bytes.length == BYTES)
                    .map(ByteBuffer::wrap)
                    .ifPresent(this::restore);
        } catch (DamagedFileException _) {
            LOG.warn("{} is damaged, so a read replica that is down may not be missed. Check this disk.", file);
        }
        loop.start();
    }

    private void restore(ByteBuffer in) {
        long most = in.getLong();
        long missedSinceMillis = in.getLong();
        long ageMillis = missedSinceMillis == 0 ? 0 : Math.max(0, clock.millis() - missedSinceMillis);
        peak.learn(most, TimeUnit.MILLISECONDS.toNanos(ageMillis), System.nanoTime());
    }

    private long saveAnyChange() {
        FleetPeak.Count now = peak.count(System.nanoTime());
        boolean missesSome = now.missedNanos() > 0;
        if (now.most() == saved.most() && missesSome == (saved.missedNanos() > 0)) return Loop.UNTIL_SIGNALLED;
        long missedSinceMillis = missesSome ? clock.millis() - TimeUnit.NANOSECONDS.toMillis(now.missedNanos()) : 0;
        try {
            file.write(ByteBuffer.allocate(BYTES)
                    .putLong(now.most())
                    .putLong(missedSinceMillis)
                    .array());
            saved = now;
        } catch (UncheckedIOException failure) {
            if (Disk.hasFailed(failure)) throw failure;
            LOG.debug("Cannot write {} yet", file, failure);
        }
        return Loop.UNTIL_SIGNALLED;
    }

    void onCounted() {
        loop.signal();
    }

    @Override
    public void close() {
        loop.close();
    }
}
