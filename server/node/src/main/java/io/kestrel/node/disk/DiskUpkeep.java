package io.kestrel.node.disk;

import io.kestrel.consensus.Consensus;
import io.kestrel.node.api.Administration.DiskSpace;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link LogCompression} and {@link DiskForecast}. */
public final class DiskUpkeep implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskUpkeep.class);
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Path logFolder;
    private final DiskForecast forecast = new DiskForecast();
    private final LogCompression compression;
    private final boolean compresses;
    private final Loop sampling;
    private final Loop compressing;
    private volatile boolean stopping;

    /** @param beingCopied whether another node is copying this one's segments, which must then stay as they were listed */
    public DiskUpkeep(NodeConfig config, LocalState state, Consensus consensus, BooleanSupplier beingCopied) {
        logFolder = config.folder().resolve("log");
        compresses = config.size().log().compression().enabled();
        compression = new LogCompression(
                config,
                state.log(),
                consensus::durableIndex,
                // A node that catches up is not ready, and may need the room to get there.
                () -> !stopping
                        && !beingCopied.getAsBoolean()
                        && (state.readiness().isReady() || forecast.isShortOfSpace()),
                forecast::isShortOfSpace);
        sampling = new Loop("disk-forecast", this::sample, config.onFatal());
        compressing = new Loop("log-compression", compression::turn, config.onFatal());
    }

    public void start() {
        sampling.start();
        if (compresses) compressing.start();
    }

    public Optional<String> warning() {
        return forecast.warning();
    }

    public Map<String, Object> spaceDetails() {
        return forecast.details();
    }

    public Map<String, Object> compressionDetails() {
        return compression.details();
    }

    @Override
    public void close() {
        stopping = true;
        compressing.close();
        sampling.close();
    }

    private long sample() {
        try {
            DiskSpace space = DiskSpace.of(Files.getFileStore(logFolder));
            forecast.add(System.nanoTime(), space.freeBytes(), space.totalBytes());
            if (forecast.isShortOfSpace()) compressing.wake();
        } catch (IOException e) {
            LOG.debug("Cannot tell how much room {} has", logFolder, e);
        }
        return SAMPLE_NANOS;
    }
}
