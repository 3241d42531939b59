package io.kestrel.index.tags;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import io.kestrel.log.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes a {@link Run}, a few entries at a time. The file gets its name only once it is whole and synced. */
public final class RunWriter implements Closeable {
    static final String DRAFT_SUFFIX = ".new";

    /** One look-up in a hundred passes such a filter in vain. The oldest run has most of the names, and so takes most of the memory. */
    private static final int FILTER_BITS_OF_OLDEST = 10;
    /** One in a thousand. A look-up asks about ten of these. */
    private static final int FILTER_BITS = 16;
    /** So that the log's syncs never queue behind much of this. */
    private static final int BYTES_BETWEEN_SYNCS = 4 << 20;

    private final Path folder;
    private final Span span;
    private final Summaries source;
    private final int filterBits;
    private final FileChannel channel;

    private final TypeCounts summary = new TypeCounts();
    private final Varints.Writer encoded = new Varints.Writer();
    private final SummaryBlock block = new SummaryBlock();
    private final Fences blockFences = new Fences();
    private final Fences partitionFences = new Fences();
    private final List<RunPartition> partitions = new ArrayList<>();

    private byte[] previous = {};
    private int previousLength;
    // Of the partition that is being filled.
    private byte[] buffer = {};
    private int buffered;
    private long[] hashes = new long[64];
    private int names;

    private long written;
    private long synced;
    private long digest;

    /** @param isOldest whether the span begins where the log does */
    public RunWriter(Path folder, Span span, boolean isOldest, Summaries source) throws IOException {
        this.folder = folder;
        this.span = span;
        this.source = source;
        this.filterBits = isOldest ? FILTER_BITS_OF_OLDEST : FILTER_BITS;
        Disk.deleteTree(draft());
        this.channel = Disk.openForWriting(draft());
    }

    /** Returns false once the source has no more. */
    public boolean copy(int entries) throws IOException {
        for (int i = 0; i < entries; i++) {
            if (!source.next()) return false;
            summary.clear();
            source.addTo(summary);
            if (summary.size() > 0) add(source.name(), source.nameLength());
        }
        return true;
    }

    private void add(byte[] name, int length) throws IOException {
        int shared = Arrays.mismatch(previous, 0, previousLength, name, 0, length);
        check(
                shared >= 0
                        && shared < length
                        && (shared == previousLength || Byte.compareUnsigned(previous[shared], name[shared]) < 0),
                "the names of a run of tag summaries are out of order");
        summary.writeTo(encoded.clear());
        if (block.isEmpty() || !block.add(name, length, shared, encoded)) {
            beginBlock(Arrays.copyOf(name, shared + 1));
            block.add(name, length, shared, encoded);
        }

        long hash = PartitionFilter.hash(name, length);
        if (names == hashes.length) hashes = Arrays.copyOf(hashes, 2 * names);
        hashes[names++] = hash;
        for (int row = 0; row < summary.size(); row++)
            digest += ContentDigest.join(hash, summary.code(row)) * summary.count(row);

        if (length > previous.length) previous = Arrays.copyOf(previous, length);
        System.arraycopy(name, shared, previous, shared, length - shared);
        previousLength = length;
    }

    private void beginBlock(byte[] fence) throws IOException {
        endBlock();
        if (buffered >= RunPartition.USUAL_BLOCK_BYTES) endPartition();
        if (blockFences.isEmpty()) partitionFences.add(fence, pagesWritten());
        blockFences.add(fence, buffered);
    }

    private void endBlock() {
        if (block.isEmpty()) return;
        int length = block.bytes();
        block.moveTo(roomFor(length), buffered);
        seal(length);
    }

    private void endPartition() throws IOException {
        if (buffered == 0) return;
        byte[] fences = blockFences.take(buffered);
        byte[] filter = PartitionFilter.of(hashes, names, filterBits);
        partitions.add(new RunPartition(written, buffered, fences.length, filter.length));
        for (byte[] section : List.of(fences, filter)) {
            System.arraycopy(section, 0, roomFor(section.length), buffered, section.length);
            seal(section.length);
        }
        int end = Sections.wholePages(buffered);
        Arrays.fill(roomFor(end - buffered), buffered, end, (byte) 0);
        Disk.write(channel, written, buffer, end);
        written += end;
        buffered = 0;
        names = 0;
        if (written - synced >= BYTES_BETWEEN_SYNCS) sync();
    }

    private byte[] roomFor(int length) {
        int needed = buffered + length;
        if (needed > buffer.length) buffer = Arrays.copyOf(buffer, needed + needed / 2);
        return buffer;
    }

    private void seal(int length) {
        Sections.seal(buffer, buffered, length, span.fingerprint() + written + buffered);
        buffered += length;
    }

    private int pagesWritten() {
        return Math.toIntExact(written / Sections.PAGE_BYTES);
    }

    private void sync() throws IOException {
        Disk.syncOnce(() -> channel.force(false));
        synced = written;
    }

    long bytesWritten() {
        return written;
    }

    /** See {@link RunFooter}. */
    long digest() {
        return digest;
    }

    /** Once the source has no more. Returns the file, which now survives a power loss. */
    public Path finish() throws IOException {
        endBlock();
        endPartition();
        byte[] footer = new RunFooter(span, digest, partitionFences.take(pagesWritten()), partitions).encode();
        Sections.seal(footer, 0, footer.length, written);
        Disk.write(channel, written, footer);
        sync();
        Path file = folder.resolve(span.fileName());
        Disk.rename(draft(), file);
        Disk.syncDirectory(folder);
        return file;
    }

    private Path draft() {
        return folder.resolve(span.fileName() + DRAFT_SUFFIX);
    }

    /** What is unfinished is deleted. */
    @Override
    public void close() throws IOException {
        channel.close();
        Disk.deleteTree(draft());
    }
}
