package io.kestrel.archive.store;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;

/**
 * Lets a caller tell a store that is slow or far away from one that is silent. Closing it leaves the store open.
 *
 * @param onProgress runs whenever the store has answered, or given a part of an answer. It may throw to end the work.
 */
public record WatchedStore(ObjectStore store, Runnable onProgress) implements ObjectStore {
    @Override
    public void put(String key, ByteSource content, long bytes) throws IOException {
        store.put(key, content, bytes);
        onProgress.run();
    }

    @Override
    public byte[] read(String key, long offset, int length) throws IOException {
        byte[] bytes = store.read(key, offset, length, onProgress);
        onProgress.run();
        return bytes;
    }

    @Override
    public Page list(String folder, String after) throws IOException {
        Page page = store.list(folder, after);
        onProgress.run();
        return page;
    }

    @Override
    public void delete(String key) throws IOException {
        store.delete(key);
        onProgress.run();
    }

    @Override
    public void allowANewBeginning() {
        store.allowANewBeginning();
    }

    @Override
    public void close() {}
}
