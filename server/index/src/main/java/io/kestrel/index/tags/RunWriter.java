package io.kestrel.index.tags;

import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.rocks.CheckedFiles;
import io.kestrel.log.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run}, a few entries at a time. The file gets its name only once it is whole and synced. */
public final class RunWriter implements Closeable {
    static final String DRAFT_SUFFIX = ".new";

    /** One look-up in a hundred passes such a filter in vain. The oldest run has most of the names, and so takes most of the memory. */
    private static final int FILTER_BITS_OF_OLDEST = 10;
    /** One in a thousand. A look-up asks about ten of these. */
    private static final int FILTER_BITS = 16;
    /** So that the log's syncs never queue behind much of this. */
    private static final int BYTES_BETWEEN_SYNCS = 4 << 20;

    /** A build saves its place each time it has written so many times that place's size. */
    private static final int BYTES_PER_PLACE_BYTE = 64;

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

    /** Of the entries since it began or resumed. */
    private long digestOfEntries;

    /** Null until the file is whole. */
    private @Nullable RunCheck readingBack;

    /** How much is written when the {@link BuildPlace} is next saved. */
    private long nextPlaceAt = Long.MAX_VALUE;

    private boolean hasPlace;

    /** The fence of the first block after a resumption, since the name before that is not known. */
    private byte @Nullable [] resumedAt;

    /** @param isOldest whether the span begins where the log does */
    public RunWriter(Path folder, Span span, boolean isOldest, Summaries source) throws IOException {
        this(folder, span, isOldest, source, null);
    }

    private RunWriter(Path folder, Span span, boolean isOldest, Summaries source, @Nullable BuildPlace place)
            throws IOException {
        this.folder = folder;
        this.span = span;
        this.source = source;
        this.filterBits = isOldest ? FILTER_BITS_OF_OLDEST : FILTER_BITS;
        if (place == null) Disk.deleteTree(draft());
        else resumeAt(place);
        this.channel = Disk.openForWriting(draft());
    }

    /** For the one run of an index that is not in use. It deletes any others. */
    public static RunWriter inPlaceOfAll(Path folder, Span span, Summaries source) throws IOException {
        new RunFolder(folder).deleteAllBut(new Chain(List.of(), span.after()), span.after());
        return new RunWriter(folder, span, true, source);
    }

    /** For an oldest run that may take hours. It goes on where an earlier one for the same span had got to. */
    static RunWriter resumable(Path folder, Span span, StoredSummaries source) throws IOException {
        BuildPlace place = BuildPlace.of(span, folder);
        Path draft = draftOf(span, folder);
        if (place != null && (!Files.exists(draft) || Files.size(draft) < place.bytes())) place = null;
        if (place == null) BuildPlace.dropFrom(folder);
        else source.beginAt(place.nextName());
        var writer = new RunWriter(folder, span, true, source, place);
        writer.nextPlaceAt = writer.written + BYTES_BETWEEN_SYNCS;
        return writer;
    }

    private void resumeAt(BuildPlace place) {
        partitions.addAll(place.footer().partitions());
        partitionFences.addAll(place.footer().fences());
        digest = place.footer().digest();
        written = place.bytes();
        synced = written;
        resumedAt = place.nextName();
        hasPlace = true;
    }

    private void savePlace(byte[] nextName) throws IOException {
        if (synced < written) sync();
        int bytes = new BuildPlace(written, nextName, footer()).saveIn(folder);
        hasPlace = true;
        nextPlaceAt = written + Math.max(BYTES_BETWEEN_SYNCS, (long) BYTES_PER_PLACE_BYTE * bytes);
    }

    private RunFooter footer() {
        return new RunFooter(span, digest, partitionFences.encode(pagesWritten()), partitions);
    }

    /** Returns false once the source has no more. */
    public boolean copy(int entries) throws IOException {
        for (int i = 0; i < entries; i++) {
            if (readingBack != null || !source.next()) return false;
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
            beginBlock(previousLength == 0 && resumedAt != null ? resumedAt : Arrays.copyOf(name, shared + 1));
            block.add(name, length, shared, encoded);
        }

        long hash = PartitionFilter.hash(name, length);
        if (names == hashes.length) hashes = Arrays.copyOf(hashes, 2 * names);
        hashes[names++] = hash;
        digest += RunCheck.ofCounts(hash, summary);
        digestOfEntries += RunCheck.ofEntry(hash, summary);

        if (length > previous.length) previous = Arrays.copyOf(previous, length);
        System.arraycopy(name, shared, previous, shared, length - shared);
        previousLength = length;
    }

    private void beginBlock(byte[] fence) throws IOException {
        endBlock();
        if (buffered >= RunPartition.USUAL_BLOCK_BYTES) endPartition();
        if (written >= nextPlaceAt) savePlace(fence);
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

    /**
     * Once the source has no more. Returns false once all of the file has been read back.
     *
     * @throws DamagedIndexException if it does not say what the source did
     */
    boolean readBack(int entries) throws IOException {
        try {
            if (readingBack == null) {
                writeEnd();
                readingBack = new RunCheck(
                        Run.open(draft()), digest, digestOfEntries, Objects.requireNonNullElse(resumedAt, new byte[0]));
            }
            return readingBack.step(entries);
        } catch (DamagedRunException e) {
            dropPlace();
            throw new IOException("a new run does not read back", e);
        }
    }

    private void writeEnd() throws IOException {
        endBlock();
        endPartition();
        byte[] footer = footer().encode();
        Sections.seal(footer, 0, footer.length, written);
        Disk.write(channel, written, footer);
        if (hasPlace) Disk.truncate(channel, written + footer.length);
        sync();
    }

    /** For an index that is not in use. */
    public Path finish() throws IOException {
        return finish(CheckedFiles.UNRECORDED, CheckedFiles.Saved.NOW);
    }

    /** Once the source has no more. Returns the file, which has been read back and now survives a power loss. */
    Path finish(CheckedFiles checked, CheckedFiles.Saved when) throws IOException {
        for (boolean more = true; more; ) more = readBack(Integer.MAX_VALUE);
        Path file = folder.resolve(span.fileName());
        checked.publish(draft(), file, when);
        Disk.syncDirectory(folder);
        dropPlace();
        return file;
    }

    private Path draft() {
        return draftOf(span, folder);
    }

    static Path draftOf(Span span, Path folder) {
        return folder.resolve(span.fileName() + DRAFT_SUFFIX);
    }

    /** So that nothing goes on from this draft. */
    void dropPlace() throws IOException {
        if (hasPlace) BuildPlace.dropFrom(folder);
        hasPlace = false;
    }

    /** What is unfinished is deleted, unless it can be resumed. */
    @Override
    public void close() throws IOException {
        if (readingBack != null) readingBack.close();
        channel.close();
        if (!hasPlace) Disk.deleteTree(draft());
    }
}
