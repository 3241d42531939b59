package io.kestrel.index.query;

import io.kestrel.index.api.IndexHead;
import io.kestrel.index.api.IndexView;
import io.kestrel.index.api.KeyRange;
import io.kestrel.index.api.KeyState;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.encoding.TypeCodes;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Layers;
import io.kestrel.index.memtable.MemtableList;
import io.kestrel.index.query.Cursor.Walk;
import io.kestrel.model.Query;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view is only a position. Each question finds out afresh which events are in memory and which in the files. */
public record LayeredView(
        IndexHead end, long originPosition, MemtableList memory, IndexFiles files, TypeCodes typeCodes)
        implements IndexView {
    private static final long[] NOTHING = {};

    @Override
    public long head() {
        return end.chain().position();
    }

    @Override
    public long count(Query query, long after, long through) {
        try (QueryEvaluation evaluation = evaluation(after, through, false)) {
            return evaluation == null ? 0 : evaluation.count(query);
        }
    }

    @Override
    public long[] find(Query query, long after, long through, boolean backwards, int limit) {
        try (QueryEvaluation evaluation = evaluation(after, through, backwards)) {
            return evaluation == null || limit <= 0 ? NOTHING : evaluation.find(query, limit);
        }
    }

    private @Nullable QueryEvaluation evaluation(long after, long through, boolean backwards) {
        memory.requireUsable();
        var walk = new Walk(Math.max(after, originPosition), Math.min(through, head()), backwards);
        return walk.after() < walk.through() ? new QueryEvaluation(memory.layers(), files, typeCodes, walk) : null;
    }

    @Override
    public long balance(String tag, List<String> taken, List<String> returned, long after) {
        try (QueryEvaluation evaluation = evaluation(after, head(), false)) {
            return evaluation == null ? 0 : evaluation.balance(tag, taken, returned);
        }
    }

    @Override
    public List<String> tags(String prefix, String after, int limit) {
        memory.requireUsable();
        return new TagListing(prefix, after, limit).from(memory.layers(), files);
    }

    @Override
    public @Nullable KeyState lookUp(String key) {
        memory.requireUsable();
        Name name = Name.key(key);
        Layers layers = memory.layers();
        KeyState state = null;
        for (int i = layers.memtables().size() - 1; i >= 0 && state == null; i--)
            state = layers.memtables().get(i).lookUp(name);
        if (state == null && layers.keyHorizon().mayHold(name)) state = files.lookUp(name);
        return state instanceof KeyRange range && range.last() > head() ? null : state;
    }

    @Override
    public IndexView withoutFileReads() {
        return new LayeredView(end, originPosition, memory, files.cachesOnly(), typeCodes);
    }

    @Override
    public long memoryStart() {
        long start = memory.layers().memoryStart();
        return start == originPosition ? 0 : start;
    }
}
