package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.NameHead;
import io.kestrel.index.encoding.TypeCounts;
import io.kestrel.index.encoding.Varints;
import io.kestrel.index.tags.RunPartition.Part;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads all entries of a {@link Run} from its file, and checks the checksums on the way. */
final class RunReader implements Summaries {
    private final Run run;
    private final List<RunPartition> partitions;
    private final int partitionsBefore;
    private final boolean audits;
    private byte[] blocks = {};
    private byte[] fences = {};
    private byte[] filter = {};
    private final Varints.Reader entries = new Varints.Reader(blocks);
    private final Varints.Reader summary = new Varints.Reader(blocks);
    private int partition = -1;
    private int block;
    private byte[] name = {};
    private final NameHead head = new NameHead();
    private int nameLength;
    private int summaryAt;

    /** @param audits whether it also checks that a look-up would come to each entry, and that what memory holds is what the file does */
    RunReader(Run run, boolean audits) {
        this(run, run.partitions(), 0, audits);
    }

    RunReader(Run run, List<RunPartition> partitions) {
        this(run, partitions, 0, false);
    }

    /** Audits the whole of each partition that may hold a name from {@code from} through {@code to}, or through the end. */
    static RunReader auditing(Run run, byte[] from, byte @Nullable [] to) {
        List<RunPartition> all = run.partitions();
        if (all.isEmpty()) return new RunReader(run, true);
        int first = Arrays.equals(from, TagAudit.first()) ? 0 : run.partitionFor(from, from.length);
        int end = to == null ? all.size() : run.partitionFor(to, to.length) + 1;
        return new RunReader(run, all.subList(first, end), first, true);
    }

    private RunReader(Run run, List<RunPartition> partitions, int partitionsBefore, boolean audits) {
        this.partitionsBefore = partitionsBefore;
        this.run = run;
        this.partitions = partitions;
        this.audits = audits;
    }

    @Override
    public boolean next() throws IOException {
        boolean isFirst = !entries.hasNext();
        if (isFirst && !nextBlock()) return false;
        int shared = (int) entries.next();
        int own = (int) entries.next();
        int summaryBytes = (int) entries.next();
        if (audits && !isFirst && !followsTheLast(shared, own)) throw outOfReach();
        nameLength = shared + own;
        if (nameLength > name.length) name = Arrays.copyOf(name, nameLength);
        System.arraycopy(blocks, entries.position(), name, shared, own);
        head.set(name, nameLength);
        summaryAt = entries.position() + own;
        entries.skip(own + summaryBytes);
        if (audits && !isWithinReach(isFirst || !entries.hasNext())) throw outOfReach();
        return true;
    }

    /** Like {@link #compareNames}, and quicker. */
    int orderTo(RunReader other) {
        int order = head.orderTo(other.head);
        return order != 0 ? order : compareNames(other);
    }

    private DamagedIndexException outOfReach() {
        return new DamagedIndexException(run.file + ": a look-up would miss one of its tags");
    }

    private boolean nextBlock() throws IOException {
        if (partition >= 0 && block + 1 < Fences.count(fences, 0)) block++;
        else if (partition + 1 == partitions.size()) return false;
        else load(partitions.get(++partition));
        int at = Fences.offset(fences, 0, block);
        if (audits && !SummaryBlock.hasSoundRestarts(blocks, at)) throw outOfReach();
        entries.over(blocks, at + SummaryBlock.ENTRIES_AT, SummaryBlock.entriesEnd(blocks, at));
        return true;
    }

    private void load(RunPartition next) throws IOException {
        if (blocks.length != next.bytes(Part.BLOCKS)) blocks = new byte[next.bytes(Part.BLOCKS)];
        fences = run.read(next, Part.FENCES);
        run.readBlocks(next, fences, blocks);
        block = 0;
        if (!audits) return;
        filter = run.read(next, Part.FILTER);
        requireSameInMemory(next, Part.FENCES, fences);
        requireSameInMemory(next, Part.FILTER, filter);
        requireSameInMemory(next, Part.BLOCKS, blocks);
        if (next.held(Part.COUNTS) != null)
            requireSameInMemory(next, Part.COUNTS, CountPacker.pack(new RunReader(run, List.of(next))));
    }

    private void requireSameInMemory(RunPartition of, Part part, byte[] stored) {
        if (of.held(part) instanceof byte[] held && !Arrays.equals(held, stored))
            throw new DamagedIndexException(run.file + ": its copy in memory has changed");
    }

    private boolean followsTheLast(int shared, int own) {
        int at = entries.position();
        return shared <= nameLength && Arrays.compareUnsigned(blocks, at, at + own, name, shared, nameLength) > 0;
    }

    /** A block's names are in order. So if the fences lead to it for its two ends, they do for all. */
    private boolean isWithinReach(boolean isAnEnd) {
        if (!PartitionFilter.mayHold(filter, PartitionFilter.hash(name, nameLength))) return false;
        return !isAnEnd
                || (Fences.pieceFor(fences, 0, name, nameLength) == block
                        && run.partitionFor(name, nameLength) == partitionsBefore + partition);
    }

    @Override
    public byte[] name() {
        return name;
    }

    @Override
    public int nameLength() {
        return nameLength;
    }

    @Override
    public void countsInto(Varints.Writer out, TypeCounts scratch) {
        if (!TypeCounts.copyCounts(summary.over(blocks, summaryAt, entries.position()), out.clear()))
            Summaries.super.countsInto(out, scratch);
    }

    @Override
    public void addTo(TypeCounts sum) {
        sum.addFrom(summary.over(blocks, summaryAt, entries.position()));
    }
}
