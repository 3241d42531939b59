package io.kestrel.index;

import io.kestrel.index.Cursor.Walk;
import io.kestrel.model.Query;
import org.jspecify.annotations.Nullable;

/** A view is only a position. Each question finds out afresh which events are in memory and which in the files. */
record View(long head, long originPosition, Memory memory, IndexFiles files, TypeCodes typeCodes) implements IndexView {
    private static final long[] NOTHING = {};

    @Override
    public long count(Query query, long after, long through) {
        Evaluation evaluation = evaluation(after, through, false);
        return evaluation == null ? 0 : evaluation.count(query);
    }

    @Override
    public long[] find(Query query, long after, long through, boolean backwards, int limit) {
        Evaluation evaluation = evaluation(after, through, backwards);
        return evaluation == null || limit <= 0 ? NOTHING : evaluation.find(query, limit);
    }

    private @Nullable Evaluation evaluation(long after, long through, boolean backwards) {
        memory.requireUsable();
        var walk = new Walk(Math.max(after, originPosition), Math.min(through, head), backwards);
        return walk.after() < walk.through() ? new Evaluation(memory.layers(), files, typeCodes, walk) : null;
    }

    @Override
    public @Nullable KeyRange lookUp(String key) {
        memory.requireUsable();
        Name name = Name.key(key);
        Layers layers = memory.layers();
        KeyRange range = null;
        for (int i = layers.parts().size() - 1; i >= 0 && range == null; i--)
            range = layers.parts().get(i).lookUp(name);
        if (range == null && mayBeOnDisk(name, layers)) range = files.lookUp(name);
        return range != null && range.last() <= head ? range : null;
    }

    @Override
    public long memoryStart() {
        long start = memory.layers().memoryStart();
        return start == originPosition ? 0 : start;
    }

    @Override
    public boolean keyMayBeOnDisk(String key) {
        return mayBeOnDisk(Name.key(key), memory.layers());
    }

    private boolean mayBeOnDisk(Name key, Layers layers) {
        return layers.memoryStart() > originPosition && layers.keyHorizon().mayHold(key);
    }
}
