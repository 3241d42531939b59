package io.kestrel.log.write;

import io.kestrel.log.batch.Fingerprint;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The entries that may lie beyond the log's last, where the disk cannot be read. They count as lost. But the fault may pass, so
 * the disk says nothing of a loss until the log is about to change: until then, each start judges it anew.
 */
public final class HiddenEnd {
    private final Path directory;
    private final SyncMark mark;
    private final DiskReserve reserve;
    private volatile @Nullable Fingerprint last;

    /** @param last null if nothing can be hidden */
    public HiddenEnd(Path directory, SyncMark mark, DiskReserve reserve, @Nullable Fingerprint last) {
        this.directory = directory;
        this.mark = mark;
        this.reserve = reserve;
        this.last = last;
    }

    public boolean mayComeBack() {
        return last != null;
    }

    /** Must come before any write that could destroy them, or put other entries in their places. */
    public synchronized void giveUp() throws IOException {
        if (!(last instanceof Fingerprint entry)) return;
        reserve.releaseReserve();
        new DataLossMarker(directory).write(entry.index() + 1);
        forget();
    }

    /** From now on the mark says where the log ends. */
    public synchronized void forget() throws IOException {
        if (!(last instanceof Fingerprint entry)) return;
        mark.raiseTo(entry);
        last = null;
    }
}
