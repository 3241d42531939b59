package io.kestrel.node.tree;

import io.kestrel.consensus.raft.AgreedFormat;
import io.kestrel.log.SegmentLog;
import io.kestrel.log.batch.EntryPiece;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.batch.LogEntry;
import io.kestrel.log.io.Disk;
import io.kestrel.node.work.Loop;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A read replica's log, with the newest entries still in memory. They are served and handed on at once, and written a
 * few times a second: a majority of the voters has them already, so nobody waits for this disk.
 */
final class ReplicaLog implements AutoCloseable {
    private static final long WRITE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A full or hung disk must not hold up a stop for longer. */
    private static final long LAST_WRITE_NANOS = TimeUnit.SECONDS.toNanos(2);

    record Received(LogEntry entry, Fingerprint fingerprint) {}

    private final SegmentLog log;
    private final AgreedFormat format;
    private final long mostBytes;
    private final Loop writer;
    private final List<Received> unwritten = new ArrayList<>();
    private volatile long unwrittenBytes;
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

    boolean isFull() {
        return unwrittenBytes >= mostBytes;
    }

    void add(List<Received> entries) {
        for (Received received : entries) format.raiseTo(AgreedFormat.of(received.entry));
        synchronized (this) {
            unwritten.addAll(entries);
            unwrittenBytes += bytesOf(entries);
            tip = entries.getLast().fingerprint;
        }
        if (isHalfFull()) writer.wake();
        else writer.signal();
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

    private synchronized @Nullable Received inMemory(long index) {
        long offset =
                unwritten.isEmpty() ? -1 : index - unwritten.getFirst().entry.index();
        return offset >= 0 && offset < unwritten.size() ? unwritten.get((int) offset) : null;
    }

    private long write() {
        List<Received> entries;
        synchronized (this) {
            entries = List.copyOf(unwritten);
        }
        if (entries.isEmpty() && format.isSaved()) return Loop.UNTIL_SIGNALLED;
        if (!entries.isEmpty()) log.append(entries.stream().map(Received::entry).toList());
        saveFormat();
        synchronized (this) {
            unwritten.subList(0, entries.size()).clear();
            unwrittenBytes -= bytesOf(entries);
        }
        return isHalfFull() ? Loop.AGAIN : WRITE_EVERY_NANOS;
    }

    private void saveFormat() {
        try {
            format.save();
        } catch (UncheckedIOException e) {
            // The next write tries again.
            if (!Disk.isFull(Objects.requireNonNull(e.getCause()))) throw e;
        }
    }

    private boolean isHalfFull() {
        return unwrittenBytes >= mostBytes / 2;
    }

    private static long bytesOf(List<Received> entries) {
        long bytes = 0;
        for (Received received : entries) bytes += Fingerprint.MOST_BYTES + received.entry.payload().length;
        return bytes;
    }

    /** Writes the rest first. If the voters are lost and this folder is promoted, it may be the only copy. */
    @Override
    public void close() {
        long beganNanos = System.nanoTime();
        while (unwrittenBytes > 0 && System.nanoTime() - beganNanos < LAST_WRITE_NANOS) {
            writer.wake();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        writer.close();
    }
}
