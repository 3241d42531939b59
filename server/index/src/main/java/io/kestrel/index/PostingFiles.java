package io.kestrel.index;

import org.rocksdb.RocksDBException;

/** What a flush writes apart from keys, in the order of the files: sealed blocks, tails, type codes, the checkpoint. */
final class PostingFiles {
    private static final int GROUP = 32;

    private final FrozenPart frozen;
    private final int[] order;
    private final Sealing sealing;
    private final TypeCodes typeCodes;
    final FlushPace pace;
    /** Keeps the compiler from removing the touches. */
    @SuppressWarnings("unused")
    private long touched;

    PostingFiles(FrozenPart frozen, int[] order, Sealing sealing, TypeCodes typeCodes, FlushPace pace) {
        this.pace = pace;
        this.frozen = frozen;
        this.order = order;
        this.sealing = sealing;
        this.typeCodes = typeCodes;
    }

    /** Writes one of several slices that do not overlap. Each may be written by a thread of its own. */
    void write(int slice, int slices, SortedFile file) throws RocksDBException {
        if (slice == 0) {
            for (var block : sealing.blocks().entrySet()) file.put(block.getKey(), block.getValue());
        }
        writeTails(
                (int) ((long) order.length * slice / slices), (int) ((long) order.length * (slice + 1) / slices), file);
        if (slice == slices - 1) {
            for (int code = 1; code <= frozen.typeCodesAssigned(); code++)
                file.put(IndexFiles.typeCodeKey(code), typeCodes.name(code));
            file.put(Checkpoint.KEY, new Checkpoint(frozen.head(), frozen.typeCodesAssigned()).encode());
        }
    }

    private void writeTails(int from, int to, SortedFile file) throws RocksDBException {
        MemoryPart part = frozen.part();
        var out = new Varints.Writer();
        long sum = 0;
        for (int i = from; i < to; i++) {
            if ((i - from) % GROUP == 0) sum += part.touchTerms(order, i, Math.min(to, i + GROUP));
            pace.step(1);
            byte[] term = part.terms.name(order[i]);
            byte[] tail = sealing.tails().get(order[i]);
            if (tail != null) file.put(term, tail);
            else file.append(term, PostingBlock.encodeAddition(part.run(order[i], Long.MAX_VALUE), out));
        }
        touched = sum;
    }
}
