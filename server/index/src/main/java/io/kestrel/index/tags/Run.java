package io.kestrel.index.tags;

import io.kestrel.index.encoding.Parity;
import io.kestrel.index.tags.RunPartition.Part;
import io.kestrel.log.io.Disk;
import io.kestrel.log.io.NonBlockingFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An open file of summaries: {@link RunPartition}s, each on a page boundary, and then a {@link RunFooter}. It never changes. */
final class Run {
    private static final AtomicInteger OPENED = new AtomicInteger();

    /** Tells its pages from others' in a cache. */
    final int number = OPENED.incrementAndGet();

    final Path file;
    final long bytes;

    private final RunFooter footer;
    private final int[] fenceChecksums;
    private final FenceHeads heads;
    private final long salt;
    private final @Nullable NonBlockingFile prefetcher;
    private volatile FileChannel channel;
    private volatile List<Run> standIns = List.of();
    private int holders = 1;

    private Run(Path file, FileChannel channel) throws IOException {
        this.file = file;
        this.channel = channel;
        this.bytes = channel.size();
        this.footer = readFooter();
        this.fenceChecksums = new int[footer.partitions().size()];
        Arrays.setAll(fenceChecksums, piece -> Fences.checksumOfName(footer.fences(), piece));
        this.heads = new FenceHeads(footer.fences());
        this.salt = footer.span().fingerprint();
        this.prefetcher = NonBlockingFile.open(file);
    }

    static Run open(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file);
        try {
            return new Run(file, channel);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private RunFooter readFooter() throws IOException {
        if (bytes < RunFooter.LEAST_BYTES) throw new DamagedRunException(file, "it is cut short");
        int length = Sections.intAt(fill(new byte[Integer.BYTES], bytes - Integer.BYTES), 0);
        // The fence of a partition is one name. A damaged length must not ask for all of the heap.
        long mostBytes = Math.min(bytes, bytes / 128 + RunPartition.USUAL_BLOCK_BYTES);
        if (length < RunFooter.LEAST_BYTES || length > mostBytes || (bytes - length) % Sections.PAGE_BYTES != 0)
            throw new DamagedRunException(file, "it has no footer");
        byte[] stored = fill(new byte[length], bytes - length);
        if (!Sections.isSound(stored, 0, length, bytes - length))
            throw new DamagedRunException(file, "its footer fails its checksum");
        RunFooter read = RunFooter.decode(stored);
        if (read == null) throw new DamagedRunException(file, "another release has written it");
        String name = read.span().fileName();
        if (!file.endsWith(name) && !file.endsWith(name + RunWriter.DRAFT_SUFFIX))
            throw new DamagedRunException(file, "it has another file's bytes");
        return read;
    }

    Span span() {
        return footer.span();
    }

    long digest() {
        return footer.digest();
    }

    /** None if its span has no events. */
    List<RunPartition> partitions() {
        return footer.partitions();
    }

    int partitionFor(byte[] name, int length) {
        int partition = heads.partitionFor(name, length);
        return partition == FenceHeads.UNDECIDED ? partitionByFences(name, length) : partition;
    }

    /** It is right if the fences on both sides of it are intact. */
    private int partitionByFences(byte[] name, int length) {
        byte[] fences = footer.fences();
        if (Fences.count(fences, 0) != fenceChecksums.length) throw Parity.flipped();
        int partition = Fences.pieceFor(fences, 0, name, length);
        for (int piece = partition; piece <= partition + 1 && piece < fenceChecksums.length; piece++) {
            if (Fences.checksumOfName(fences, piece) != fenceChecksums[piece]) throw Parity.flipped();
        }
        return partition;
    }

    /** No name in that partition comes before it. */
    byte[] fenceOf(int partition) {
        return Fences.name(footer.fences(), partition);
    }

    boolean canPrefetch() {
        return prefetcher != null;
    }

    void prefetch(long offset, int length) {
        if (prefetcher != null) prefetcher.prefetch(offset, length);
    }

    /** Reads it from the file, and checks it. */
    byte[] read(RunPartition partition, Part part) throws IOException {
        if (part == Part.COUNTS) return pack(partition);
        byte[] target = new byte[partition.bytes(part)];
        return part == Part.BLOCKS
                ? readBlocks(partition, read(partition, Part.FENCES), target)
                : readSection(target, partition.offset(part));
    }

    /** Twice, since a bit that flips meanwhile would get a right checksum. */
    private byte[] pack(RunPartition partition) throws IOException {
        byte[] packed = CountPacker.pack(new RunReader(this, List.of(partition)));
        if (!Arrays.equals(packed, CountPacker.pack(new RunReader(this, List.of(partition))))) throw Parity.flipped();
        return packed;
    }

    /** The runs that it was merged from. Their packed counts answer in its place, until it has its own. */
    List<Run> standIns() {
        return standIns;
    }

    void takeOverFrom(List<Run> inputs) {
        standIns = List.copyOf(inputs);
    }

    /** Frees what they hold from this partition's names up to the next one's, so that a merge does not need its memory twice. */
    void relieveStandIns(int partition) {
        byte[] from = Fences.name(footer.fences(), partition);
        byte[] next = partition + 1 < partitions().size() ? Fences.name(footer.fences(), partition + 1) : null;
        for (Run input : standIns) {
            if (input.partitions().isEmpty()) continue;
            int end = next == null ? input.partitions().size() : input.partitionFor(next, next.length);
            input.partitions()
                    .subList(input.partitionFor(from, from.length), end)
                    .forEach(RunPartition::dropAll);
        }
    }

    void dismissStandIns() {
        for (Run input : standIns) input.partitions().forEach(RunPartition::dropAll);
        standIns = List.of();
    }

    byte[] readBlocks(RunPartition partition, byte[] fences, byte[] target) throws IOException {
        long offset = partition.offset(Part.BLOCKS);
        fill(target, offset);
        for (int block = 0; block < Fences.count(fences, 0); block++) {
            int at = Fences.offset(fences, 0, block);
            requireSound(target, at, Fences.offset(fences, 0, block + 1) - at, offset + at);
        }
        return target;
    }

    byte[] readSection(byte[] target, long offset) throws IOException {
        requireSound(fill(target, offset), 0, target.length, offset);
        return target;
    }

    /** For a section that has been kept in memory since it was read from that offset. */
    boolean isSound(byte[] bytes, int at, int length, long offset) {
        return Sections.isSound(bytes, at, length, salt + offset);
    }

    private void requireSound(byte[] section, int at, int length, long offset) throws DamagedRunException {
        if (!isSound(section, at, length, offset))
            throw new DamagedRunException(file, "the bytes at offset " + offset + " fail their checksum");
    }

    private byte[] fill(byte[] target, long offset) throws IOException {
        int filled;
        try {
            filled = Disk.read(channel, offset, target, 0);
        } catch (ClosedChannelException e) {
            reopen();
            throw e;
        } catch (IOException e) {
            throw Disk.isUnreadable(e) ? new DamagedRunException(file, "it cannot be read: " + e.getMessage()) : e;
        }
        if (filled < target.length) throw new DamagedRunException(file, "it is cut short");
        return target;
    }

    /** A reader that is interrupted closes the channel for all. */
    private synchronized void reopen() throws IOException {
        if (holders > 0 && !channel.isOpen()) channel = FileChannel.open(file);
    }

    /** Keeps it readable until one more {@link #release}, even if its file is deleted. */
    synchronized void retain() {
        holders++;
    }

    /**
     * For the chain's {@link #release}. An audit may keep it for days, while its successor takes its share of the memory.
     *
     * @param standsIn whether its packed counts stay, until its successor lets go of them
     */
    void retire(boolean standsIn) {
        dismissStandIns();
        for (RunPartition partition : partitions()) {
            if (standsIn && partition.held(Part.COUNTS) != null) partition.hold(Part.BLOCKS, null);
            else partition.dropAll();
        }
        release();
    }

    /** A look-up that is still reading it then fails, and turns to the postings. */
    synchronized void release() {
        if (--holders != 0) return;
        if (prefetcher != null) prefetcher.close();
        try {
            channel.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
