package io.kestrel.log;

import java.util.ArrayDeque;
import java.util.Deque;

/** Works out {@link Seals} that are not known, from the nearest later segment that is known to be this log's. */
final class SealWalk {
    /** The file lags by a quarter of a second. One that is further off than this is left to the first read that needs it. */
    private static final int MOST_STEPS_AT_START = 8;

    private final Catalog catalog;
    private final LogReader reader;
    private final DamageList damage;

    SealWalk(Catalog catalog, LogReader reader, DamageList damage) {
        this.catalog = catalog;
        this.reader = reader;
        this.damage = damage;
    }

    void confirmTheFile() {
        long next = catalog.tail().segment().firstIndex();
        for (int steps = 0; steps < MOST_STEPS_AT_START && next > 1 && catalog.seals.awaitConfirmation(); steps++) {
            Catalog.Span span = catalog.ofIndex(next - 1);
            if (!reach(span)) {
                askTheWitness();
                return;
            }
            next = span.segment().firstIndex();
        }
    }

    private void askTheWitness() {
        long index = catalog.seals.witnessIndex();
        if (damage.brokenAtIndex() != 0 || index < 1 || index > catalog.tip().index()) return;
        try {
            catalog.seals.confirmByWitness(
                    reader.header(index, LogReader.Proof.REQUIRED).chain());
        } catch (DamagedLogException beingRepaired) {
            // The walk goes on once that is done.
        }
    }

    /** Returns whether the segment is the last or has its seal now. If not, what is in the way has been reported. */
    boolean reach(Catalog.Span span) {
        if (catalog.isSealKnown(span)) return true;
        catalog.rewriting.lock();
        try {
            Deque<Segment> later = new ArrayDeque<>();
            for (Catalog.Span at = span; !catalog.isSealKnown(at) && at.next() instanceof Segment next; ) {
                later.push(next);
                at = catalog.ofIndex(next.firstIndex());
            }
            while (!catalog.isSealKnown(span) && later.poll() instanceof Segment next) {
                if (!sealTheOneBefore(next)) return false;
            }
            return true;
        } finally {
            catalog.rewriting.unlock();
        }
    }

    private boolean sealTheOneBefore(Segment next) {
        long index = next.firstIndex() - 1;
        if (catalog.seals.at(index) != null) return true;
        long seal;
        try {
            seal = reader.record(next.firstIndex(), LogReader.Proof.REQUIRED).sealBefore();
        } catch (DamagedLogException beingRepaired) {
            return false;
        }
        if (catalog.seals.confirm(index, seal)) return true;
        if (endsOtherwise(index, seal)) {
            // One word against another: only the other replicas can say which side is ours.
            damage.noteBreak(next.firstIndex());
            return false;
        }
        catalog.seals.add(index, seal);
        return true;
    }

    private boolean endsOtherwise(long index, long seal) {
        try {
            return Seals.of(reader.header(index, LogReader.Proof.NONE).chain()) != seal;
        } catch (DamagedLogException beingRepaired) {
            return false;
        }
    }
}
