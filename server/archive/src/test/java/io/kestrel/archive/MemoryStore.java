package io.kestrel.archive;

import io.kestrel.archive.store.ObjectStore;
import io.kestrel.log.compress.ByteSource;
import io.kestrel.log.io.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** A bucket in memory, with short pages. A test may act, or fail a call, before and after each change and each page. */
final class MemoryStore implements ObjectStore {
    private static final int PAGE_NAMES = 7;

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    Disk.Action between = () -> {};
    volatile Disk.Action beforeDelete = () -> {};
    boolean damagesNextPage;
    long bytesPut;

    @Override
    public void put(String key, ByteSource content, long bytes) throws IOException {
        between.run();
        objects.put(key, content.read(0, (int) bytes));
        bytesPut += bytes;
        between.run();
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        if (!(objects.get(key) instanceof byte[] bytes)) throw new NoSuchFileException(key);
        return ByteSource.of(bytes).read(offset, length);
    }

    @Override
    public Page list(String folder, String after) throws IOException {
        between.run();
        List<String> names = objects.tailMap(folder + after, false).keySet().stream()
                .takeWhile(key -> key.startsWith(folder))
                .map(key -> key.substring(folder.length()))
                .map(name -> name.contains("/") ? name.substring(0, name.indexOf('/') + 1) : name)
                .map(name -> damagesNextPage ? name.replace("full", "fuel") : name)
                .distinct()
                .limit(PAGE_NAMES + 1)
                .toList();
        damagesNextPage = false;
        return new Page(names.stream().limit(PAGE_NAMES).toList(), names.size() > PAGE_NAMES);
    }

    @Override
    public void delete(String key) throws IOException {
        between.run();
        beforeDelete.run();
        objects.remove(key);
    }

    @Override
    public void close() {}

    List<String> keysWith(String part) {
        return objects.keySet().stream().filter(key -> key.contains(part)).toList();
    }
}
