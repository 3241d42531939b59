package io.kestrel.index;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.keys.ClosedFilterCheck;
import io.kestrel.index.memtable.LogDigest;
import io.kestrel.index.rocks.IndexFolder;
import io.kestrel.index.rocks.IndexScrubber;
import io.kestrel.index.rocks.RocksStore;
import io.kestrel.index.tags.TagAudit;
import io.kestrel.log.batch.Batch;
import io.kestrel.log.batch.ChainHead;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks an index that is not in use: its checksums, and its contents against the log. It changes nothing. */
public final class ClosedIndexCheck {
    private final Path folder;
    private final List<String> problems;
    private final LogDigest digest = new LogDigest();
    private ChainHead digested = ChainHead.EMPTY;
    /** Null unless it is waiting for the log to reach its head. */
    private @Nullable ContentScan contents;

    /** Reads all of the index. */
    public ClosedIndexCheck(Path folder) {
        IndexFolder.requireUsablePath(folder);
        this.folder = folder;
        problems = new ArrayList<>(IndexScrubber.damagedFilesIn(folder));
        if (!problems.isEmpty() || !Files.exists(folder.resolve("CURRENT"))) return;
        try (var store = RocksStore.readOnly(folder, IndexOptions.SMALL);
                ContentScan scan = ContentScan.of(store, _ -> false)) {
            if (scan != null) readAll(store, scan);
            contents = scan;
            problems.addAll(TagAudit.ofClosed(folder, new IndexFiles(store, IndexOptions.SMALL)));
        } catch (DamagedIndexException damage) {
            problems.add(folder + ": " + damage.getMessage());
        }
    }

    private void readAll(RocksStore store, ContentScan scan) {
        IndexCheckpoint checkpoint =
                store.get(IndexCheckpoint.key(), value -> IndexCheckpoint.decode(Objects.requireNonNull(value)));
        try (var filter =
                new ClosedFilterCheck(folder, checkpoint, Runtime.getRuntime().maxMemory())) {
            scan.showNamesTo(filter::add);
            try {
                while (!scan.isOver()) scan.step();
            } finally {
                problems.addAll(filter.problems());
            }
        }
    }

    /** Where its files end, without reading the rest. Null if there are none, or they are damaged. */
    public static @Nullable ChainHead headOf(Path folder) {
        if (!Files.exists(folder.resolve("CURRENT"))) return null;
        try (var store = RocksStore.readOnly(folder, IndexOptions.SMALL);
                ContentScan scan = ContentScan.of(store, _ -> false)) {
            return scan == null ? null : scan.head();
        } catch (DamagedIndexException _) {
            return null;
        }
    }

    /** Takes the log's intact batches in order. After a gap it takes no more, since damage to the log is not the index's. */
    public void add(Batch batch) {
        if (contents == null || !digested.accepts(batch)) return;
        digest.add(batch);
        digested = batch.head();
        if (digested.isBefore(contents.head())) return;
        try {
            // An index that is ahead of the committed log may end on a batch that this disk has yet to be given.
            if (digested.equals(contents.head())) contents.requireDigest(digest.value());
        } catch (DamagedIndexException damage) {
            problems.add(folder + ": " + damage.getMessage());
        }
        contents = null;
    }

    /** If so, the log has lost its end, since the index's files hold only what the log had synced. */
    public boolean isAheadOf(ChainHead logEnd) {
        return contents != null && logEnd.isBefore(contents.head());
    }

    public List<String> problems() {
        return List.copyOf(problems);
    }
}
