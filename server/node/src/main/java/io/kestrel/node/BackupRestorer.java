package io.kestrel.node;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.folder.Lineage;
import io.kestrel.consensus.folder.RestoreMark;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fills an empty data folder with the batches of a backup, byte for byte, so that positions, timestamps and keys survive.
 * The folder gets no identity and no history: {@code init} gives it both. Unless {@link #finish} is reached, no node will start on it.
 */
public final class BackupRestorer implements AutoCloseable {

    private static final LogOptions LOG_OPTIONS =
            NodeSize.forThisProcess().log().forAnyNode();

    private static final int BYTES_PER_SYNC = Math.min(8 << 20, LOG_OPTIONS.segmentBytes() / 4);
    private static final Set<String> HARMLESS = Set.of("lock", "lost+found");

    private final FolderLock lock;
    private final RestoreMark mark;
    private final FormatFile format;
    private final SegmentLog log;
    private final List<LogEntry> unwritten = new ArrayList<>();
    private long unwrittenBytes;

    private BackupRestorer(FolderLock lock, RestoreMark mark, FormatFile format, SegmentLog log) {
        this.lock = lock;
        this.mark = mark;
        this.format = format;
        this.log = log;
    }

    /** @throws StartupException if the folder is in use or not empty */
    public static BackupRestorer begin(Path folder) throws IOException {
        requireEmpty(folder);
        FolderLock lock = FolderLock.acquire(folder.toAbsolutePath());
        try {
            var mark = new RestoreMark(folder);
            mark.begin();
            return new BackupRestorer(
                    lock,
                    mark,
                    FormatFile.inspect(folder, EntryFormat.NEWEST),
                    SegmentLog.open(folder.toAbsolutePath().resolve("log"), LOG_OPTIONS));
        } catch (RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    public void add(Batch batch) {
        format.raiseTo(EntryFormat.ofBatch(batch.bytes()));
        unwritten.add(new LogEntry(
                log.lastIndex() + unwritten.size() + 1, RestoreMark.TERM, LogEntry.Kind.BATCH, batch.bytes()));
        unwrittenBytes += batch.bytes().length;
        if (unwrittenBytes >= BYTES_PER_SYNC) write();
    }

    /** Removes what a restore that is closed has written. */
    public static void undo(Path folder) throws IOException {
        Path mark = folder.resolve("restored");
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.toList()) {
                if (!entry.equals(mark) && !entry.endsWith("lost+found")) Disk.deleteTree(entry);
            }
        }
        // It goes last, since it keeps a node from starting on the rest.
        Disk.syncDirectory(folder);
        new RestoreMark(folder).remove();
    }

    /**
     * Returns the end of the restored log, which is where the new history leaves the one that was backed up.
     *
     * @param parents the lineage of that one, if it is known to have one
     * @param parentDead the operator's word that it will never serve again
     */
    public ChainHead finish(UUID parent, @Nullable Lineage parents, boolean parentDead) {
        write();
        mark.finish(log, parent, parents, parentDead);
        return log.head();
    }

    /** The same for batches whose history is not known. */
    public ChainHead finish() {
        write();
        mark.finish(log);
        return log.head();
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            log.close();
        }
    }

    private void write() {
        if (unwritten.isEmpty()) return;
        // The log would wait for room, as a running node should. A command should say so and end.
        if (!log.hasRoom()) throw new StartupException("The disk is full. Make room, and restore again.");
        log.append(List.copyOf(unwritten));
        unwritten.clear();
        unwrittenBytes = 0;
    }

    private static void requireEmpty(Path folder) throws IOException {
        if (!Files.exists(folder)) return;
        try (Stream<Path> entries = Files.list(folder)) {
            if (entries.allMatch(entry -> HARMLESS.contains(entry.getFileName().toString()))) return;
        }
        throw new StartupException(
                folder
                        + " is not empty, and a restore overwrites nothing. Move its contents somewhere safe, or choose another folder.");
    }
}
