package io.kestrel.log.segment;

import io.kestrel.log.batch.ChainHash;
import io.kestrel.log.batch.Fingerprint;
import io.kestrel.log.io.Bytes;
import io.kestrel.log.io.CheckedFile;
import io.kestrel.log.io.DamagedFileException;
import io.kestrel.log.io.Disk;
import io.kestrel.model.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A digest of both hash chains at the end of each finished segment, by the index of its last entry. It is what tells this
 * log's segment from another with the same name and good checksums.
 *
 * <p>Trust flows back from the last segment, which is compared with the other replicas': a segment's first record gives
 * the digest of the one before. The file only saves that walk. It was written by one history, so once one of its digests has
 * been reached by walking, all the earlier ones hold too. It ends with an <i>anchor</i>, the digest of what was then the last
 * entry, so that damage to one first record need not put all older segments out of reach.
 */
public final class SegmentDigests {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentDigests.class);
    private static final int FORMAT_VERSION = 1;
    private static final int SEGMENT_DIGEST_BYTES = 2 * Long.BYTES;

    /** No log comes so far, but the text or the random bytes of another file do. */
    private static final long HIGHEST_INDEX = 1L << 48;

    private final CheckedFile file;
    private final NavigableMap<Long, Long> trusted = new ConcurrentSkipListMap<>();
    private final NavigableMap<Long, Long> unconfirmed = new TreeMap<>();
    private Map.@Nullable Entry<Long, Long> anchor;
    private boolean changed;

    SegmentDigests(Path directory, Segment tail) {
        file = new CheckedFile(directory.resolve("seals"), FORMAT_VERSION);
        try {
            var in =
                    ByteBuffer.wrap(file.readIfShaped(SegmentDigests::isInOrder).orElse(new byte[0]));
            while (in.remaining() >= 2 * SEGMENT_DIGEST_BYTES) unconfirmed.put(in.getLong(), in.getLong());
            if (in.remaining() == SEGMENT_DIGEST_BYTES) anchor = Map.entry(in.getLong(), in.getLong());
        } catch (DamagedFileException | StartupException e) {
            // Another version may be another file's bytes, and nothing in this one is irreplaceable.
            changed = true;
            LOG.warn("{} was damaged, and is being worked out again from the segments", file.setAside());
        }
        unconfirmed.tailMap(tail.firstIndex()).clear();
    }

    private static boolean isInOrder(byte[] content) {
        if (content.length == 0 || content.length % SEGMENT_DIGEST_BYTES != 0) return false;
        long before = 0;
        for (int at = 0; at < content.length; at += SEGMENT_DIGEST_BYTES) {
            long index = Bytes.getLong(content, at);
            if (index < before || index > HIGHEST_INDEX) return false;
            before = index;
        }
        return true;
    }

    public static long of(Fingerprint last) {
        return of(last.chain().position(), last.chain().hash(), last.link());
    }

    public static long of(long position, ChainHash batches, ChainHash entries) {
        return batches.high() ^ position ^ entries.high();
    }

    /** Null unless a segment is known to have ended with that entry. */
    public @Nullable Long at(long index) {
        return trusted.get(index);
    }

    public synchronized void add(long index, long segmentDigest) {
        trusted.put(index, segmentDigest);
        changed = true;
    }

    /** Returns whether the file has this digest too, in which case it is believed up to there. */
    public synchronized boolean confirm(long index, long segmentDigest) {
        boolean agrees = Objects.equals(unconfirmed.get(index), segmentDigest);
        if (agrees) trusted.putAll(unconfirmed.headMap(index, true));
        unconfirmed.tailMap(agrees ? 0 : index).clear();
        return agrees;
    }

    /** 0 if there is none. */
    public long anchorIndex() {
        return anchor == null ? 0 : anchor.getKey();
    }

    /** Believes the file if the log still has its anchor. */
    public synchronized void confirmByAnchor(Fingerprint entryThere) {
        if (anchor == null || anchor.getValue() != of(entryThere)) return;
        trusted.putAll(unconfirmed);
        unconfirmed.clear();
    }

    /** Has the next save take a later anchor. */
    public synchronized void touch() {
        changed |= !trusted.isEmpty();
    }

    public synchronized boolean awaitConfirmation() {
        return !unconfirmed.isEmpty();
    }

    synchronized void dropThrough(long index) {
        trusted.headMap(index, true).clear();
        unconfirmed.headMap(index, true).clear();
    }

    synchronized void dropAfter(long index) {
        trusted.tailMap(index, false).clear();
        unconfirmed.tailMap(index, false).clear();
    }

    /** Nothing waits for this, and a full disk only puts it off. One thread at a time. */
    public void save(Supplier<Fingerprint> tip) throws IOException {
        byte[] content = takeChanges(tip);
        if (content == null) return;
        try {
            file.write(content);
        } catch (UncheckedIOException e) {
            IOException cause = Objects.requireNonNull(e.getCause());
            if (!Disk.isFull(cause)) throw cause;
            synchronized (this) {
                changed = true;
            }
        }
    }

    public Optional<String> mend() {
        return file.mend();
    }

    /** Null if there are none, or while the file still holds digests that may turn out to be good. */
    private synchronized byte @Nullable [] takeChanges(Supplier<Fingerprint> tip) {
        if (!changed || awaitConfirmation()) return null;
        changed = false;
        Fingerprint last = tip.get();
        Map<Long, Long> saved = trusted.headMap(last.index(), true);
        var out = ByteBuffer.allocate((saved.size() + 1) * SEGMENT_DIGEST_BYTES);
        for (Map.Entry<Long, Long> segmentDigest : saved.entrySet())
            out.putLong(segmentDigest.getKey()).putLong(segmentDigest.getValue());
        return out.putLong(last.index()).putLong(of(last)).array();
    }
}
