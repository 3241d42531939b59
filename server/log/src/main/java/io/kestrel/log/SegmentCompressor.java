package io.kestrel.log;

import io.kestrel.log.compress.CompressedFileWriter;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.PageCache;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.repair.LogRepair;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.Segment;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.SegmentFile;
import io.kestrel.log.segment.SegmentReader;
import io.kestrel.log.segment.SegmentRewrite;
import io.kestrel.log.segment.SegmentScan;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CancellationException;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rewrites finished segments of a running log in the compressed form, for one thread. The plain file goes only once the new one
 * has been read back from the disk, and every entry in it has been held against the log.
 */
public final class SegmentCompressor {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCompressor.class);

    public sealed interface Outcome {
        record Compressed(long plainBytes, long storedBytes) implements Outcome {}

        record CompressedAlready() implements Outcome {}

        /** The segment is damaged, or is no longer a finished one. It is as it was. */
        record Declined() implements Outcome {}
    }

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final DamageList damage;
    private final LogRepair repair;
    private volatile boolean closed;

    SegmentCompressor(SegmentCatalog catalog, LogReader reader, DamageList damage, LogRepair repair) {
        this.catalog = catalog;
        this.reader = reader;
        this.damage = damage;
        this.repair = repair;
    }

    /** The segments that end by {@code index}, oldest first, in either form. The one that is being written is never among them. */
    public List<Segment> finishedBy(long index) {
        List<Segment> all = catalog.segments();
        int count = all.size() - 1;
        while (count > 0 && all.get(count).firstIndex() - 1 > index) count--;
        return all.subList(0, count);
    }

    /** Whether there is little to gain: it is in the compressed form, or holds mostly compressed batches or random data. */
    public boolean isCompact(Segment segment, LongConsumer onBytesRead) throws IOException {
        try (var file = SegmentFile.open(segment.file(catalog.directory))) {
            return file.isCompressed()
                    || !CompressedFileWriter.wouldShrink(
                            (offset, length) -> {
                                onBytesRead.accept(length);
                                byte[] bytes = new byte[length];
                                return Arrays.copyOf(bytes, file.read(offset, bytes, 0));
                            },
                            file.size());
        } catch (IOException e) {
            // An attempt to compress it reports the damage.
            if (e instanceof NoSuchFileException || Disk.isUnreadable(e)) return false;
            throw e;
        }
    }

    /**
     * After any failure, a full disk included, the segment is whole in one form or the other.
     *
     * @param onBytesRead may block to slow this, or throw to end it
     * @throws CancellationException if the log is closed meanwhile
     */
    public synchronized Outcome compress(Segment segment, LongConsumer onBytesRead) throws IOException {
        requireOpen();
        return rewrite(segment, bytes -> {
            requireOpen();
            onBytesRead.accept(bytes);
        });
    }

    /** Waits for work in progress to end. Otherwise it could touch the files of a log that has been opened again. */
    void close() {
        closed = true;
        synchronized (this) {
            LOG.debug("Nothing in {} is being compressed", catalog.directory);
        }
    }

    private void requireOpen() {
        if (closed) throw new CancellationException("the log is closed");
    }

    private Outcome rewrite(Segment segment, LongConsumer onBytesRead) throws IOException {
        long truncations = catalog.truncationsOnceSettled();
        SegmentCatalog.Span span = catalog.ofIndex(segment.firstIndex());
        if (!span.segment().equals(segment) || span.next() == null || damage.has(segment))
            return new Outcome.Declined();
        Path file = segment.file(catalog.directory);
        // It stays open to the end, so that the old file's blocks are freed outside of any lock.
        try (var old = SegmentFile.open(file)) {
            if (old.isCompressed()) return new Outcome.CompressedAlready();
            var ends = new FinishedSegment(
                    reader.fingerprint(segment.firstIndex() - 1, LogReader.Proof.REQUIRED),
                    reader.fingerprint(catalog.lastIndexOf(span), LogReader.Proof.REQUIRED));
            try (var rewrite = SegmentRewrite.toCompress(file)) {
                long storedBytes = write(file, rewrite.draft(), onBytesRead);
                if (holdsTheSegment(rewrite.draft(), ends, onBytesRead)) {
                    return replace(span, rewrite, truncations)
                            ? new Outcome.Compressed(old.storedBytes(), storedBytes)
                            : new Outcome.Declined();
                }
            }
        } catch (NoSuchFileException | EOFException e) {
            LOG.debug("{} cannot be read to its end", file, e);
        } catch (DamagedLogException | NoSuchElementException e) {
            return new Outcome.Declined();
        }
        // Most likely the plain file is damaged, or its offset index. A scrub reports the one and repairs the other.
        if (catalog.truncations() == truncations) {
            LOG.warn("{} could not be compressed so that it matched the log, and stays as it is", file);
            repair.scrub(segment.firstIndex(), onBytesRead);
        }
        return new Outcome.Declined();
    }

    private static long write(Path file, Path draft, LongConsumer onBytesRead) throws IOException {
        try (FileChannel out = Disk.openForWriting(draft);
                var in = SegmentReader.pastTheCache(file, onBytesRead)) {
            long storedBytes = CompressedFileWriter.write(
                            (offset, length) ->
                                    in.bytesAt(offset, length) instanceof byte[] bytes ? bytes : new byte[0],
                            in.size(),
                            out)
                    .storedBytes();
            Disk.syncOnce(() -> out.force(true));
            PageCache.forget(draft);
            return storedBytes;
        }
    }

    /**
     * The hash chain vouches for the events, from the log's head before the segment to its head after it. The offset index
     * vouches for the terms and the other entries, and for the offsets by which reads will find them all.
     */
    private boolean holdsTheSegment(Path draft, FinishedSegment ends, LongConsumer onBytesRead) throws IOException {
        SegmentScan scan = SegmentScan.ofDraft(
                draft, ends.segment(), ends.before(), ends.last().index(), onBytesRead);
        catalog.awaitOffsetIndex();
        return !scan.isDamaged()
                && scan.brokenAtIndex() == 0
                && ends.last().equals(scan.end())
                && scan.matchesOffsetIndex(catalog.directory);
    }

    private boolean replace(SegmentCatalog.Span span, SegmentRewrite rewrite, long truncations) throws IOException {
        Segment segment = span.segment();
        catalog.rewriting.lock();
        try {
            if (catalog.truncations() != truncations || !span.equals(catalog.ofIndex(segment.firstIndex())))
                return false;
            rewrite.commit(catalog.directory);
            catalog.files.forget(segment);
            return true;
        } finally {
            catalog.rewriting.unlock();
        }
    }
}
