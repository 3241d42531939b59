package io.kestrel.node;

import io.kestrel.consensus.folder.FormatFile;
import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryFormat;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.segment.LogOptions;
import io.kestrel.model.StartupException;
import io.kestrel.node.config.NodeSize;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Appends entries in bulk to the log of a folder on which no node runs. */
public final class LogFiller implements AutoCloseable {
    private static final LogOptions LOG_OPTIONS =
            NodeSize.forThisProcess().log().forAnyNode();
    private static final int BYTES_PER_SYNC = Math.min(8 << 20, LOG_OPTIONS.segmentBytes() / 4);

    private final FormatFile format;
    private final SegmentLog log;
    private final List<LogEntry> unwritten = new ArrayList<>();
    private long unwrittenBytes;

    public LogFiller(Path dataFolder, Path logFolder) {
        format = FormatFile.inspect(dataFolder, EntryFormat.NEWEST);
        log = SegmentLog.open(logFolder.toAbsolutePath(), LOG_OPTIONS);
        log.failWhenFull();
    }

    public long nextIndex() {
        return log.lastIndex() + unwritten.size() + 1;
    }

    public void add(LogEntry entry) {
        format.raiseTo(AgreedFormat.of(entry));
        unwritten.add(entry);
        unwrittenBytes += entry.payload().length;
        if (unwrittenBytes >= BYTES_PER_SYNC) written();
    }

    /** The log, once all that was added is synced. */
    public SegmentLog written() {
        if (unwritten.isEmpty()) return log;
        if (!log.hasRoom()) throw new StartupException("The disk is full. Make room, and run this again.");
        log.append(List.copyOf(unwritten));
        unwritten.clear();
        unwrittenBytes = 0;
        return log;
    }

    @Override
    public void close() {
        log.close();
    }
}
