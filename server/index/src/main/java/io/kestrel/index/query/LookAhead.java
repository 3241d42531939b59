package io.kestrel.index.query;

import io.kestrel.index.api.ComingQuestions;
import io.kestrel.index.api.DamagedIndexException;
import io.kestrel.index.encoding.Hashing;
import io.kestrel.index.encoding.KeyNames;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.keys.FilterTouches;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.Memtable;
import java.util.List;
import java.util.function.Consumer;

/**
 * Loads what some look-ups will read into the processor's cache. Each of them would wait for one line of memory after another.
 * Here each step is taken for all names in a short loop, in which those waits overlap. It changes nothing, and reads no file.
 */
final class LookAhead implements ComingQuestions {
    private static final int GROUP = 64;

    /** Longer names are rare, and are left out. */
    private static final int NAME_BYTES = 128;

    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private static final class Scratch {
        final byte[] name = new byte[NAME_BYTES];
        final long[] keys = new long[GROUP];
        final long[] recentTags = new long[GROUP];
        final long[] oldTags = new long[GROUP];
        final int[] numbers = new int[GROUP];
        final FilterTouches filter = new FilterTouches(GROUP);

        @SuppressWarnings("unused") // Without it the compiler would drop the loads.
        long touched;
    }

    private final Scratch scratch = SCRATCH.get();
    private final LayeredView view;
    private final Layers layers;
    private int keys;
    private int recentTags;
    private int oldTags;
    private long leastAfter = Long.MAX_VALUE;

    private LookAhead(LayeredView view) {
        this.view = view;
        this.layers = view.memory().layers();
    }

    static void at(LayeredView view, Consumer<ComingQuestions> names) {
        try {
            var ahead = new LookAhead(view);
            names.accept(ahead);
            ahead.loadKeys();
            ahead.loadRecentTags();
            ahead.loadOldTags();
        } catch (DamagedIndexException | IndexOutOfBoundsException flipped) {
            // The question itself finds the damage, if its answer rests on it.
            SCRATCH.remove();
        }
    }

    @Override
    public void key(byte[] utf8, int offset, int length) {
        if (length >= NAME_BYTES) return;
        int spelled = KeyNames.spell(utf8, offset, length, scratch.name, 0);
        scratch.keys[keys++] = Hashing.of(scratch.name, 0, spelled);
        scratch.filter.add(view.keyFilter(), scratch.name, spelled);
        if (keys == GROUP) loadKeys();
    }

    @Override
    public void tagAfter(long after, byte[] utf8, int offset, int length) {
        if (length >= NAME_BYTES || after >= view.head()) return;
        long hash = Hashing.of(scratch.name, 0, Name.spell(Name.TAG, utf8, offset, length, scratch.name, 0));
        if (after >= layers.memoryStart()) {
            leastAfter = Math.min(leastAfter, after);
            scratch.recentTags[recentTags++] = hash;
            if (recentTags == GROUP) loadRecentTags();
        } else {
            scratch.oldTags[oldTags++] = hash;
            if (oldTags == GROUP) loadOldTags();
        }
    }

    private void loadKeys() {
        List<Memtable> memtables = layers.memtables();
        long sum = scratch.filter.touchAll();
        for (int i = 0; i < memtables.size(); i++) sum += memtables.get(i).keys.touchSlots(scratch.keys, keys);
        scratch.touched = sum;
        keys = 0;
    }

    private void loadRecentTags() {
        if (recentTags > 0) scratch.touched = touchTerms(leastAfter, scratch.recentTags, recentTags);
        recentTags = 0;
    }

    private void loadOldTags() {
        scratch.touched = view.summaries().touch(scratch.oldTags, oldTags)
                + touchTerms(layers.flushedThrough(), scratch.oldTags, oldTags);
        oldTags = 0;
    }

    private long touchTerms(long after, long[] hashes, int count) {
        long sum = 0;
        for (int i = layers.memtableAt(after + 1); i < layers.memtables().size(); i++)
            sum += layers.memtables().get(i).touchLikelyTerms(hashes, count, scratch.numbers);
        return sum;
    }
}
