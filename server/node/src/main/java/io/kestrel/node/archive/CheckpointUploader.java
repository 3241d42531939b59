package io.kestrel.node.archive;

import io.kestrel.archive.Archive;
import io.kestrel.archive.ArchivedIndex;
import io.kestrel.archive.ArchivedIndexes;
import io.kestrel.index.EventIndex;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.io.Disk;
import io.kestrel.node.config.ArchiveOptions;
import io.kestrel.node.config.NodeConfig;
import io.kestrel.node.copy.ListedFile;
import io.kestrel.node.state.LocalState;
import io.kestrel.node.work.Loop;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Now and then puts a checkpoint of this voter's index into the archive, if this is the voter that uploads. It has a thread of
 * its own, since a first checkpoint may take hours, and the log must not wait for that.
 */
final class CheckpointUploader implements AutoCloseable {
    private static final int LOOKS_PER_INTERVAL = 60;

    private final NodeConfig config;
    private final ArchiveOptions options;
    private final LocalState state;
    private final ArchiveHealth health;
    private final Supplier<@Nullable Archive> archive;
    /** Holds hard links to the index's files while they are uploaded. */
    private final Path links;

    private final Loop loop;
    private volatile boolean closed;

    CheckpointUploader(
            NodeConfig config,
            ArchiveOptions options,
            LocalState state,
            ArchiveHealth health,
            Supplier<@Nullable Archive> archive) {
        this.config = config;
        this.options = options;
        this.state = state;
        this.health = health;
        this.archive = archive;
        links = config.folder().resolve("index.archiving");
        loop = new Loop("archiver-index", this::turn, error -> health.onFailure(ArchiveHealth.Part.INDEX, error));
    }

    void start() {
        loop.start();
    }

    @Override
    public void close() {
        closed = true;
        loop.closeWithin(Archiver.TIME_TO_STOP);
    }

    private long turn() {
        try {
            Disk.deleteTree(links);
            if (health.uploads()
                    && archive.get() instanceof Archive open
                    && state.indexer().index() instanceof EventIndex index
                    && isDue(open.indexes().list(), index)
                    && hasLog(open)) upload(index, open);
            health.onSuccess(ArchiveHealth.Part.INDEX);
        } catch (IOException | RuntimeException failure) {
            if (state.readiness().isReady()) health.onFailure(ArchiveHealth.Part.INDEX, failure);
        }
        return Math.max(
                options.interval().toNanos(), options.checkpointInterval().toNanos() / LOOKS_PER_INTERVAL);
    }

    private boolean isDue(List<ArchivedIndex> stored, EventIndex index) {
        if (stored.isEmpty()) return index.flushedThrough() > 0;
        // A clock that was far ahead must not put the next one off.
        long ageMillis = Math.abs(config.clock().millis() - stored.getLast().takenMillis());
        return index.flushedThrough() > stored.getLast().end().position()
                && ageMillis >= options.checkpointInterval().toMillis();
    }

    /** An archive that has vanished has no checkpoint either, so one would be due at once, and go into the empty place. */
    private static boolean hasLog(Archive archive) throws IOException {
        return archive.log().markedEnd() > 0;
    }

    private void upload(EventIndex index, Archive open) throws IOException {
        ArchivedIndexes indexes = open.indexes();
        Set<ArchivedIndex.File> stored = indexes.storedFrom(config.id());
        requireWanted(index);
        // A name of its own, since this thread may outlast its runtime.
        Path folder = Files.createDirectories(links).resolve(UUID.randomUUID().toString());
        try {
            if (!(index.checkpointTo(folder) instanceof ChainHead end)) return;
            List<ArchivedIndex.File> files = filesIn(folder);
            for (ArchivedIndex.File file : files) {
                requireWanted(index);
                if (stored.contains(file)) continue;
                if (!hasLog(open)) return;
                put(folder, file, index, indexes);
            }
            if (!hasLog(open)) return;
            indexes.publish(new ArchivedIndex(end, config.clock().millis(), config.id()), files);
        } finally {
            Disk.deleteTree(folder);
        }
        requireWanted(index);
        indexes.thinOut(config.id());
    }

    private void put(Path folder, ArchivedIndex.File file, EventIndex index, ArchivedIndexes indexes)
            throws IOException {
        Path path = folder.resolve(file.name());
        // Later checkpoints share this file, so damage in it would spoil them all.
        EventIndex.requireSoundFile(path);
        try (var channel = FileChannel.open(path)) {
            indexes.put(config.id(), file, (offset, length) -> {
                requireWanted(index);
                return ByteSource.of(channel).read(offset, length);
            });
        }
    }

    private static List<ArchivedIndex.File> filesIn(Path folder) throws IOException {
        List<ArchivedIndex.File> files = new ArrayList<>();
        try (Stream<Path> paths = Files.list(folder)) {
            for (Path path : paths.sorted().toList()) {
                ListedFile file = ListedFile.of(path);
                files.add(new ArchivedIndex.File(file.name(), file.bytes(), file.endChecksum()));
            }
        }
        return files;
    }

    /** The links keep on the disk what compaction has since replaced, so they go if it is full. */
    private void requireWanted(EventIndex index) {
        if (closed) throw new CancellationException("this node is stopping");
        if (!state.log().hasRoom()) throw new CancellationException("this disk is full");
        if (!state.readiness().isReady() || index.damage() != null)
            throw new CancellationException("this node is not ready");
    }
}
