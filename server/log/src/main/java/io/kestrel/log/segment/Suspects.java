package io.kestrel.log.segment;

import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Intact entries that no {@linkplain EntryDigests digest} vouches for, and against which something else on the disk speaks. That
 * is no proof, so they are never given up. They are withheld like damaged ones until a peer has supplied them, or until it is
 * clear that none can. Their events stay readable, since the hash chain vouches for those.
 *
 * <p>What speaks against them stays on the disk until then, so a restart finds them again.
 */
public final class Suspects {
    private final NavigableSet<Long> withheld = new ConcurrentSkipListSet<>();
    private final NavigableSet<Long> kept = new ConcurrentSkipListSet<>();

    synchronized void addAll(Collection<Long> indexes) {
        indexes.stream().filter(index -> !kept.contains(index)).forEach(withheld::add);
    }

    public boolean isWithheld(long index) {
        return withheld.contains(index);
    }

    public List<Long> withheldIn(long firstIndex, long lastIndex) {
        return lastIndex < firstIndex ? List.of() : List.copyOf(withheld.subSet(firstIndex, true, lastIndex, true));
    }

    /** Whether it is withheld, or has been kept. */
    synchronized boolean includes(long index) {
        return withheld.contains(index) || kept.contains(index);
    }

    /** Takes all that are withheld as they are, and returns how many those were. */
    public synchronized int keepAll() {
        int count = withheld.size();
        kept.addAll(withheld);
        withheld.clear();
        return count;
    }

    /** For entries that have been replaced or dropped. */
    public synchronized void forget(long firstIndex, long lastIndex) {
        if (lastIndex < firstIndex) return;
        withheld.subSet(firstIndex, true, lastIndex, true).clear();
        kept.subSet(firstIndex, true, lastIndex, true).clear();
    }
}
