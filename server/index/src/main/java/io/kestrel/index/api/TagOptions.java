package io.kestrel.index.api;

import java.util.List;

/**
 * What the directory of tag summaries holds in its share of the index's memory.
 *
 * @param mostBytes a cap on that share
 * @param mostFilterBytes a cap on the filter of all old tags. Where that lacks room, a tag that was never used costs one read.
 * @param keptPrefixes the summaries of tags that begin so get room before that filter does
 */
public record TagOptions(long mostBytes, long mostFilterBytes, List<String> keptPrefixes) {
    public static final TagOptions DEFAULT = new TagOptions(Long.MAX_VALUE, Long.MAX_VALUE, List.of());

    public TagOptions {
        if (mostBytes < 0 || mostFilterBytes < 0) throw new IllegalArgumentException("no size may be negative");
        keptPrefixes = List.copyOf(keptPrefixes);
    }

    public TagOptions withMostBytes(long bytes) {
        return new TagOptions(bytes, mostFilterBytes, keptPrefixes);
    }

    public TagOptions withKeptPrefixes(List<String> prefixes) {
        return new TagOptions(mostBytes, mostFilterBytes, prefixes);
    }
}
