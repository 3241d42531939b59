package io.kestrel.consensus.raft;

import static io.kestrel.model.Invariants.check;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.kestrel.consensus.folder.Checkpoint;
import io.kestrel.consensus.rejoin.Barrier;
import io.kestrel.consensus.rejoin.LogPoint;
import io.kestrel.consensus.seal.Sealer;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.io.LargeEntryLock;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Our log as JRaft's. It is kept for good, so a request to drop its beginning is a bug. */
final class LogAdapter implements LogStorage {
    private final SegmentLog log;
    private final Sealer sealer;
    private final BiConsumer<Barrier, LogPoint> onBarrier;
    private final LongConsumer beforeCutAfter;
    private final DurableIndexTracker durability;
    private final DamagePolicy damage;
    private final Consumer<LogPoint> onFlushed;
    private final Consumer<Throwable> onFatal;
    private final List<ConfigurationEntry> configurationsAtBoot = new ArrayList<>();

    LogAdapter(
            SegmentLog log,
            Sealer sealer,
            BiConsumer<Barrier, LogPoint> onBarrier,
            LongConsumer beforeCutAfter,
            DurableIndexTracker durability,
            DamagePolicy damage,
            Consumer<LogPoint> onFlushed,
            Consumer<Throwable> onFatal) {
        this.log = log;
        this.sealer = sealer;
        this.onBarrier = onBarrier;
        this.beforeCutAfter = beforeCutAfter;
        this.durability = durability;
        this.damage = damage;
        this.onFlushed = onFlushed;
        this.onFatal = onFatal;
    }

    /** Finds the changes of membership that the checkpoint does not cover. */
    void readAfter(Checkpoint checkpoint) {
        check(log.termAt(checkpoint.index()) == checkpoint.term(), "the checkpoint does not fit the repaired log");
        for (long index = checkpoint.index() + 1; index <= log.lastIndex(); index++) {
            var entry = log.entry(index, LargeEntryLock.SMALL_ENTRY_BYTES);
            if (entry == null) {
                requireReadable(index);
                continue;
            }
            if (entry.kind() == io.kestrel.log.batch.LogEntry.Kind.CONFIGURATION) {
                configurationsAtBoot.add(EntryCodec.configuration(index, entry.term(), EntryCodec.votersIn(entry)));
            }
            readIfBarrier(entry);
        }
        durability.onDiskEndsAt(new LogPoint(log.lastIndex(), log.termAt(log.lastIndex())));
    }

    private void requireReadable(long largeBatchIndex) {
        LargeEntryLock.holding(() -> log.entry(largeBatchIndex).index());
    }

    @Override
    public boolean init(LogStorageOptions options) {
        configurationsAtBoot.forEach(options.getConfigurationManager()::add);
        return true;
    }

    @Override
    public long getFirstLogIndex() {
        return 1;
    }

    @Override
    public long getLastLogIndex() {
        return log.lastIndex();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        long term = termAt(index);
        return term == 0
                ? null
                : new LazyEntry(index, term, () -> damage.read(() -> LazyEntry.Stored.read(log, index)));
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
        return termAt(index);
    }

    private long termAt(long index) {
        return Objects.requireNonNullElse(damage.read(() -> log.termAt(index)), DamagePolicy.UNREADABLE_TERM);
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        try {
            // The heap has room for one large entry, so a write ends with each.
            for (int from = 0, to = 1; to <= entries.size(); to++) {
                ByteBuffer data = entries.get(to - 1).getData();
                if (to < entries.size() && !EntryCodec.isOffHeap(data)) continue;
                try (var _ = EntryCodec.turnFor(data)) {
                    write(entries.subList(from, to));
                }
                from = to;
            }
            LogId id = entries.getLast().getId();
            LogPoint last = new LogPoint(id.getIndex(), id.getTerm());
            sealer.onLogEndsAt(last);
            durability.onDiskEndsAt(last);
            onFlushed.accept(last);
            return entries.size();
        } catch (RuntimeException | Error e) {
            onFatal.accept(e);
            return 0;
        }
    }

    private void write(List<LogEntry> entries) {
        var stored = entries.stream().map(EntryCodec::toStored).toList();
        stored.forEach(this::readIfBarrier);
        log.append(stored);
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        try {
            damage.awaitRepairFor(() -> {
                beforeCutAfter.accept(lastIndexKept);
                LogPoint last = new LogPoint(lastIndexKept, log.termAt(lastIndexKept));
                durability.onDiskEndsAt(last);
                sealer.onLogEndsAt(last);
                log.truncateAfter(lastIndexKept);
            });
            return true;
        } catch (RuntimeException | Error e) {
            onFatal.accept(e);
            return false;
        }
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        onFatal.accept(new IllegalStateException("Raft tried to drop the entries before " + firstIndexKept));
        return false;
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return truncatePrefix(nextLogIndex);
    }

    @Override
    public void shutdown() {}

    private void readIfBarrier(io.kestrel.log.batch.LogEntry entry) {
        if (entry.kind() != io.kestrel.log.batch.LogEntry.Kind.BARRIER) return;
        onBarrier.accept(Barrier.parse(entry.payload()), new LogPoint(entry.index(), entry.term()));
    }
}
