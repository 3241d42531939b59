package io.kestrel.index.keys;

import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.NameTable;
import io.kestrel.index.rocks.IndexStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes pages from RocksDB's keys, one at a time: for gaps, and in place of pages that are full. A new page begins where such a
 * partition does, and takes keys in order until it has {@link #BUILT} bits for each. So the filter grows by a page at a time, and the
 * old page answers until then. Every method needs the {@link FilterState}'s lock.
 */
final class FilterBuilder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FilterBuilder.class);

    /** 0.2% false positives. */
    static final double BUILT = BloomPage.fillAt(14);
    /** 1.1%. Each key is scanned 3.5 times in all, however long the log grows. */
    private static final double FULL = BloomPage.fillAt(10);

    /** 3%. A page gets there only if keys come faster than pages are built. */
    private static final double OVERRUN = BloomPage.fillAt(8);

    // Such neighbours are repacked with a full page, which would otherwise leave a page that is mostly empty.
    private static final double NEARLY_FULL = BloomPage.fillAt(11.5);
    private static final double SPARSE = BloomPage.fillAt(20);

    /** A flush waits for one step, of about 2 ms. */
    private static final int KEYS_PER_STEP = 4096;

    private final FilterState state;
    private final IndexStore database;
    private final long pageBytes;
    private final long mostBytes;
    private final SecureRandom seeds = new SecureRandom();
    private boolean hasWarned;

    /** Holds the keys in {@code [from, reached)}. The scan finds later ones in RocksDB, and flushes add earlier ones. */
    private @Nullable BloomPage page;

    private byte[] from = {};
    private byte[] reached = {};
    /** The end of the partitions that it may replace. */
    private byte[] limit = {};

    FilterBuilder(FilterState state, IndexStore database, long pageBytes, long mostBytes) {
        this.state = state;
        this.database = database;
        this.pageBytes = pageBytes;
        this.mostBytes = mostBytes;
    }

    boolean isWithinAPage() {
        return page != null;
    }

    /** Returns false if nothing is due, or there is no room for it. */
    boolean step() {
        if (page == null) begin();
        if (!(page instanceof BloomPage filling)) return false;
        reached = database.scan(reached, IndexStore.Cache.SPARE, keys -> addSome(keys, filling));
        if (filling.fill() >= BUILT || Arrays.equals(reached, limit)) publish(filling);
        return true;
    }

    /** Returns the first key that it has not added. */
    private byte[] addSome(IndexStore.Entries keys, BloomPage filling) throws RocksDBException {
        long[] hashes = new long[BloomPage.GROUP];
        byte[] key = keyOrLimit(keys);
        for (int n = 0; n < KEYS_PER_STEP && filling.fill() < BUILT && !Arrays.equals(key, limit); n += hashes.length) {
            int count = 0;
            for (; count < hashes.length && !Arrays.equals(key, limit); key = keyOrLimit(keys)) {
                hashes[count++] = filling.hash(key, 0, key.length);
                keys.next();
            }
            filling.addAll(hashes, count);
        }
        return key;
    }

    private byte[] keyOrLimit(IndexStore.Entries keys) throws RocksDBException {
        return keys.key() instanceof byte[] key && Arrays.compareUnsigned(key, limit) < 0 ? key : limit;
    }

    /** For keys that RocksDB has just been given. */
    void addPassed(NameTable keys) {
        if (!(page instanceof BloomPage filling)) return;
        var passed = new Partition(from, reached, filling);
        byte[] names = keys.bytes();
        for (int key = 0; key < keys.size(); key++) {
            if (passed.covers(names, keys.start(key), keys.length(key)))
                filling.add(filling.hash(names, keys.start(key), keys.length(key)));
        }
    }

    private void begin() {
        List<Partition> all = state.partitions.all;
        // Of equals the last comes first, since new time-ordered keys go there.
        Partition worst = all.reversed().stream()
                .filter(FilterBuilder::isDue)
                .max(Comparator.comparingDouble(FilterBuilder::wastedLookUps).thenComparing(due -> !isIdle(due)))
                .orElse(null);
        if (worst == null || !makeRoomFor(worst)) return;
        worst = gapForNewKeys(worst);
        all = state.partitions.all;
        int first = all.indexOf(worst);
        int last = first;
        while (worst.page != null && first > 0 && isCrowded(all.get(first - 1))) first--;
        while (last + 1 < all.size() && isWorthRepacking(all.get(last + 1))) last++;
        from = all.get(first).from;
        reached = from;
        limit = all.get(last).to;
        page = new BloomPage(pageBytes, seeds.nextLong());
    }

    /**
     * Time-ordered keys overrun the last page in a burst, and building it again in order would help the next such keys last. So those
     * are cut off, as a gap that takes a moment to build. Returns what to build.
     */
    private Partition gapForNewKeys(Partition due) {
        long millis = state.through.head().timestampMillis();
        if (due.page == null || due.page.fill() < OVERRUN || millis <= 0) return due;
        byte[] cut = KeyNames.firstAt(millis);
        if (!due.covers(cut, 0, cut.length) || Arrays.equals(due.from, cut)) return due;
        state.partitions = new Partitions(state.partitions.all.stream()
                .map(partition -> partition.equals(due) ? due.before(cut) : partition)
                .toList());
        return state.partitions.find(cut, 0, cut.length);
    }

    private static boolean isDue(Partition partition) {
        return partition.page == null || partition.isWorn || partition.page.fill() >= FULL;
    }

    private static boolean isCrowded(Partition partition) {
        return partition.page != null && (partition.isWorn || partition.page.fill() >= NEARLY_FULL);
    }

    private static boolean isWorthRepacking(Partition partition) {
        return partition.page == null || isCrowded(partition) || partition.page.fill() < SPARSE;
    }

    /** Roughly how many of the last flush's keys it had sent to RocksDB for nothing. */
    private static double wastedLookUps(Partition partition) {
        return partition.keysOfLastFlush * (partition.page == null ? 1 : Math.pow(partition.page.fill(), 8));
    }

    /** While it took none, others took a page's worth of keys. */
    private boolean isIdle(Partition partition) {
        return state.keysFlushed - partition.lastUsed > pageBytes / 2;
    }

    /** Gives up idle pages if it must. A gap leaves room for one page more, without which no page could be replaced. */
    private boolean makeRoomFor(Partition due) {
        while (state.partitions.bytes() + (due.page == null ? 2 : 1) * pageBytes > mostBytes) {
            if (isIdle(due)) return false;
            Partition idlest = state.partitions.all.stream()
                    .filter(partition -> partition.page != null && isIdle(partition))
                    .min(Comparator.comparingLong(partition -> partition.lastUsed))
                    .orElse(null);
            if (idlest == null) {
                if (due.keysOfLastFlush > 0) warnOnce();
                return false;
            }
            state.partitions = new Partitions(state.partitions.all.stream()
                    // Idle gaps are left out too, so that neighbours become one.
                    .filter(other -> !other.equals(idlest) && (other.page != null || !isIdle(other)))
                    .toList());
            idlest.free();
        }
        return true;
    }

    private void warnOnce() {
        if (!hasWarned)
            LOG.warn(
                    "The filter of keys has used up its {} MiB, so more and more appends will read the disk. Raise --key-filter-mib, or use time-ordered keys.",
                    mostBytes >> 20);
        hasWarned = true;
    }

    private void publish(BloomPage built) {
        var fresh = new Partition(from, reached, built);
        fresh.lastUsed = state.keysFlushed;
        List<Partition> next = new ArrayList<>();
        List<Partition> replaced = new ArrayList<>();
        for (Partition old : state.partitions.all) {
            if (Arrays.equals(old.from, from)) next.add(fresh);
            if (!fresh.covers(old.from, 0, old.from.length)) next.add(old);
            else if (old.covers(reached, 0, reached.length)) next.add(old.from(reached));
            else replaced.add(old);
        }
        state.partitions = new Partitions(next);
        page = null;
        replaced.forEach(Partition::free);
    }

    @Override
    public void close() {
        if (page != null) page.close();
        page = null;
    }
}
