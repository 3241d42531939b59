package io.kestrel.node.pool;

import io.kestrel.index.api.IndexView;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The header that each pool has at the tip of one epoch, so that a change can remove the pages that it replaces. */
public final class PoolHeaders {
    /** @param closedKeys of the log that holds the change, which closes one */
    private record Changed(PoolRows.@Nullable Header header, long closedKeys) {}

    /** Those that the index may lack, oldest first. */
    private final SequencedMap<String, Changed> recent = new LinkedHashMap<>();

    /** It may read one small row from the disk. The view must reach the start of the epoch. */
    public PoolRows.@Nullable Header of(String name, IndexView view) {
        while (!recent.isEmpty()
                && recent.firstEntry().getValue().closedKeys <= view.end().closedKeys()) recent.pollFirstEntry();
        return recent.get(name) instanceof Changed changed ? changed.header : PoolRows.header(name, view);
    }

    public void onChanged(PoolWrite change, long closedKeys) {
        recent.putLast(change.name(), new Changed(change.header(), closedKeys));
    }
}
