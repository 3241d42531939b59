package io.kestrel.node.disk;

import io.kestrel.consensus.Consensus;
import io.kestrel.node.api.Administration.DiskSpace;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's {@link LogCompression} and {@link DiskForecast}, and looks at the room for the small files, which may be on another volume. */
public final class DiskUpkeep implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskUpkeep.class);
    private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Far more than the small files take. */
    private static final long FULL_BELOW_BYTES = 64 << 10;

    private final Path logFolder;
    private final Path folder;
    private final DiskForecast forecast = new DiskForecast();
    private final LogCompression compression;
    private final boolean compresses;
    private final Loop sampling;
    private final Loop compressing;
    private volatile boolean isFolderFull;
    private volatile boolean stopping;

    /** @param beingCopied whether another node is copying this one's segments, which must then stay as they were listed */
    public DiskUpkeep(NodeConfig config, LocalState state, Consensus consensus, BooleanSupplier beingCopied) {
        logFolder = config.folder().resolve("log");
        folder = config.folder();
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

    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        forecast.warning().ifPresent(warnings::add);
        if (isFolderFull)
            warnings.add("the disk of " + folder + " is full, so it may store no vote or checkpoint; free some space");
        return warnings;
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
            isFolderFull = space.freeBytes() >= FULL_BELOW_BYTES
                    && DiskSpace.of(Files.getFileStore(folder)).freeBytes() < FULL_BELOW_BYTES;
        } catch (IOException e) {
            LOG.debug("Cannot tell how much room {} has", logFolder, e);
        }
        return SAMPLE_NANOS;
    }
}
