package io.kestrel.archive.store;

import io.kestrel.log.compress.ByteSource;
import java.io.IOException;
import java.util.List;

/**
 * Objects under keys such as {@code a/b/c}. Every call blocks, and any number may be under way. No message of an exception
 * holds a credential. An {@link java.nio.file.AccessDeniedException} says that trying again will not help.
 */
public interface ObjectStore extends AutoCloseable {
    /** @param names in order. Those of sub-folders end with a slash. */
    record Page(List<String> names, boolean hasMore) {}

    /** The object appears whole or not at all, and is durable once this returns. It replaces any with that key. */
    void put(String key, ByteSource content, long bytes) throws IOException;

    /**
     * Gives fewer bytes if the object ends.
     *
     * @throws java.nio.file.NoSuchFileException if there is none
     */
    byte[] read(String key, long offset, int length) throws IOException;

    /** @param onProgress runs as parts of a long answer arrive, if this store can tell */
    default byte[] read(String key, long offset, int length, Runnable onProgress) throws IOException {
        return read(key, offset, length);
    }

    /**
     * @param folder empty, or ending with a slash
     * @param after only names that sort after this one are given
     */
    Page list(String folder, String after) throws IOException;

    /** Does nothing if there is no such object. */
    void delete(String key) throws IOException;

    /** A store that can go missing does not write again where it has seen objects vanish, until this is called. */
    default void allowANewBeginning() {}

    @Override
    void close();
}
