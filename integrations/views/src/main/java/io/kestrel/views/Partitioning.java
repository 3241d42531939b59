package io.kestrel.views;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.model.Event;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** Which partition an event belongs to. Stored checkpoints depend on this, so the hash can never change. */
record Partitioning(@Nullable String tagPrefix, int count) {
    static final Partitioning NONE = new Partitioning(null, 1);

    /** The tag whose events keep their order. */
    @Nullable
    String tagOf(Event event) {
        if (tagPrefix == null) return null;
        for (String tag : event.tags()) {
            if (tag.startsWith(tagPrefix)) return tag;
        }
        return null;
    }

    int partitionOf(Event event) {
        String tag = count == 1 ? null : tagOf(event);
        if (tag == null) return 0;
        CRC32 hash = new CRC32();
        hash.update(tag.getBytes(UTF_8));
        return (int) (hash.getValue() % count);
    }

    /** An event cannot keep its order in two partitions. Failing it is better than a view that is sometimes wrong. */
    void requireOneTagAtMost(Event event) {
        if (tagPrefix == null) return;
        int found = 0;
        for (String tag : event.tags()) {
            if (tag.startsWith(tagPrefix)) found++;
        }
        if (found > 1) {
            throw new ViewException("the event has " + found + " tags that begin with \"" + tagPrefix
                    + "\", so it cannot be kept in order with each. Partition the view by another tag.");
        }
    }
}
