package io.kestrel.index.keys;

import static io.kestrel.index.keys.BloomPage.GROUP;
import static io.kestrel.model.Invariants.check;

import io.kestrel.index.api.IndexOptions;
import io.kestrel.index.encoding.IndexCheckpoint;
import io.kestrel.index.encoding.Name;
import io.kestrel.index.keys.FilterFiles.Manifest;
import io.kestrel.index.keys.FilterFiles.SavedPage;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes the filter of an index that is not in use, from all its keys in order. It holds one page in memory. For one thread. */
public final class FilterDraft implements AutoCloseable {
    private final FilterFiles files;
    private final long pageBytes;
    private final long mostPages;
    private final SecureRandom seeds = new SecureRandom();
    private final List<SavedPage> saved = new ArrayList<>();
    private final long[] hashes = new long[GROUP];

    private BloomPage page;
    private byte[] from = {Name.TEXT_KEY};
    private byte[] last = {};
    private long lastFileNumber;

    /** It deletes any filter that the index has. */
    public FilterDraft(Path index, IndexOptions options) throws IOException {
        files = new FilterFiles(index);
        files.deleteAll();
        pageBytes = options.keyFilterPageBytes();
        // As a build does, it leaves room for the page that replaces another.
        mostPages = options.keyFilterBytes() / pageBytes - 1;
        page = new BloomPage(pageBytes, seeds.nextLong());
    }

    public void add(List<byte[]> keys) throws IOException {
        for (int first = 0; first < keys.size(); first += GROUP)
            addGroup(keys.subList(first, Math.min(first + GROUP, keys.size())));
    }

    private void addGroup(List<byte[]> keys) throws IOException {
        check(Arrays.compareUnsigned(last, keys.getFirst()) < 0, "the keys for a filter are out of order");
        last = keys.getLast();
        if (page.fill() >= FilterBuilder.BUILT) {
            savePage(keys.getFirst());
            BloomPage full = page;
            page = new BloomPage(pageBytes, seeds.nextLong());
            full.close();
        }
        int count = keys.size();
        for (int i = 0; i < count; i++) hashes[i] = page.hash(keys.get(i), 0, keys.get(i).length);
        page.addAll(hashes, count);
    }

    /** If not all pages fit, those of the newest time-ordered keys stay. */
    private void savePage(byte[] to) throws IOException {
        saved.add(new SavedPage(from, to, page.bytes(), page.seed(), files.write(++lastFileNumber, page, () -> {})));
        from = to;
        if (saved.size() > mostPages)
            Disk.deleteTree(files.page(saved.removeFirst().file().number()));
    }

    /** Once it has every key through the checkpoint. Until then a start believes none of its pages. */
    public void finish(IndexCheckpoint checkpoint) throws IOException {
        savePage(Partitions.end());
        files.write(new Manifest(checkpoint, saved));
    }

    @Override
    public void close() {
        page.close();
    }
}
