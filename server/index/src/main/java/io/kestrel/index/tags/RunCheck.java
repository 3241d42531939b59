package io.kestrel.index.tags;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.TypeCounts;
import java.io.IOException;
import java.util.Arrays;

/**
 * Reads a new {@link Run} back before it answers. A bit that has flipped in its writer's buffers has a right checksum there. So the
 * entries must have the sums that were taken from their source, and a look-up must come to each.
 */
final class RunCheck implements AutoCloseable {
    private final Run run;
    private final RunReader reader;
    private final byte[] resumedAt;
    private final TypeCounts summary = new TypeCounts();
    private long countsLeft;
    private long entriesLeft;

    /** @param ofEntries of those from {@code resumedAt} on. A build that was resumed knows only the counts of the earlier ones. */
    RunCheck(Run run, long ofCounts, long ofEntries, byte[] resumedAt) {
        this.run = run;
        this.reader = new RunReader(run, true);
        this.resumedAt = resumedAt;
        this.countsLeft = ofCounts;
        this.entriesLeft = ofEntries;
    }

    /** An entry's share of the digest in the {@link RunFooter}. */
    static long ofCounts(long name, TypeCounts summary) {
        long sum = 0;
        for (int row = 0; row < summary.size(); row++)
            sum += ContentDigest.join(name, summary.code(row)) * summary.count(row);
        return sum;
    }

    /** With its positions and amounts. */
    static long ofEntry(long name, TypeCounts summary) {
        return ContentDigest.join(name, summary.digest());
    }

    /** Returns false once it has passed. */
    boolean step(int entries) throws IOException {
        for (int i = 0; i < entries; i++) {
            if (!reader.next()) {
                if (countsLeft == 0 && entriesLeft == 0) return false;
                throw new DamagedIndexException(
                        "new tag summaries do not hold what they should, as after a fault of the machine's memory");
            }
            summary.clear();
            reader.addTo(summary);
            long name = PartitionFilter.hash(reader.name(), reader.nameLength());
            countsLeft -= ofCounts(name, summary);
            if (Arrays.compareUnsigned(reader.name(), 0, reader.nameLength(), resumedAt, 0, resumedAt.length) >= 0)
                entriesLeft -= ofEntry(name, summary);
        }
        return true;
    }

    @Override
    public void close() {
        run.release();
    }
}
