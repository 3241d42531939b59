package io.kestrel.node.salvage;

import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.LargeEntryLock;
import io.kestrel.log.read.DamagedLogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Copies one suffix of a log into a {@link CutFile}. What cannot be read is left out and marked, since that may be the reason for the cut. */
final class CutCopier {
    private final SegmentLog log;
    private final Path folder;
    private final Path draft;
    private CutFile.@Nullable Writer writer;
    private long firstPosition;
    private long lastPosition;
    private long lastTerm;
    private boolean skipped;

    CutCopier(SegmentLog log, Path folder) {
        this.log = log;
        this.folder = folder;
        draft = folder.resolve("draft.new");
    }

    /**
     * Returns once the copy would survive a power loss. Null if the suffix holds no batch. Doing it again gives the same file.
     *
     * @param committedIndex the log is known to have been committed this far
     * @param isReplaced whether the suffix gives way to other entries of the same history
     */
    @Nullable
    CutName copyAfter(long afterIndex, long committedIndex, boolean isReplaced) throws IOException {
        // Such a log is cut for its damage, maybe early on, and nothing before the break proves what was committed.
        long broken = log.repair().brokenAtIndex();
        long lastIndex = broken == 0 ? log.lastIndex() : broken - 1;
        long committed = broken == 0 ? committedIndex : 0;
        long namedIndex = 0;
        String hash = "";
        try {
            for (long index = afterIndex + 1; index <= lastIndex; index++) {
                if (!(copy(index) instanceof ChainHead head)) continue;
                if (index > committed && namedIndex != 0 && namedIndex <= committed) continue;
                namedIndex = index;
                hash = head.hash().toString();
            }
            if (writer == null) return null;
            if (skipped || broken != 0) writer.add(CutFile.GAP);
            writer.finish();
            UnsettledSuffix unsettled =
                    isReplaced && namedIndex > committed ? new UnsettledSuffix(afterIndex, lastTerm) : null;
            var state = namedIndex <= committed || unsettled != null ? CutName.State.UNCHECKED : CutName.State.KEPT;
            var name = new CutName(firstPosition, lastPosition, namedIndex, hash, unsettled, state);
            Disk.rename(draft, name.in(folder));
            Disk.syncOnce(() -> Disk.syncDirectory(folder));
            return name;
        } finally {
            if (writer != null) {
                writer.close();
                Files.deleteIfExists(draft);
            }
        }
    }

    /** The head after that entry, if it is a batch that extends the chain. */
    private @Nullable ChainHead copy(long index) throws IOException {
        try (var _ = LargeEntryLock.forEntryOf(Long.MAX_VALUE)) {
            LogEntry entry = log.entry(index);
            if (entry.kind() != LogEntry.Kind.BATCH) return null;
            Batch batch = Batch.parseChecksummed(entry.payload());
            if (!batch.head().equals(log.chainAt(index))) return null;
            if (writer == null) {
                Disk.createDirectory(folder);
                writer = new CutFile.Writer(draft);
                firstPosition = batch.firstPosition();
            }
            if (skipped) writer.add(CutFile.GAP);
            skipped = false;
            writer.add(entry.payload());
            lastPosition = batch.lastPosition();
            lastTerm = entry.term();
            return batch.head();
        } catch (DamagedLogException _) {
            skipped = true;
            return null;
        }
    }
}
