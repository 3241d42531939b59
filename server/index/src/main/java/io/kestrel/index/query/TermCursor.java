package io.kestrel.index.query;

import io.kestrel.index.encoding.PostingBlock;
import io.kestrel.index.encoding.PostingRun;
import io.kestrel.index.encoding.TypeFilter;
import io.kestrel.index.query.Cursor.Walk;

/** Walks one term's postings of some types, loading a run only when it gets there. */
final class TermCursor implements Cursor {
    /** After this many blocks without a posting of the wanted types, a search by counts is likely to be quicker. */
    private static final int FIRST_PATIENCE_BLOCKS = 8;

    /**
     * A search takes about as long as stepping through this many. One is cheap, but a walk that made one for each match took ten
     * times as long as reading every block. So each search doubles the patience, up to this.
     */
    private static final int MOST_PATIENCE_BLOCKS = 128;

    private static final int STEPS_BETWEEN_TIME_CHECKS = 256;
    /** What it costs to find the postings around a position in the files, and in a memtable. */
    private static final int BLOCK_STEPS = 256;

    private static final int MEMTABLE_STEPS = 8;

    private final TermHistory history;
    private final TypeFilter types;
    private final Walk walk;

    private PostingRun run = PostingBlock.EMPTY;
    private long runLastStep = Long.MIN_VALUE;
    /** The posting in the run to look at next. */
    private int index;

    private long found = Long.MIN_VALUE;
    private int steps;
    private int patienceBlocks = FIRST_PATIENCE_BLOCKS;

    TermCursor(TermHistory history, TypeFilter types, Walk walk) {
        this.history = history;
        this.types = types;
        this.walk = walk;
    }

    @Override
    public long seek(long target) {
        if (found < target) found = search(target);
        return found;
    }

    /** @param step of a match */
    int typeCodeAt(long step) {
        seek(step);
        return run.typeCode(index);
    }

    private long search(long target) {
        countStep();
        int blocksInVain = 0;
        for (long step = target; step <= walk.lastStep(); step = runLastStep + 1) {
            if (blocksInVain == patienceBlocks) {
                blocksInVain = 0;
                patienceBlocks = Math.min(2 * patienceBlocks, MOST_PATIENCE_BLOCKS);
                step = bisect(step);
                if (step == END) break;
            }
            if (step > runLastStep) load(step);
            long match = searchRun(step);
            if (match != END) return match;
            if (run instanceof PostingBlock) blocksInVain++;
        }
        return END;
    }

    private void load(long step) {
        run = history.runAt(Math.abs(step), types, walk.backwards());
        runLastStep = Math.min(walk.lastStep(), walk.backwards() ? -(run.after() + 1) : history.endOf(run));
        index = indexOf(step);
        TimeLimit.spend(run instanceof PostingBlock block && block.isSealed() ? BLOCK_STEPS : MEMTABLE_STEPS);
    }

    private long searchRun(long step) {
        int direction = walk.backwards() ? -1 : 1;
        // A plain walk wants the very next posting; only a leap is worth a binary search.
        if (inRun() && stepAt(index) < step) index += direction;
        if (inRun() && stepAt(index) < step) index = indexOf(step);
        for (; inRun() && stepAt(index) <= runLastStep; index += direction) {
            if (types.accepts(run.typeCode(index))) return stepAt(index);
            countStep();
        }
        return END;
    }

    private void countStep() {
        if (++steps % STEPS_BETWEEN_TIME_CHECKS == 0) TimeLimit.spend(STEPS_BETWEEN_TIME_CHECKS);
    }

    private boolean inRun() {
        return index >= 0 && index < run.size();
    }

    private long stepAt(int at) {
        return walk.backwards() ? -run.position(at) : run.position(at);
    }

    private int indexOf(long step) {
        return walk.backwards() ? run.countThrough(-step) - 1 : run.countThrough(step - 1);
    }

    /** The first match from this step on, found in a few dozen counts however far away it is. */
    private long bisect(long from) {
        if (!anyBetween(from, walk.lastStep())) return END;
        long low = from;
        long high = walk.lastStep();
        while (low < high) {
            long middle = (low + high) >> 1;
            if (anyBetween(low, middle)) high = middle;
            else low = middle + 1;
        }
        return low;
    }

    private boolean anyBetween(long firstStep, long lastStep) {
        TimeLimit.spend(2 * BLOCK_STEPS);
        long count = walk.backwards()
                ? history.count(types, -lastStep - 1, -firstStep)
                : history.count(types, firstStep - 1, lastStep);
        return count > 0;
    }
}
