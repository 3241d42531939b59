package io.kestrel.index;

import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.ContentDigest;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.rocks.IndexStore;
import io.kestrel.index.rocks.TableProof;
import java.util.ArrayList;
import java.util.List;

/**
 * Requires that a look-up finds what a scan has found. A scan does not read the files' Bloom filters, and a look-up believes
 * them. So a filter that was built wrongly hides a sale, though the entries and checksums are right. For one thread.
 */
final class LookUpCheck {
    /** Neighbouring keys that are asked for together share the reading of their blocks. */
    private static final int KEYS_AT_ONCE = 256;

    /** A proof knows only what a table holds. These look-ups show that RocksDB reads it that way. */
    private static final int PROVED_KEYS_PER_LOOK_UP = 1024;

    private final IndexStore store;
    private final boolean tablesAreProved;
    private final List<byte[]> keys = new ArrayList<>();
    private final List<Long> digestsOfValues = new ArrayList<>();
    private long provedKeys;

    LookUpCheck(IndexStore store) {
        this(store, false);
    }

    /** @param tablesAreProved whether a {@link TableProof} holds for each */
    LookUpCheck(IndexStore store, boolean tablesAreProved) {
        this.store = store;
        this.tablesAreProved = tablesAreProved;
    }

    void add(byte[] key, byte[] value) {
        // Sealed blocks are only ever found by seeking.
        if (key[0] == Name.BLOCK) return;
        if (tablesAreProved && TableProof.covers(key) && provedKeys++ % PROVED_KEYS_PER_LOOK_UP != 0) return;
        keys.add(key);
        digestsOfValues.add(ContentDigest.ofBytes(value));
    }

    /**
     * Checks what was added since the last call. Not from within a scan.
     *
     * @throws DamagedIndexException if a look-up gives something else
     */
    void finish() {
        for (int first = 0; first < keys.size(); first += KEYS_AT_ONCE) {
            List<byte[]> some = keys.subList(first, Math.min(first + KEYS_AT_ONCE, keys.size()));
            List<byte[]> found = store.getAll(some);
            for (int i = 0; i < some.size(); i++) {
                // A flush may have changed it since the scan.
                if (ContentDigest.ofBytes(found.get(i)) != digestsOfValues.get(first + i)
                        && !store.lookUpAgreesWithScan(some.get(i)))
                    throw store.remember(new DamagedIndexException("a look-up misses an entry that the index holds"));
            }
        }
        keys.clear();
        digestsOfValues.clear();
    }
}
