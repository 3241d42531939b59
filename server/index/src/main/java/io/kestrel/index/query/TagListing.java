package io.kestrel.index.query;

import io.kestrel.index.encoding.Name;
import io.kestrel.index.files.IndexFiles;
import io.kestrel.index.memtable.Layers;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Lists tags in the order of their bytes. The files are in that order. The memtables are not, so each that the files lack is read through. */
final class TagListing {
    private final byte[] prefix;
    private final byte[] after;
    private final int limit;
    private final TreeSet<byte[]> first = new TreeSet<>(Arrays::compareUnsigned);

    TagListing(String prefix, String after, int limit) {
        this.prefix = Name.tag(prefix).bytes;
        this.after = Name.tag(after).bytes;
        this.limit = limit;
    }

    List<String> from(Layers layers, IndexFiles files) {
        // One more, since the first may be the tag that the last page ended with.
        files.termsFrom(start(), limit + 1).forEach(this::offer);
        return withMemtables(layers).stream().map(TagListing::tagOf).toList();
    }

    /** The first names, among those that it has so far and those of the memtables. */
    NavigableSet<byte[]> withMemtables(Layers layers) {
        for (int i = 0; i < layers.memtables().size(); i++) {
            if (layers.endOf(i) > layers.flushedThrough())
                layers.memtables().get(i).terms.forEachWithPrefix(prefix, this::offer);
        }
        return first;
    }

    /** No name that it wants comes before this. */
    byte[] start() {
        return Arrays.compareUnsigned(after, prefix) > 0 ? after : prefix;
    }

    boolean hasPrefix(byte[] name) {
        return name.length >= prefix.length && Arrays.equals(name, 0, prefix.length, prefix, 0, prefix.length);
    }

    boolean wasListedBefore(byte[] name) {
        return Arrays.compareUnsigned(name, after) <= 0;
    }

    static String tagOf(byte[] name) {
        return new String(name, 1, name.length - 1, StandardCharsets.UTF_8);
    }

    private void offer(byte[] name) {
        if (!hasPrefix(name)
                || wasListedBefore(name)
                || (first.size() == limit && Arrays.compareUnsigned(name, first.last()) >= 0)) return;
        first.add(name);
        if (first.size() > limit) first.removeLast();
    }
}
