package io.kestrel.log.repair;

import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.read.DamagedLogException;
import io.kestrel.log.read.LogReader;
import io.kestrel.log.read.LogReader.Proof;
import io.kestrel.log.segment.DamageList;
import io.kestrel.log.segment.EntryDigests;
import io.kestrel.log.segment.SegmentCatalog;
import io.kestrel.log.segment.Suspects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The entries of the last segment that had no {@linkplain EntryDigests digest} when the log was opened. That segment has no
 * offset index either, so only another log's digests can show that one has changed.
 */
public final class EntriesWithoutDigests {
    public static final int MOST_ROWS = 64 << 10;

    private final SegmentCatalog catalog;
    private final LogReader reader;
    private final DamageList damage;
    private final long segmentStart;
    private final BitSet places;
    private final Set<Long> disputed = ConcurrentHashMap.newKeySet();

    public EntriesWithoutDigests(TailRecovery tail, SegmentCatalog catalog, LogReader reader, DamageList damage) {
        this.catalog = catalog;
        this.reader = reader;
        this.damage = damage;
        segmentStart = tail.table.segment().firstIndex();
        places = tail.withoutDigests;
    }

    public boolean isEmpty() {
        return places.isEmpty();
    }

    /** Unless it is empty. */
    public long firstIndex() {
        return segmentStart + places.nextSetBit(0);
    }

    public long lastIndex() {
        return segmentStart + places.length() - 1;
    }

    /**
     * This log's digests of so many entries, for another log. Those that the scrubber has written since the start are left blank,
     * since they only repeat what it found.
     *
     * @return no bytes unless this log holds the anchor
     */
    public byte[] digestsFor(long firstIndex, long lastIndex, Fingerprint anchor) {
        if (firstIndex < 1
                || lastIndex < firstIndex
                || lastIndex - firstIndex >= MOST_ROWS
                || lastIndex > anchor.index()) return new byte[0];
        long truncations = catalog.truncations();
        try {
            if (!reader.fingerprint(anchor.index()).equals(anchor)) return new byte[0];
            byte[] rows = EntryDigests.rowsIn(catalog.directory, firstIndex, lastIndex);
            for (int at = 0; at < rows.length; at += EntryDigests.ROW_BYTES) {
                long index = firstIndex + at / EntryDigests.ROW_BYTES;
                if (includes(index) || disputed.contains(index))
                    Arrays.fill(rows, at, at + EntryDigests.ROW_BYTES, (byte) 0);
            }
            return catalog.truncations() == truncations ? rows : new byte[0];
        } catch (DamagedLogException | NoSuchElementException _) {
            return new byte[0];
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the log in " + catalog.directory, e);
        }
    }

    /** For an entry that was disputed before the start, and whose digest only repeats what the scrubber found. */
    public void giveNoDigestOf(long index) {
        disputed.add(index);
    }

    /** @param rows another log's {@link #digestsFor} */
    public List<Long> contradictedBy(byte[] rows, long firstIndex) {
        List<Long> contradicted = new ArrayList<>();
        for (long index = firstIndex; index < firstIndex + rows.length / EntryDigests.ROW_BYTES; index++) {
            if (!includes(index) || !EntryDigests.isIntact(rows, firstIndex, index)) continue;
            try {
                if (EntryDigests.contradict(rows, firstIndex, reader.header(index, Proof.IF_POSSIBLE)))
                    contradicted.add(index);
            } catch (DamagedLogException | NoSuchElementException _) {
                // It is being repaired, or has been dropped.
            }
        }
        return contradicted;
    }

    /** Makes it one of the {@link Suspects}, so that a peer's copy replaces it. */
    public void suspect(long index) {
        catalog.rewriting.lock();
        try {
            if (index <= catalog.tip().index())
                damage.suspect(catalog.ofIndex(index).segment(), index);
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private boolean includes(long index) {
        return index >= segmentStart && index <= lastIndex() && places.get((int) (index - segmentStart));
    }
}
