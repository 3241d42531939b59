package io.kestrel.node.tree;

import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read replica's log. An entry is synced before it is served or handed on: if the voters are lost and this folder is promoted, it may
 * be the only copy of what a reader has seen. The writing has a thread of its own, so that a full or hung disk holds up no stop.
 */
final class ReplicaLog implements AutoCloseable {
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    record Received(LogEntry entry, Fingerprint fingerprint) {}

    private record Delivery(List<Received> entries, Thread waiter) {}

    private final SegmentLog log;
    private final AgreedFormat format;
    private final long mostBytes;
    private final Loop writer;
    private volatile @Nullable Delivery unwritten;
    /** The last delivery, if it was small. Children ask for it next. */
    private volatile List<Received> newest = List.of();

    private volatile Fingerprint tip;

    ReplicaLog(SegmentLog log, AgreedFormat format, long mostBytes, Consumer<Throwable> onFatal) {
        this.log = log;
        this.format = format;
        this.mostBytes = mostBytes;
        this.tip = log.fingerprintAt(log.lastIndex());
        this.writer = new Loop("replica-writer", this::write, onFatal);
    }

    void start() {
        writer.start();
    }

    Fingerprint tip() {
        return tip;
    }

    /** The last entry that it has dropped, or 0. */
    long startIndex() {
        return log.start().index();
    }

    /** See {@link FeedSource#fetch}. */
    @Nullable
    CompletableFuture<?> fetch(long index) {
        if (index > startIndex()) return null;
        CompletableFuture<?> fetch = log.prefix().entries().fetchEntry(index);
        return fetch.state() == Future.State.SUCCESS ? null : fetch;
    }

    /** Blocks until they are synced, and says whether they are. After false, nothing more may be added. */
    boolean add(List<Received> entries, BooleanSupplier isStopping) {
        for (Received received : entries) format.raiseTo(AgreedFormat.of(received.entry));
        unwritten = new Delivery(entries, Thread.currentThread());
        writer.wake();
        while (unwritten != null && !isStopping.getAsBoolean()) LockSupport.parkNanos(LOOK_NANOS);
        return unwritten == null;
    }

    /** The entry that said so is never applied again, so a node that has lost its file {@code format} must be told. */
    void learnFormat(int agreed) {
        format.raiseTo(agreed);
        if (!format.isSaved()) writer.signal();
    }

    Fingerprint fingerprintAt(long index) {
        Fingerprint last = tip;
        if (index == last.index()) return last;
        return inMemory(index) instanceof Received received ? received.fingerprint : log.fingerprintAt(index);
    }

    /** See {@link FeedSource#entry}. */
    @Nullable
    LogEntry entry(long index, long mostBytes) {
        if (!(inMemory(index) instanceof Received received)) return log.entry(index, mostBytes);
        LogEntry entry = received.entry;
        return entry.kind() == LogEntry.Kind.BATCH && entry.payload().length > mostBytes ? null : entry;
    }

    EntryPiece piece(long index, int offset, int mostBytes) {
        return inMemory(index) instanceof Received received
                ? EntryPiece.of(received.entry, offset, mostBytes)
                : log.piece(index, offset, mostBytes);
    }

    private @Nullable Received inMemory(long index) {
        List<Received> kept = newest;
        long offset = kept.isEmpty() ? -1 : index - kept.getFirst().entry.index();
        return offset >= 0 && offset < kept.size() ? kept.get((int) offset) : null;
    }

    private long write() {
        if (unwritten instanceof Delivery(List<Received> entries, Thread waiter)) {
            log.append(entries.stream().map(Received::entry).toList());
            newest = bytesOf(entries) < mostBytes / 2 ? entries : List.of();
            tip = entries.getLast().fingerprint;
            unwritten = null;
            LockSupport.unpark(waiter);
        }
        saveFormat();
        return format.isSaved() ? Loop.UNTIL_SIGNALLED : LOOK_NANOS;
    }

    private void saveFormat() {
        try {
            format.save();
        } catch (UncheckedIOException e) {
            // The next write tries again.
            if (!Disk.isFull(Objects.requireNonNull(e.getCause()))) throw e;
        }
    }

    private static long bytesOf(List<Received> entries) {
        long bytes = 0;
        for (Received received : entries) bytes += Fingerprint.MOST_BYTES + received.entry.payload().length;
        return bytes;
    }

    @Override
    public void close() {
        writer.closeWithin(Duration.ofSeconds(2));
    }
}
