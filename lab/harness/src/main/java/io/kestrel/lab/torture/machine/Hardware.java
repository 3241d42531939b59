package io.kestrel.lab.torture.machine;

import io.kestrel.consensus.ConsensusOptions;
import io.kestrel.disks.DiskHealth;
import io.kestrel.disks.FaultyDisk;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.lab.torture.machine.Controls.Ailment;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.config.NodeSize;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lives in the node's process, and gives it a disk and a clock that obey the machine's {@link Controls}. */
public final class Hardware implements DiskHealth, InstantSource {
    static final String FOLDER_PROPERTY = "kestrel.torture.machine";
    // Gives tiny sizes, so that a light load crosses their boundaries. Off because a heavy load needs the usual ones.
    // The run turns it on up to 3,000 appends a second. The gain was not measured, and no journal entry covers it.
    static final String LIGHT_LOAD_PROPERTY = "kestrel.torture.light";
    // Compresses old segments at once, so that faults meet both forms; that gain has no figure. Off so that some nodes
    // keep the plain form: the run turns it on for every other node. journal/compression.md has such runs.
    static final String COMPRESSES_PROPERTY = "kestrel.torture.compresses";
    static final String UNDO_FOLDER = "unsynced";
    private static final long POLL_NANOS = 10_000_000;
    private static final long USUAL_SYNC_NANOS = 1_000_000;

    private final Path folder;
    private final AtomicBoolean syncHasFailed = new AtomicBoolean();
    private volatile Controls controls;
    private boolean meetsIndexReads;
    private boolean meetsSummaries;

    private Hardware(Path folder) throws IOException {
        this.folder = folder;
        controls = Controls.readFrom(folder);
    }

    public static Hardware ofThisProcess() throws IOException {
        var hardware = new Hardware(Path.of(System.getProperty(FOLDER_PROPERTY)));
        Thread.ofPlatform().daemon().name("hardware").start(hardware::followControls);
        return hardware;
    }

    /** For a planted bug, which has no other way to this process's machine. */
    public static boolean hasASlowDisk() throws IOException {
        return Controls.readFrom(Path.of(System.getProperty(FOLDER_PROPERTY)))
                .ailments()
                .contains(Ailment.SLOW);
    }

    /** Puts a node on this hardware, with sizes so small that its load keeps crossing their boundaries. */
    public NodeConfig fit(NodeConfig config) {
        NodeSize usual = config.size();
        NodeSize size = Boolean.getBoolean(LIGHT_LOAD_PROPERTY)
                ? NodeSize.tiny()
                        .withLog(LogOptions.tiny().withSegmentBytes(256 << 10))
                        .withIndex(IndexOptions.TINY.withMemoryBytes(2 << 20))
                        .withRecentBytes(64 << 10)
                : usual.withLog(usual.log().withSegmentBytes(16 << 20));
        size = size.withLog(size.log()
                .withCompression(
                        Boolean.getBoolean(COMPRESSES_PROPERTY)
                                ? new LogOptions.Compression(true, Duration.ZERO, Long.MAX_VALUE)
                                : LogOptions.Compression.NEVER));
        ConsensusOptions given = config.consensus();
        var mounted = new ConsensusOptions(
                mount(given.directory()),
                given.voters(),
                given.rollbackTolerance(),
                given.electionTimeout(),
                given.diskStallLimit(),
                given.checkpointInterval(),
                given.seals(),
                given.votersAreNamed(),
                given.replaceAfter());
        return config.withSize(size).withConsensus(mounted).withClock(this);
    }

    private Path mount(Path dataFolder) {
        Path index = dataFolder.resolve("index");
        try {
            return new FaultyDisk(folder.resolve(UNDO_FOLDER), this, file -> file.startsWith(index)).wrap(dataFolder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Instant instant() {
        return Instant.now().plusMillis(meets(Ailment.WRONG_CLOCK) ? controls.clockOffsetMillis() : 0);
    }

    @Override
    public boolean isFull() {
        return meets(Ailment.FULL);
    }

    @Override
    public void beforeWrite(boolean needsSpace) throws IOException {
        sitOut(Ailment.STALLED);
        if (needsSpace && isFull()) throw new IOException("No space left on device");
    }

    @Override
    public void beforeSync() throws IOException {
        long extraNanos = meets(Ailment.SLOW) ? TimeUnit.MILLISECONDS.toNanos(controls.syncMillis()) : 0;
        pause(extraNanos + ThreadLocalRandom.current().nextLong(2 * USUAL_SYNC_NANOS));
        sitOut(Ailment.STALLED);
        if (meets(Ailment.FAILING_SYNC) && !syncHasFailed.getAndSet(true)) throw new IOException("Input/output error");
    }

    @Override
    public void beforeRead(Path file, long offset) {
        sitOut(Ailment.HUNG_READS);
    }

    private void sitOut(Ailment ailment) {
        while (meets(ailment)) pause(POLL_NANOS);
    }

    /** The index's classes are changed only for the first fault that needs it, so that until then the node runs as any other. */
    private void obey(Controls next) {
        if (next.ailments().contains(Ailment.HUNG_READS) && !meetsIndexReads) {
            IndexReads.precedeBy(() -> sitOut(Ailment.HUNG_READS));
            meetsIndexReads = true;
        }
        if (next.ailments().contains(Ailment.WRONG_INDEX) && !meetsSummaries) {
            WrongIndex.whenever(() -> meets(Ailment.WRONG_INDEX));
            meetsSummaries = true;
        }
        controls = next;
    }

    private boolean meets(Ailment ailment) {
        if (!controls.ailments().contains(ailment)) return false;
        try {
            if (!Files.exists(ailment.markerIn(folder))) Files.writeString(ailment.markerIn(folder), "");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return true;
    }

    private void followControls() {
        File file = Controls.fileIn(folder).toFile();
        byte[] known = {};
        while (true) {
            pause(POLL_NANOS);
            // The plainest way to read it, since every node does so a hundred times a second.
            try (var in = new FileInputStream(file)) {
                byte[] text = in.readNBytes(Controls.MOST_BYTES);
                if (!Arrays.equals(text, known)) obey(Controls.parse(text));
                known = text;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Sleeps rather than parks: on the node's own threads, parking would swallow a wake-up meant for the node. */
    private static void pause(long nanos) {
        try {
            Thread.sleep(Duration.ofNanos(nanos));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
