package io.kestrel.consensus.raft;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.kestrel.log.SegmentLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * A replicator reads the log under its lock. Stepping down waits for that lock under the node's, which a vote needs. So whatever
 * may need the disk is read on another thread, and a replicator that holds the node up gives the read up. Its request then
 * fails as if the log were damaged, and is never sent. A read that is merely slow is waited for.
 */
final class ReplicatorReads {
    private static final Duration PATIENCE = Duration.ofMillis(50);
    private static final ExecutorService READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("replicator-read-", 1).daemon().factory());

    private final SegmentLog log;
    private final JRaftInternals node;

    ReplicatorReads(SegmentLog log, JRaftInternals node) {
        this.log = log;
        this.node = node;
    }

    long term(long index) {
        return log.hasTermInMemory(index)
                ? node.logManager().getTerm(index)
                : read(() -> node.logManager().getTerm(index), DamagePolicy.UNREADABLE_TERM);
    }

    /** None at the log's end. From the disk it takes all that still fit the request, so that threads change once for each. */
    List<LogEntry> entriesFrom(long index, int mostEntries, int enoughBytes) {
        if (log.hasTermInMemory(index)) {
            LogEntry entry = node.logManager().getEntry(index);
            if (entry == null) return List.of();
            if (!(entry instanceof LazyEntry)) return List.of(entry);
        }
        return read(
                () -> load(index, mostEntries, enoughBytes),
                List.of(new LazyEntry(index, DamagePolicy.UNREADABLE_TERM, () -> null)));
    }

    private List<LogEntry> load(long index, int mostEntries, int enoughBytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (long bytes = 0; bytes < enoughBytes && entries.size() < mostEntries; ) {
            LogEntry entry = node.logManager().getEntry(index + entries.size());
            if (entry == null) break;
            entries.add(entry);
            if (entry.getType() != EntryType.ENTRY_TYPE_DATA) break;
            bytes += entry.getData().remaining();
        }
        return entries;
    }

    <T> T read(Supplier<T> reading, T ifGivenUp) {
        Future<T> read = READERS.submit(reading::get);
        while (true) {
            try {
                return read.get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                if (node.isHeldUpFor(PATIENCE) && !read.isDone()) return ifGivenUp;
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                return ifGivenUp;
            } catch (ExecutionException failure) {
                if (failure.getCause() instanceof Error error) throw error;
                throw failure.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failure);
            }
        }
    }
}
